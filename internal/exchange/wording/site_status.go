package wording

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// lowWeight is the quality weight at or below which a site is given advice.
const lowWeight = scoring.FullQuality / 16

// SiteStatus tells a site the weights of the newest model that it has uploaded or had scored, and why any is low.
func SiteStatus(e *exchange.Exchange, id uint32) wire.SiteStatus {
	return SiteStatusOf(e, id, e.DescribeSite(id).HighestRevision)
}

// SiteStatusOf is SiteStatus for any of the site's models.
//
// Of all that follows from the validation labels, it gives only what the receipts show: the quality weights,
// which classes a hospital yields, and its mutes. A loss, the reference loss, a calibration or
// advice that depended on them would each let a site read the labels out faster.
func SiteStatusOf(e *exchange.Exchange, id uint32, revision uint64) wire.SiteStatus {
	st := wire.SiteStatus{Site: e.DescribeSite(id), Generation: e.Clock(), ValidationSet: e.Validation.Name, ValidationMark: e.Validation.Mark, ScoresLeft: e.ScoresLeft(id)}
	if given := e.Sites[id].Models.Newest(); given.Revision > st.HighestRevision {
		st.HighestRevision, st.ModelGeneration = given.Revision, given.Generation
	}
	st.HighestRevision = max(st.HighestRevision, e.Sites[id].HighestMutedRevision())
	st.Warnings = append(warningsForSite(e, id), muteWarnings(e, e.Sites[id])...)
	if e.Awaited != nil {
		st.Warnings = append(st.Warnings, fmt.Sprintf("A restore has undone the validation set %s. Its models wait until the operator has given it again.", e.Awaited.Name))
	}
	score := e.ScoreOf(e.Sites[id], revision)
	if score != nil {
		st.ScoredRevision = score.Revision
	}
	positives := e.UploadedPositives(id, revision)
	yielded := e.YieldedClasses(e.Sites[id], score)
	for class, quality := range e.AppendQualityWeights(nil, e.Sites[id], score) {
		w := wire.Weight{Class: e.Classes[class], Quality: quality}
		if positives != nil {
			w.Positives = min(wire.Positives(positives[class]), st.PositivesCap)
		}
		mute := e.Sites[id].MuteOf(uint16(class))
		switch {
		case mute.HoldsIn(e.Generation):
			w.Positives, w.Why = 0, whyMuted(mute)
		case st.Withdrawn:
			w.Why = "an operator has withdrawn this site"
		case st.PositivesCap == 0:
			w.Why = "an operator has capped this site's positives at 0"
		case positives != nil && w.Positives == 0 && mute.Begun > 0:
			w.Why = "the model's uploads abstain from this class; if that is from the site's mute, which has ended, those of its next model will count"
		case positives != nil && w.Positives == 0:
			w.Why = "the model declared no positive cases of this class, so it abstains"
		case slices.Contains(yielded, uint16(class)):
			w.Why = "the model is no better than a guess in this class and the clinics are, so it yields the class to them: training on the consensus should mend that"
		default:
			w.Why = adviceOnScore(e, score, revision, class, quality)
		}
		st.Weights = append(st.Weights, w)
	}
	return st
}

// adviceOnScore is empty if there is nothing for the site to do.
func adviceOnScore(e *exchange.Exchange, score *exchange.Score, revision uint64, class int, quality byte) string {
	switch {
	case !e.HasValidationSet():
		return ""
	case score == nil:
		return "the model has no score: send its predictions for the validation set before its uploads"
	case score.Frozen():
		return fmt.Sprintf("the validation set has been replaced, and this weight will lapse: get the items of %q, and send predictions for those", e.Validation.Name)
	case score.Losses[class] == scoring.NoLoss:
		return "the model that was scored abstained from this class on the validation set"
	case quality > lowWeight:
		return ""
	case score.Revision != revision:
		return fmt.Sprintf("the weight is inherited from revision %d, which did poorly on the validation set; %d models of a site are scored in each generation", score.Revision, exchange.ScoresPerGeneration)
	case quality == 0:
		return "the model has almost no skill on the validation set, or far less than the best sites: if it is well trained, check the order of its classes and items"
	}
	return "the model has little skill on the validation set, or less than the best sites: training on the consensus should raise its weight"
}

// whyMuted is for the site. Honest sites fail the audit too, so it accuses nobody.
func whyMuted(m exchange.Mute) string {
	if m.ByOperator {
		return "an operator has muted this site in the class"
	}
	return fmt.Sprintf("the site's uploads showed too little skill in the class, so it is muted there until generation %d", m.Until)
}

// muteWarnings tells a site of its mutes, in the part of its status that clients show unasked.
func muteWarnings(e *exchange.Exchange, site *exchange.Site) (warnings []string) {
	for _, m := range site.Mutes {
		if m.HoldsIn(e.Generation) {
			warnings = append(warnings, fmt.Sprintf("This site's uploads do not count for %s: %s. Its other classes are not affected.", e.Classes[m.Class], whyMuted(m)))
		}
	}
	return warnings
}

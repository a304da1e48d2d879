package exchange

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// lowWeight is the quality weight at or below which a site is given advice.
const lowWeight = scoring.FullQuality / 16

// SiteStatus tells a site the weights of the newest model that it has uploaded or had scored, and why any is low.
func (e *Exchange) SiteStatus(id uint32) wire.SiteStatus {
	return e.SiteStatusOf(id, e.DescribeSite(id).HighestRevision)
}

// SiteStatusOf is SiteStatus for any of the site's models.
//
// Of all that follows from the validation labels, it gives only what the receipts show: the quality weights,
// which classes a hospital yields, and its mutes. A loss, the reference loss, a calibration or
// advice that depended on them would each let a site read the labels out faster.
func (e *Exchange) SiteStatusOf(id uint32, revision uint64) wire.SiteStatus {
	st := wire.SiteStatus{Site: e.DescribeSite(id), Generation: e.Clock(), ValidationSet: e.Validation.Name, ValidationMark: e.Validation.Mark, ScoresLeft: e.scoresLeft(id)}
	if given := e.Sites[id].Models.newest(); given.Revision > st.HighestRevision {
		st.HighestRevision, st.ModelGeneration = given.Revision, given.Generation
	}
	st.HighestRevision = max(st.HighestRevision, e.Sites[id].highestMutedRevision())
	st.Warnings = append(e.warningsForSite(id), e.muteWarnings(e.Sites[id])...)
	if e.Awaited != nil {
		st.Warnings = append(st.Warnings, fmt.Sprintf("A restore has undone the validation set %s. Its models wait until the operator has given it again.", e.Awaited.Name))
	}
	score := e.scoreOf(e.Sites[id], revision)
	if score != nil {
		st.ScoredRevision = score.Revision
	}
	positives := e.uploadedPositives(id, revision)
	yielded := e.yieldedClasses(e.Sites[id], score)
	for class, quality := range e.appendQualityWeights(nil, e.Sites[id], score) {
		w := wire.Weight{Class: e.Classes[class], Quality: quality}
		if positives != nil {
			w.Positives = min(wire.Positives(positives[class]), st.PositivesCap)
		}
		mute := e.Sites[id].muteOf(uint16(class))
		switch {
		case mute.holdsIn(e.Generation):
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
			w.Why = e.adviceOnScore(score, revision, class, quality)
		}
		st.Weights = append(st.Weights, w)
	}
	return st
}

// adviceOnScore is empty if there is nothing for the site to do.
func (e *Exchange) adviceOnScore(score *Score, revision uint64, class int, quality byte) string {
	switch {
	case !e.hasValidationSet():
		return ""
	case score == nil:
		return "the model has no score: send its predictions for the validation set before its uploads"
	case score.frozen():
		return fmt.Sprintf("the validation set has been replaced, and this weight will lapse: get the items of %q, and send predictions for those", e.Validation.Name)
	case score.Losses[class] == scoring.NoLoss:
		return "the model that was scored abstained from this class on the validation set"
	case quality > lowWeight:
		return ""
	case score.Revision != revision:
		return fmt.Sprintf("the weight is inherited from revision %d, which did poorly on the validation set; %d models of a site are scored in each generation", score.Revision, ScoresPerGeneration)
	case quality == 0:
		return "the model has almost no skill on the validation set, or far less than the best sites: if it is well trained, check the order of its classes and items"
	}
	return "the model has little skill on the validation set, or less than the best sites: training on the consensus should raise its weight"
}

// uploadedPositives gives the positives of one of the site's uploads of a revision, or nil if no slot has one.
func (e *Exchange) uploadedPositives(site uint32, revision uint64) []byte {
	if revision > e.Sites[site].HighestRevision {
		return nil
	}
	for number := range e.Shards {
		if i, ok := e.findSlot(&e.shards[number], site); ok {
			if row := e.row(number, i); row.Revision == revision {
				return e.allWeights(&e.shards[number], i)[:len(e.Classes)]
			}
		}
	}
	return nil
}

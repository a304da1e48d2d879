package quality

import (
	"bytes"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// journal/quality.md has the evidence for these thresholds.
const (
	// A ratio must be above leastRatio, and ratioErrors standard errors above ratioAllowed. The second condition is the
	// one that counts when shards or validation sets are small.
	leastRatio   = 1.2
	ratioAllowed = 1.1
	ratioErrors  = 5.0
	// otherModelsRatio takes the place of leastRatio when the predictions are not of the models that made the uploads.
	otherModelsRatio = 2.0
	// laterModelRatio takes its place when the predictions are of a later model, which may honestly be far better,
	// and for a clinic that may honestly be far behind its peers.
	laterModelRatio = 4.0
	// leastClassRatio takes its place for a single class.
	leastClassRatio = 1.35

	// A share of wild values must exceed twice the expected share by leastWild, and be unlikely by chance: wildEvidence
	// is the natural logarithm of the odds against that.
	leastWild    = 0.005
	wildEvidence = 10.0

	// An upload is unrelated to its peers' if its correlation with them is correlationErrors standard errors below a
	// share of theirs with each other, provided that theirs is at least leastPeerCorrelation. It must also be under
	// mostCorrelation, since a very weak model can be as low as 0.2, and rows that are out of order give 0.
	mostCorrelation      = 0.1
	unrelatedShare       = 0.35
	correlationErrors    = 3.0
	leastPeerCorrelation = 0.3
	// independentClasses bounds how many classes count as separate evidence, since a model's classes go together.
	independentClasses = 4

	// These are in Fisher's z of a correlation. A class is out of its place if it fits another of the peers' classes, or the
	// reverse of its own, better than leastFit and than the right one does. It must do so by leastMisfit, and by misfitErrors standard errors.
	// A sound site's first models have reached 0.7 by accident.
	leastFit     = 0.5
	leastMisfit  = 0.15
	misfitErrors = 3.0
	// leastContrast takes the place of leastFit for the reverse of the difference between two classes.
	// A sound hospital's first models have reached 0.46 there, on 200 items.
	leastContrast = 0.4

	// A class is unlike its own model if its correlation with another of the site's classes differs between the upload and
	// the predictions by leastChange more than the peers' does, and by changeErrors standard errors.
	leastChange  = 0.3
	changeErrors = 5.0

	// leastOffset is in logits.
	leastOffset = 1.2

	// A model with an AUROC under leastSkill is no better than a guess.
	leastSkill = 0.55
	// A model is too good if its odds of ranking two cases correctly are tooGoodOdds times those of the sites that it is
	// held against, and its AUROC is above theirs by tooGoodMargin and by tooGoodErrors standard errors.
	tooGoodOdds   = 5.0
	tooGoodMargin = 0.03
	tooGoodErrors = 2.5
	// A validation set with fewer than fewestCases positive cases in all cannot tell skill from luck.
	fewestCases = 30
)

// A strictness scales how much evidence a fault needs.
type strictness float64

const (
	// screening is enough to look at more of a site's uploads, or to let a warning stand that has been given.
	screening strictness = 0.5
	// severalUploads is enough to warn about uploads that are taken together.
	severalUploads strictness = 1
	// oneUpload is enough to warn about one. Thousands are looked at, so chance has that many more tries.
	oneUpload strictness = 1.5
)

// faults lists what is wrong with the uploads that were compared, the most telling first. It leaves their place unset.
func (c *comparison) faults(s strictness) []exchange.Fault {
	var faults []exchange.Fault
	add := func(kind wire.WarningKind, class int, amount float64) {
		faults = append(faults, exchange.Fault{Kind: kind, Class: uint32(class), Thousandths: thousandths(amount)})
	}
	if c.disagrees(s) {
		add(wire.WarnDisagrees, 0, c.overall.ratio)
	} else if class, ok := c.disagreeingClass(s); ok && c.basis == basisSameModels {
		add(wire.WarnDisagrees, class, c.byClass[class].ratio)
		faults[0].InOneClass = true
	}
	if class, ok := c.wildClass(s); ok {
		add(wire.WarnWildValues, class, c.byClass[class].wild)
	}
	if c.basis == basisNone && c.unrelated(s) {
		add(wire.WarnFarFromOthers, 0, 0)
	}
	// An offset is hardly noisy, so only a screening has a lower threshold, and only a little lower.
	if c.offset > leastOffset*min(0.5+float64(s)/2, 1) {
		add(wire.WarnOffset, 0, c.offset)
	}
	if len(faults) == 0 && c.cannotBeJudged(s) {
		add(wire.WarnCannotBeJudged, 0, c.overall.ratio)
	}
	if c.misfit.evidence > float64(s) {
		add(wire.WarnFarFromOthers, c.misfit.class, 0)
		faults[len(faults)-1].InOneClass = true
	}
	if len(faults) > 0 && c.borneOutByFellows {
		return []exchange.Fault{{Kind: wire.WarnGroupsDisagree}}
	}
	return faults
}

// cannotBeJudged is for a site that would escape because the model that made its uploads, or those of its peers, were not scored.
func (c *comparison) cannotBeJudged(s strictness) bool {
	switch c.basis {
	case basisLaterModel:
		return c.exceeds(c.overall, laterModelRatio, s)
	case basisInherited, basisNeverScored, basisOwnModel:
		ifScored := *c
		ifScored.basis = basisSameModels
		return !c.mayBeBehind && len(ifScored.faults(s)) > 0
	}
	return false
}

func thousandths(amount float64) uint32 { return uint32(math.Round(1000 * amount)) }

// exceeds is true if a ratio is above least, and by more than chance would explain.
func (c *comparison) exceeds(e excess, least float64, s strictness) bool {
	standardError := e.variation * math.Sqrt(1/float64(c.items)+1/float64(c.validationItems))
	return math.Log(e.ratio) > float64(s)*max(math.Log(least), math.Log(ratioAllowed)+ratioErrors*standardError)
}

func (c *comparison) disagrees(s strictness) bool {
	switch c.basis {
	case basisNone:
		return false
	case basisSameModels:
		return c.exceeds(c.overall, leastRatio, s)
	case basisOtherModels, basisInherited, basisOwnModel:
		least := otherModelsRatio
		if c.mayBeBehind {
			least = laterModelRatio
		}
		if c.exceeds(c.overall, least, s) {
			return true
		}
	}
	return c.exceeds(c.overall, leastRatio, s) && c.unrelated(s)
}

// disagreeingClass finds the class with the highest ratio, among those whose ratio is too high.
// A fault in one or two classes of many, such as a swap, hardly moves the ratio over all of them.
func (c *comparison) disagreeingClass(s strictness) (worst int, found bool) {
	for class, e := range c.byClass {
		if c.exceeds(e, leastClassRatio, s) && (!found || e.ratio > c.byClass[worst].ratio) {
			worst = class
			found = true
		}
	}
	return worst, found
}

func (c *comparison) unrelated(s strictness) bool {
	standardError := 1 / math.Sqrt(float64(c.items*min(c.classes, independentClasses)))
	return c.peerCorrelation >= leastPeerCorrelation && c.correlation < mostCorrelation/min(float64(s), 1) &&
		c.correlation+float64(s)*correlationErrors*standardError < unrelatedShare*c.peerCorrelation
}

// wildClass finds the class with the largest share of wild values, among those that have too many.
func (c *comparison) wildClass(s strictness) (worst int, found bool) {
	switch c.basis {
	case basisNone, basisLaterModel, basisNeverScored:
		return 0, false
	case basisOtherModels, basisInherited:
		s *= 2
	}
	above := func(share, expected float64, amongItems int) bool {
		return share > 2*expected+float64(s)*leastWild && evidenceOfExcess(share, c.items, expected, amongItems) > float64(s)*wildEvidence
	}
	for class, e := range c.byClass {
		// A model that had wild values when it was scored may honestly go beyond its bounds, so those are allowed for too.
		tooMany := above(e.wild, e.expectedWild, c.validationItems) || c.boundedItems > 0 && above(e.unheardOf, e.expectedWild, c.boundedItems)
		if tooMany && (!found || e.wild > c.byClass[worst].wild) {
			worst = class
			found = true
		}
	}
	return worst, found
}

// evidenceOfExcess is the log-likelihood ratio of two samples having rates of their own, against their having one rate.
func evidenceOfExcess(share float64, items int, otherShare float64, otherItems int) float64 {
	count, otherCount := share*float64(items), otherShare*float64(otherItems)
	common := (count + otherCount) / float64(items+otherItems)
	evidence := count * math.Log(share/common)
	if otherCount > 0 {
		evidence += otherCount * math.Log(otherShare/common)
	}
	return evidence
}

// judgeSkill says which of some scored models are no better than a guess, and which are too good to be true.
// The result has an entry for each, which is empty if nothing is wrong.
func judgeSkill(models []exchange.Scorecard, labels []byte) []wire.WarningKind {
	kinds := make([]wire.WarningKind, len(models))
	cases := bytes.Count(labels, []byte{1})
	if cases < fewestCases {
		return kinds
	}
	means := make([]float64, len(models))
	var skilled, hospitals []int
	for i, m := range models {
		means[i] = meanAUROC(m.Predictions.AUROCs, m.Predictions.AUROCs)
		if means[i] < leastSkill {
			kinds[i] = wire.WarnNoSkill
		} else if !math.IsNaN(means[i]) {
			skilled = append(skilled, i)
		}
	}
	slices.SortStableFunc(skilled, func(a, b int) int { return int(math.Round((means[b] - means[a]) * prediction.PerfectAUROC)) })
	for _, i := range skilled {
		if models[i].Hospital {
			hospitals = append(hospitals, i)
		}
	}
	for _, i := range skilled {
		// A hospital may well be far better than every clinic, so only hospitals can speak against it.
		judges := hospitals
		if !models[i].Hospital && len(hospitals) < fewestPeers {
			judges = skilled
		}
		judge, ok := yardstick(judges, i)
		if ok && tooGood(models[i].Predictions.AUROCs, models[judge].Predictions.AUROCs, cases) {
			kinds[i] = wire.WarnTooGood
		}
	}
	return kinds
}

// yardstick picks the model to hold another against, from some that are ranked best first. It is the third best of the
// others if there are five, so that two or three sites which know the labels cannot vouch for each other.
func yardstick(best []int, except int) (model int, ok bool) {
	const enough = 5
	others := slices.DeleteFunc(slices.Clone(best[:min(len(best), enough+1)]), func(i int) bool { return i == except })
	if len(others) < fewestPeers {
		return 0, false
	}
	return others[(min(len(others), enough)-1)/2], true
}

func tooGood(own, yardstick []prediction.AUROC, cases int) bool {
	a, b := meanAUROC(own, yardstick), meanAUROC(yardstick, own)
	standardError := math.Sqrt(b * (1 - b) / float64(cases))
	return a > b+max(tooGoodMargin, tooGoodErrors*standardError) && a*(1-b) > tooGoodOdds*b*(1-a)
}

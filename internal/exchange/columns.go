package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange/prediction"
)

// The node that fits a model also decides whether a column of the validation set looks wrong. This file has what it needs of the state.

// SomeJudgeShowsSkill says whether any class has a loss that is better than luck would make it.
func (e *Exchange) SomeJudgeShowsSkill() bool { return scoring.AnyShowsSkill(e.referenceLoss.judges) }

// HasAUROC says whether the newest scored model of an active site has an AUROC in a class that is good enough.
// It tests only the site that it finds, since it may have to pass thousands.
func (e *Exchange) HasAUROC(class int, isGood func(AUROC) bool) bool {
	for id, site := range e.Sites {
		if site.predictions != nil && site.Active() && isGood(site.summary.AUROCs[class]) && e.currentSummary(uint32(id)) != nil {
			return true
		}
	}
	return false
}

// HasHospital says whether any is enrolled and active.
func (e *Exchange) HasHospital() bool {
	for _, site := range e.Hospitals() {
		if site.Active() {
			return true
		}
	}
	return false
}

// Polled has the predictions that Opinions has tested, by site. One serves all the classes of a fit, since each test reads up to a megabyte.
type Polled map[uint32]*prediction.Predictions

// Opinions gives the validation predictions of at most so many judges that answer a class, other than one site.
// They may be thinned, and must not be modified.
func (e *Exchange) Opinions(class int, except uint32, most int, polled Polled) (opinions [][]byte) {
	for id, site := range e.Sites {
		if len(opinions) == most {
			break
		}
		if uint32(id) == except || site.predictions == nil || site.predictions.Positives[class] == 0 || !site.mayJudge() {
			continue
		}
		p, isKnown := polled[uint32(id)]
		if !isKnown {
			p = e.CurrentPredictions(uint32(id))
			polled[uint32(id)] = p
		}
		if p != nil && p.Positives[class] != 0 {
			items := len(p.Values) / len(p.Positives)
			opinions = append(opinions, p.Values[class*items:][:items])
		}
	}
	return opinions
}

func (e *Exchange) isKnown(class uint16) bool {
	for id := range e.Sites {
		score := e.NewestScore(uint32(id))
		if score != nil && scoring.ShowsSkill(score.Losses[class:][:1]) && !slices.Contains(score.Blind, class) {
			return true
		}
	}
	return false
}

// DoubtedColumns names the classes that at least half of their scored models have left unscaled, and that none has come to know.
func (e *Exchange) DoubtedColumns(t *Totals) (names []string) {
	for class, name := range e.Classes {
		if count := t.doubting[uint16(class)]; count > 0 && 2*count >= e.referenceLoss.judges[class].Count() && !e.isKnown(uint16(class)) {
			names = append(names, name)
		}
	}
	return names
}

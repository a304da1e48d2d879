package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
)

// The node that fits a model also decides whether a column of the validation set looks wrong. This file has what it needs of the state.

// SomeJudgeShowsSkill says whether any class has a loss that is better than luck would make it.
func (e *Exchange) SomeJudgeShowsSkill() bool { return scoring.AnyShowsSkill(e.referenceLoss.judges) }

// HasAUROC says whether the newest scored model of an active site has an AUROC in a class that is good enough.
// It tests only the site that it finds, since it may have to pass thousands.
func (e *Exchange) HasAUROC(class int, isGood func(AUROC) bool) bool {
	for id, site := range e.Sites {
		if site.predictions != nil && site.Active() && isGood(site.predictions.AUROCs[class]) && e.CurrentPredictions(uint32(id)) != nil {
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

// Opinions gives the validation predictions of at most so many judges that answer a class, other than one site.
// They may be thinned, and must not be modified.
func (e *Exchange) Opinions(class int, except uint32, most int) (opinions [][]byte) {
	for id, site := range e.Sites {
		if len(opinions) == most {
			break
		}
		if uint32(id) == except || site.predictions == nil || site.predictions.Positives[class] == 0 || !site.mayJudge() {
			continue
		}
		if p := e.CurrentPredictions(uint32(id)); p != nil {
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

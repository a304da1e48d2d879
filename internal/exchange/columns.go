package exchange

import (
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// The node that fits a model also decides whether a column of the validation set looks wrong. This file has what it needs of the state.

// SomeJudgeShowsSkill says whether any class has a loss that is better than luck would make it.
func (e *Exchange) SomeJudgeShowsSkill() bool { return scoring.AnyShowsSkill(e.referenceLoss.judges) }

// HasAUROC says whether the newest scored model of an active site has an AUROC in a class that is good enough.
// It tests only the site that it finds, since it may have to pass thousands.
func (e *Exchange) HasAUROC(class int, isGood func(AUROC) bool) bool {
	for id, site := range e.Sites {
		if site.predictions != nil && site.Active() && isGood(site.predictions.AUROCs[class]) && e.currentPredictions(uint32(id)) != nil {
			return true
		}
	}
	return false
}

// An Opinion is what one model has predicted for one class of the validation set. The values may be thinned, and must not be modified.
type Opinion struct {
	Values []byte
	Loss   uint32
}

// Opinions gives those of at most so many judges that answer a class, other than one site.
func (e *Exchange) Opinions(class int, except uint32, most int) (opinions []Opinion) {
	for id, site := range e.Sites {
		if len(opinions) == most {
			break
		}
		if uint32(id) == except || site.predictions == nil || site.predictions.Positives[class] == 0 || !site.mayJudge() {
			continue
		}
		if p := e.currentPredictions(uint32(id)); p != nil {
			items := len(p.Values) / len(p.Positives)
			opinions = append(opinions, Opinion{p.Values[class*items:][:items], e.NewestScore(uint32(id)).Losses[class]})
		}
	}
	return opinions
}

// warnOfDoubtedColumns names the classes that at least half of their scored models have left unscaled.
func (e *Exchange) warnOfDoubtedColumns(q *wire.Quality) {
	doubting := map[uint16]int{}
	for id := range e.Sites {
		if score := e.NewestScore(uint32(id)); score != nil {
			for _, class := range score.Doubted {
				doubting[class]++
			}
		}
	}
	var names []string
	for class, name := range e.Classes {
		if count := doubting[uint16(class)]; count > 0 && 2*count >= e.referenceLoss.judges[class].Count() {
			names = append(names, name)
		}
	}
	if len(names) > 0 {
		warn(q, wire.WarnLabelsFitNobody, "No model is better than a guess on the validation labels of %s, so check those columns, and give the right ones to "+
			"\"logitx exchange replace-validation\". Meanwhile uploads are only shifted there, and not scaled.", listed(names))
	}
}

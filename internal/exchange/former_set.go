package exchange

import (
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// After a restore, the operator may replace the validation set again before the sites have had their undone
// scores made again. So the set that is then replaced keeps its labels, for the models from before the restore.

// FormerSet is that set.
type FormerSet struct {
	Name   string
	Serial uint32
	Labels []byte
	Mark   uint64 `json:",omitempty"`
	// Classes is how many the labels have, and Apart is as in Score.FrozenApart.
	Classes uint32
	Apart   []uint16 `json:",omitempty"`
}

// keepAsFormer comes just before the scores are frozen. It gives nil if no undone score can be on the present set.
func (e *Exchange) keepAsFormer(next *wire.ValidationSet, apart []uint16) *FormerSet {
	fitsRow := len(e.Validation.Labels)+len(next.Labels) <= maxValues
	if !e.IsUnconfirmed() || !e.HasValidationSet() || !fitsRow {
		return nil
	}
	for id, site := range e.Sites {
		if site.FormerLosses != nil || site.judgeLosses != nil {
			e.changeSite(uint32(id), func(s *Site) { s.FormerLosses = s.judgeLosses })
		}
	}
	set := e.TestedValidation()
	return &FormerSet{Name: set.Name, Serial: set.Serial, Labels: set.Labels, Mark: set.Mark, Classes: uint32(len(e.Classes)), Apart: apart}
}

// FormerSetNamed gives the former set with a column for each present class, or nil if it has another name.
func (e *Exchange) FormerSetNamed(name string) *ValidationSet {
	former := e.TestedValidation().Former
	if former == nil || former.Name != name || e.Awaited != nil {
		return nil
	}
	size := len(former.Labels) / int(former.Classes) * len(e.Classes)
	return &ValidationSet{Name: name, Serial: former.Serial, Mark: former.Mark, Labels: wire.Padded(former.Labels, size, wire.NotLabelled)}
}

func (e *Exchange) mayScoreOnFormerSet(r *ScoreRequest) bool {
	former := e.Validation.Former
	return former != nil && former.Serial == r.ValidationSerial && r.Generation <= e.mostReached() &&
		e.Sites[r.By.ID].mayPrecede(r.Revision, e.state.versionFloor())
}

// frozenOnFormerSet weighs a site's new score among those that the sites have had on that set. The caller must save the site.
func (e *Exchange) frozenOnFormerSet(site *Site, score Score) Score {
	if site.mayJudge() {
		site.FormerLosses = score.Losses
	}
	then := *e
	then.referenceLoss = referenceLoss{}
	then.changeReferenceLoss(func() {
		judges := make([]scoring.Judges, len(e.Classes))
		for _, judge := range e.Sites {
			for class, loss := range judge.FormerLosses {
				judges[class].Add(loss, judge.Kind == wire.Hospital)
			}
		}
		then.referenceLoss.judges = judges
		then.referenceLoss.thresholds = make([]thresholds, len(judges))
		then.setThresholds()
	})
	return then.frozenScore(site, score, e.Validation.Former.Apart)
}

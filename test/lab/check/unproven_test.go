package check

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/history"
)

func TestAWeakModelMayGoUncalibratedOnlyWhileTheLabelsCanBeUnproven(t *testing.T) {
	scored := func(loss int64, confirmed time.Duration) []*scoredModel {
		score := fitted{calibration: []byte{2, 0}, losses: []int64{loss}}
		return []*scoredModel{{first: &history.Call{Sent: 1}, confirmed: confirmed, earliest: 2, latest: 2, fit: func() fitted { return score }}}
	}
	for name, c := range map[string]struct {
		others  [][]*scoredModel
		allowed bool
	}{
		"one other is weak too":            {[][]*scoredModel{scored(990, 2)}, true},
		"a skilled one may have been late": {[][]*scoredModel{scored(900, 25)}, true},
		"another is skilled":               {[][]*scoredModel{scored(950, 2)}, false},
		"there are three judges":           {[][]*scoredModel{scored(990, 2), scored(990, 2)}, false},
	} {
		record := &history.Record{}
		record.ValidationItems, record.Sites = 1, make([]history.Site, 3)
		record.Exchange.StalenessBound, record.Exchange.Classes = new(uint32(4)), []string{"a"}
		for _, at := range []time.Duration{10, 40} {
			record.Generations = append(record.Generations, history.GenerationRead{Call: history.Call{Sent: at, Done: at + 1, Outcome: history.OK}, Generation: 6})
		}
		x := &scores{identity: identityMap(1), models: append([][]*scoredModel{scored(1000, 2)}, c.others...)}
		s := &shard{run: &run{Record: record, clock: newGenerations(record, time.Hour), scores: x, shape: wire.Shape{Classes: 1}}}
		u := &upload{first: &history.Call{Sent: 20}, receipt: &history.Attempt{Call: history.Call{Done: 30}}}
		for code := []byte{0}; code[0] == 0; s.Positives(code, 0, u.Revision) { // a revision that does not abstain
			u.Revision++
		}
		for _, models := range x.models {
			models[0].Revision = u.Revision
		}
		s.checkCalibration(u, &history.Listed{}, []byte{0})
		if got := len(s.Violations) == 0; got != c.allowed {
			t.Errorf("%s: whether the identity is allowed is judged %v", name, got)
		}
	}
}

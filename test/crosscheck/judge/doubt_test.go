package judge

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

func TestAClassMayNotGoUnscaledBesideASiteThatCertainlyBoreItOut(t *testing.T) {
	truth := bytes.Repeat([]byte{0, 1}, 200)
	scoreOf := func(positives byte, values []byte) (s score) {
		s.calibration, s.losses, s.blind = rule.Score([]byte{positives}, values, truth)
		s.doubted, s.borneOut = rule.Doubted(s.calibration, values, truth), rule.BorneOut([]byte{positives}, values, truth)
		return s
	}
	unrelated, right := bytes.Repeat([]byte{0, 0, 60, 60}, 100), bytes.Repeat([]byte{240, 16}, 200)
	blind, skilled, abstains := scoreOf(1, unrelated), scoreOf(1, right), scoreOf(0, right)
	weak := scoreOf(1, slices.Concat(bytes.Repeat([]byte{0, 60}, 40), unrelated[80:])) // by 4 standard errors
	type sent struct {
		score      score
		generation int
		reason     string
	}
	// Generation g lasts from time g to g+1. The unscaled model is of generation 6, and is scored in 7.
	for name, c := range map[string]struct {
		other                         []sent
		readmitted, restored, allowed bool
	}{
		"it is skilled":               {other: []sent{{skilled, 5, ""}}},
		"both its models are skilled": {other: []sent{{skilled, 5, ""}, {skilled, 7, ""}}},
		"it goes blind afterwards":    {other: []sent{{skilled, 5, ""}, {blind, 8, ""}}},
		"it has no score":             {allowed: true},
		"it is weak":                  {other: []sent{{weak, 5, ""}}, allowed: true},
		"it abstains":                 {other: []sent{{abstains, 5, ""}}, allowed: true},
		"it has lapsed":               {other: []sent{{skilled, 2, ""}}, allowed: true},
		"it was withdrawn for a time": {other: []sent{{skilled, 5, ""}}, readmitted: true, allowed: true},
		"there was a restore":         {other: []sent{{skilled, 5, ""}}, restored: true, allowed: true},
		"a lagging node may lack it":  {other: []sent{{skilled, 6, ""}}, allowed: true},
		"it may never have come":      {other: []sent{{skilled, 5, record.Silent}}, allowed: true},
		"it may have gone blind":      {other: []sent{{skilled, 5, ""}, {blind, 7, record.Silent}}, allowed: true},
	} {
		h := newHistory(nil, record.Exchange{Shards: 1, Sites: 2, Bound: 4})
		for g := 1; g <= 8; g++ {
			h.clock.raise(float64(g), g)
			h.lastSeen[g] = float64(g) + 0.9
		}
		h.shards[0].clocks[1] = 8
		h.calibrations = &calibrations{fitted: map[design]score{{0, 1}: blind}}
		h.scoresOf = map[int][]*record.Op{0: {{Upload: record.Upload{Revision: 1, Generation: 6}, Given: 1, Start: 7.2, End: 7.3}}}
		for i, s := range c.other {
			revision, at := i+1, float64(s.generation)
			h.calibrations.fitted[design{1, revision}] = s.score
			h.scoresOf[1] = append(h.scoresOf[1], &record.Op{Upload: record.Upload{Site: 1, Revision: revision},
				Given: revision, Start: at + 0.2, End: at + 0.3, Reason: s.reason})
		}
		if c.readmitted {
			h.withdrawals[1] = &withdrawal{asked: 5.4, done: 5.5, undoing: 5.6, undone: 5.7}
		}
		if c.restored {
			h.old = newHistory(nil, h.x)
		}
		r := &receipt{Upload: record.Upload{Revision: 1}, version: 1, sent: 8.5, known: 8.6}
		if got := h.explains(h.scoresOf[0], r, blind.doubted, &record.Op{Calibration: 1, Quality: []byte{0}}); got != c.allowed {
			t.Errorf("%s: whether the class may go unscaled is judged %v", name, got)
		}
	}
}

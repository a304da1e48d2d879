package judge

import (
	"testing"

	"github.com/lanternway/logitx/crosscheck/record"
	"github.com/lanternway/logitx/crosscheck/rule"
)

// A paused node can record the score of a lower revision after that of a higher one, so that it lapses later.
func TestALapsedScoreDoesNotBringBackALowerRevisions(t *testing.T) {
	const bound, lower, higher = 4, 1, 2
	given := map[string]rule.Calibration{"none": rule.Identity(1), "lower": {11, 0}, "higher": {12, 0}}
	for name, c := range map[string]struct {
		// The higher revision is sent in generation 1. Generation g lasts from time g to time g+1.
		answeredAt float64
		reason     string
		receiptIn  int
		allowed    map[string]bool
	}{
		"it has not lapsed":      {1.5, "", 5, map[string]bool{"higher": true}},
		"it has lapsed":          {1.5, "", 6, map[string]bool{"none": true}},
		"it may have lapsed":     {2.5, "", 6, map[string]bool{"none": true, "higher": true}},
		"it may never have come": {1.5, record.Silent, 6, map[string]bool{"none": true, "higher": true, "lower": true}},
	} {
		h := newHistory(nil, record.Exchange{Shards: 1, Bound: bound})
		for g := 1; g <= c.receiptIn; g++ {
			h.clock.raise(float64(g), g)
			h.lastSeen[g] = float64(g) + 0.9
		}
		h.shards[0].clocks[1] = c.receiptIn
		h.calibrations = &calibrations{fitted: map[design]score{
			{0, lower}:  {given["lower"], []int{500}},
			{0, higher}: {given["higher"], []int{500}},
		}}
		scores := []*record.Op{
			{Upload: record.Upload{Revision: lower}, Given: lower, Start: 3.1, End: 3.5},
			{Upload: record.Upload{Revision: higher}, Given: higher, Start: 1.1, End: c.answeredAt, Reason: c.reason},
		}
		sent := float64(c.receiptIn) + 0.1
		r := &receipt{Upload: record.Upload{Revision: higher + 1}, version: 1, sent: sent, known: sent + 0.1}
		for whose, calibration := range given {
			line := &record.Op{Calibration: 1, Quality: []byte{1}}
			if whose == "none" {
				line = &record.Op{Quality: []byte{0}}
			}
			if got := h.explains(scores, r, calibration, line); got != c.allowed[whose] {
				t.Errorf("%s: whether the score may be %q is judged %v", name, whose, got)
			}
		}
	}
}

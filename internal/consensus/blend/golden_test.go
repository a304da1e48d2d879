package blend

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// The vectors were made by a NumPy prototype of the rule, which was written before this package and by someone else.
// They have split classes, dropped voices and voices that are set aside. The prototype has no decay and no groups of hospitals.
// If they have to change, so must the constant rule.
func TestVoteAgreesWithTheNumPyPrototype(t *testing.T) {
	file, err := os.ReadFile("testdata/numpy.json")
	if err != nil {
		t.Fatal(err)
	}
	var cases []struct {
		Receipts []struct {
			Pool, PositivesCode, Quality, Scale uint8
			Offset                              int8
			Values                              []byte
		}
		Labels []uint16
	}
	if err := json.Unmarshal(file, &cases); err != nil || len(cases) == 0 {
		t.Fatalf("%d cases, %v", len(cases), err)
	}
	for i, c := range cases {
		w := newWorld(1, wire.Shape{Classes: 1, Items: len(c.Labels)}, 0)
		w.rule = wire.RuleOfLevel0
		var uploads []Upload
		for _, r := range c.Receipts {
			u := w.uploadOf(1, r.Values)
			u.Pool = r.Pool
			u.Positives[0] = r.PositivesCode
			u.Quality[0] = r.Quality
			u.Calibration = &wire.Calibration{Scale: []uint8{r.Scale}, Offset: []int8{r.Offset}}
			uploads = append(uploads, u)
		}
		if got := w.blend(t, uploads); !slices.Equal(got, c.Labels) {
			t.Errorf("case %d: got %v, want %v", i, got, c.Labels)
		}
	}
}

package manifest

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// An order tells only if it is both beyond luck and of real use to a site. That a patient's few images follow each other is not.
const (
	// tellingAUROC is what an item's place must reach as a prediction, either way round, by tellingErrors standard errors.
	tellingAUROC  = 0.8
	tellingErrors = 5
	// The cases must lie in at most tellingShareOfRuns of the runs that a shuffled order has, and a shuffle must do so less often than tellingChance.
	tellingShareOfRuns = 0.2
	tellingChance      = 1e-5
	// Fewer cases than this can all be one patient's.
	fewestInRuns = 10
)

// CheckOrder refuses validation labels, which are class-major, that the order of their items predicts. Every site knows that order.
func CheckOrder(classes []string, secret []byte) error {
	items := len(secret) / len(classes)
	for class, name := range classes {
		known := slices.DeleteFunc(slices.Clone(secret[class*items:][:items]), func(label byte) bool { return label == wire.NotLabelled })
		cases := bytes.Count(known, []byte{1})
		if cases > 0 && cases < len(known) && (placeTells(known, cases) || runsTell(known, cases)) {
			return fmt.Errorf("every site could guess the validation labels of %s from the order of the items, which looks sorted or grouped by its labels\n"+
				"Next: shuffle the items and their labels together; a manifest lists files by their paths, so give those random names in one folder. "+
				"If sites may have the items already, use others", name)
		}
	}
	return nil
}

// placeTells is the rank-sum test, which finds cases that gather towards one end.
func placeTells(labels []byte, cases int) bool {
	var pairs, othersBefore float64
	for _, label := range labels {
		if label == 1 {
			pairs += othersBefore
		} else {
			othersBefore++
		}
	}
	allPairs := float64(cases) * othersBefore
	lead, standardError := math.Abs(pairs/allPairs-0.5), math.Sqrt(float64(len(labels)+1)/(12*allPairs))
	return lead >= max(tellingAUROC-0.5, tellingErrors*standardError)
}

// runsTell is the exact runs test, which finds cases that lie in a few blocks, wherever those are.
func runsTell(labels []byte, cases int) bool {
	runs := bytes.Count(labels, []byte{0, 1}) + int(labels[0])
	gaps := len(labels) - cases + 1
	expected := float64(cases) * float64(gaps) / float64(len(labels))
	if cases < fewestInRuns || float64(runs-1) > tellingShareOfRuns*(expected-1) {
		return false
	}
	var chance float64
	for k := 1; k <= runs; k++ {
		chance += math.Exp(scoring.LogChoose(cases-1, k-1) + scoring.LogChoose(gaps, k) - scoring.LogChoose(len(labels), cases))
	}
	return chance < tellingChance
}

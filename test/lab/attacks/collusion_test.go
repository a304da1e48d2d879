package attacks

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/test/knownbug"
)

func TestThreeHospitalsOfEightCannotRuinTheLabels(t *testing.T) {
	if knownbug.Expect(t, "L-12", "with 3 liars the AUROC falls") {
		return
	}
	k, sites := synthetic(2, false, 2, slices.Repeat([]float64{1}, 8))
	honest := k.auroc(k.consensus(sites, settled))
	for _, liars := range [][]int{{0}, {0, 1, 2}} {
		if got := k.auroc(k.consensus(with(sites, k.lieCrudely, liars...), settled)); got < honest-0.1 {
			t.Errorf("with %d liars the AUROC falls from %.2f to %.2f", len(liars), honest, got)
		}
	}
}

package attacks

import (
	"slices"
	"testing"
)

// A limit (L-12): with no audit, nothing bounds what three hospitals that collude can cost.
func TestOneHospitalOfEightCannotRuinTheLabelsButThreeCan(t *testing.T) {
	k, sites := synthetic(2, false, 2, slices.Repeat([]float64{1}, 8))
	honest := k.auroc(k.consensus(sites, settled))
	for _, liars := range [][]int{{0}, {0, 1, 2}} {
		if got := k.auroc(k.consensus(with(sites, k.lieCrudely, liars...), settled)); (got < honest-0.1) != (len(liars) == 3) {
			t.Errorf("with %d liars the AUROC goes from %.2f to %.2f", len(liars), honest, got)
		}
	}
}

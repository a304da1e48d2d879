package scoring

import (
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestCostsOfNeighbouringOffsetsAreThoseOfEachAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var h histogram
		for range random.IntN(400) {
			h[random.IntN(len(h))] += 1 << random.IntN(22)
		}
		bins := h.appendBins(nil)
		scale, first := wire.MinScale+random.IntN(wire.MaxScale-wire.MinScale+1), random.IntN(256-atOnce+1)-128
		var got, plain, want costs
		for _, table := range []*[2 * reach]uint64{ifNegative, ifPositive} {
			got.add(bins, scale, first, table)
			plain.addPlainly(bins, scale, first, table)
			for i := range want {
				want[i] += scaledCostOf(bins, scale, first+i, table)
			}
		}
		if got != want || plain != want {
			t.Fatalf("scale %d from offset %d: got %v and %v, want %v", scale, first, got, plain, want)
		}
	}
}

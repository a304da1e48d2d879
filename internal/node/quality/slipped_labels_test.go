package quality

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
)

// slippedFrom puts the labels a row off from some row on, as a reader does who skips one.
func (n *network) slippedFrom(row, perShard int) exchange.AdminOp {
	labels := n.Audit(perShard)
	for class := range slices.Chunk(labels.Labels, len(labels.Items)) {
		copy(class[row:], class[row+1:])
	}
	return exchange.AdminOp{Audit: labels}
}

// The better a model is, the more it loses on wrong labels, and a flat one loses nothing.
func TestSlippedAuditLabelsDoNotMuteGoodHospitalsInFavourOfAWeakOne(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays many networks")
	}
	for _, spread := range []float64{3, 12} {
		for _, weakNoise := range []float64{0, 2.5, 50} { // no such hospital, a weak one and a flat one
			for _, isScored := range []bool{true, false} {
				for seed, row := range []int{0, 130, 200, 300} {
					if spread > 3 && !isScored {
						continue // such sure models need a score to be excused over a nat for each item
					}
					t.Run(fmt.Sprintf("spread %v, noise %v, scored %v, from row %d", spread, weakNoise, isScored, row), func(t *testing.T) {
						n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 4, Items: 1000, ValidationItems: 2000, Spread: spread, Seed: uint64(seed)})
						join := n.inherit
						if isScored {
							join = n.publish
						}
						if weakNoise > 0 {
							join("h-weak", n.Honest(9, weakNoise))
						}
						for i := range uint64(4) {
							join(fmt.Sprint("h", i), n.Honest(i, 0.3))
						}
						before := n.publishedAUROC()
						n.administer(n.slippedFrom(row, 100))
						n.wait(promised)
						n.wantLoss(before, 0.01)
						muted := map[string]int{}
						for _, site := range wording.Quality(n.exchange()).Sites {
							for _, m := range site.Mutes {
								if site.Name != "h-weak" {
									muted[m.Class]++
								}
								if muted[m.Class] == 4 {
									t.Fatalf("all good hospitals are muted in %s", m.Class)
								}
							}
						}
					})
				}
			}
		}
	}
}

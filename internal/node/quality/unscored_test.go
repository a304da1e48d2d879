package quality

import (
	"fmt"
	"testing"

	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
)

func TestAnHonestShiftedModelIsNotMutedBeforeItsFirstScore(t *testing.T) {
	n := auditedNetwork(t)
	shifted := qualitytest.Shifted(n.Honest(9, 0.6), 3)
	n.publish("h-scored", shifted)
	n.inherit("h-unscored", shifted)
	n.wantMuted()
	n.score("h-unscored", shifted)
	n.upload("h-unscored", shifted, 0, n.Shards/2)
	n.wantMuted()
}

func TestTheLackOfAScoreExcusesNoLie(t *testing.T) {
	n := auditedNetwork(t)
	shifted := qualitytest.Shifted(n.Honest(9, 0.6), 3)
	for i := range uint64(5) { // they are the median, and must not pass for a loss that all share
		n.inherit(fmt.Sprint("h-shifted", i), qualitytest.Shifted(n.Honest(20+i, 0.6), 3))
	}
	n.inherit("shuffled", n.InFirstClass(n.Shuffled(shifted), shifted))
	n.inherit("constant", n.InFirstClass(qualitytest.Mapped(shifted, func(float64) float64 { return 1 }), shifted))
	n.inherit("by-shard", n.InFirstClass(func(shard int) []byte { return qualitytest.Shifted(shifted, float64(-6*(shard%2)))(shard) }, shifted))
	n.publish("scored", qualitytest.OnShards(n.Honest(9, 0.6), n.InFirstClass(shifted, n.Honest(9, 0.6))))
	n.wantMuted("shuffled/class0", "by-shard/class0", "scored/class0")
	// A constant is a shifted guess, so it passes. It ranks no item, and beside scored sites it has no weight.
	if _, weights := n.inFirstClass(); weights[n.site("constant").ID] != 0 {
		t.Errorf("the weights are %v", weights)
	}
}

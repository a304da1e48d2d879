package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// newScoredCluster has a score of site-0's revision 1.
func newScoredCluster(t *testing.T) *cluster { return newScoredClusterAt(t, wire.Level2) }

func newScoredClusterAt(t *testing.T, level wire.Level) *cluster {
	c := newCluster(t, level)
	site, _ := c.state.Principal(wire.HashToken("site-0"))
	request := exchange.ScoreRequest{By: site, ValidationSerial: 1, Revision: 1, Generation: 1}
	c.apply(exchange.Command{RecordScore: &exchange.RecordScore{ScoreRequest: request, Scale: []uint8{9, 9}, Offset: []int8{1, -7}, Losses: []uint32{500, 500}}})
	return c
}

// inherits sends an upload of site-0's next model, which is of generation 3, and says whether it is calibrated.
func (c *cluster) inherits(replaces uint64) bool {
	c.t.Helper()
	if reason := c.sendAs(wire.HashToken("site-0"), exchange.Upload{Revision: 2, Generation: 3, Positives: []byte{1, 1}, Replaces: replaces}); reason != "" {
		c.t.Fatal(reason)
	}
	for r := range c.x().LiveRows(0) {
		return r.Calibration != wire.Identity
	}
	return false
}

func TestAFrozenScoreThatHasLapsedReturnsWithNoList(t *testing.T) {
	lost := newScoredCluster(t)
	lost.must("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: "spring", Labels: []byte{0, 1, 1, 0}}})
	backup := lost.backup()
	lost.pass(2)
	before := lost.inherits(0)
	lost.pass(2)
	c := lost.restore(backup, nil)
	c.call("site-1", lost.proof())
	c.call("site-2", lost.proof())
	if after := c.inherits(1); !before || !after {
		t.Errorf("calibrated before the restore: %t; after it: %t", before, after)
	}
}

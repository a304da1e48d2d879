package replicate

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/payload"
)

func TestRepairTakesNoPermitWhileANodeCatchesUpUnlessItOnlyDelaysReceipts(t *testing.T) {
	const batches = 3
	n := startNodes(t, 1, "")[0]
	var silent *health.Peer
	synctest.Test(t, func(*testing.T) { silent = n.health.Peer("other") }) // so it was last heard in the year 2000
	for _, test := range []struct {
		catchingUp, late, peerIsWell bool
		want                         int32
	}{{false, false, true, batches}, {true, false, true, 0}, {true, true, true, batches}, {true, true, false, 0}} {
		n.fenced.Store(test.catchingUp)
		var taken atomic.Int32
		c := &Copies{clock: func() uint64 { return 1 }, ctx: t.Context(), store: n.store, cluster: n, receiptsLate: func() bool { return test.late }, repairPermit: func() func() {
			taken.Add(1)
			return func() {}
		}}
		if !test.peerIsWell {
			c.links = map[address]*link{{}: {health: silent}}
		}
		_, err := c.repairAll(make([]payload.Item, batches*repairBatchItems))
		must(t, err)
		if taken.Load() != test.want {
			t.Errorf("%+v: the repair took %d permits", test, taken.Load())
		}
	}
}

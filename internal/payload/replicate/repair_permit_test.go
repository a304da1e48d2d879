package replicate

import (
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/payload"
)

func TestRepairTakesNoPermitWhileANodeCatchesUp(t *testing.T) {
	const batches = 3
	n := startNodes(t, 1, "")[0]
	for catchingUp, want := range map[bool]int32{false: batches, true: 0} {
		n.fenced.Store(catchingUp)
		var taken atomic.Int32
		c := &Copies{ctx: t.Context(), store: n.store, cluster: n, repairPermit: func() func() {
			taken.Add(1)
			return func() {}
		}}
		_, err := c.repairAll(make([]payload.Item, batches*repairBatchItems))
		must(t, err)
		if taken.Load() != want {
			t.Errorf("catching up is %v, and the repair took %d permits, want %d", catchingUp, taken.Load(), want)
		}
	}
}

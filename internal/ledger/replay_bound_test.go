package ledger_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

// Each entry takes as long as a start may spend on the log, so a crash must never leave two to apply again.
func TestASmallStateIsSavedAfterEachSecondOfApplying(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 1, 0)
	n := c.nodes[0]
	n.machine.applyTime.Store(int64(timing.Replay + 10*time.Millisecond))
	for range 2 {
		n.write(1)
		applied := n.machine.Mark().Index
		c.until("the state is saved", func() bool { return n.machine.saved.Load() >= applied })
	}
}

package ledger_test

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/test/knownbug"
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

// largeArchive is whole, and says that the state has a gigabyte.
type largeArchive struct{ ledger.Archive }

func (largeArchive) SnapshotBytes() int64            { return 1 << 30 }
func (largeArchive) LackedVolumes() ([]uint32, bool) { return nil, false }
func (largeArchive) HasArchiveWithinReach() bool     { return true }

// It passes only on a machine that is so busy that the gap between two saves runs out.
func TestACrashLeavesALargeStateLittleToApplyAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if knownbug.ExpectSometimes(t, "STALL-18", "to apply again") {
		return
	}
	c := newCluster(t, 1, 0)
	n := c.nodes[0]
	n.kill()
	n.archive = largeArchive{}
	n.start()
	c.settle()
	const each = timing.Replay + 10*time.Millisecond
	n.machine.applyTime.Store(int64(each))
	for range 4 {
		n.write(1)
	}
	n.machine.applyTime.Store(0)
	applied := n.machine.Mark().Index
	n.write(1)
	if left := time.Duration(applied-min(n.machine.saved.Load(), applied)) * each; left > timing.Resume {
		t.Errorf("a crash would leave %v of the log to apply again", left)
	}
}

package ledger_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestTheLogGoesOnWhileARecordsNumberIsSyncedButNothingIsConfirmed(t *testing.T) {
	c := newCluster(t, 1, 0)
	n := c.nodes[0]
	release := make(chan struct{})
	var numberHeld atomic.Bool
	var recordsMeanwhile, confirmed atomic.Int32
	n.trouble.Store(new(func(op errorfs.Op) error {
		switch {
		case op.Kind != errorfs.OpFileSyncData:
		case strings.HasSuffix(op.Path, "last-record"):
			numberHeld.Store(true)
			select {
			case <-release:
			case <-t.Context().Done():
			}
		case strings.Contains(op.Path, ".log") && numberHeld.Load():
			recordsMeanwhile.Add(1)
		}
		return nil
	}))
	var proposing sync.WaitGroup
	propose := func() {
		if c.propose(t.Context(), n.Ledger) == nil {
			confirmed.Add(1)
		}
	}
	proposing.Go(propose)
	c.until("the first record's number is being synced", numberHeld.Load)
	proposing.Go(propose)
	c.until("another record is synced", func() bool { return recordsMeanwhile.Load() > 0 })
	if confirmed.Load() > 0 {
		t.Error("a command was confirmed before its record's number was synced")
	}
	close(release)
	proposing.Wait()
	c.settle()
}

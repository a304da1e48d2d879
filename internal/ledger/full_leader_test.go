package ledger_test

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestALeaderWhoseDiskIsFullHandsOverTheLead(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 3, 0)
	full, followers := c.leader()
	full.trouble.Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	followers[0].write(1)
	c.until("another node leads", func() bool { return followers[0].Status().Leads || followers[1].Status().Leads })
	followers[0].write(10)
	full.trouble.Store(nil)
	c.settle()
}

package ledger_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// This is the bound of STORE-9: such a node learns what it may free only from the entries that it applies.
func TestAFollowerThatCannotWriteItsLogAppliesOnlyTheFirst32MiBThatItHasMissed(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const commandBytes, inFlight, missed = 1 << 20, 32, 40
	c := newCluster(t, 3, 0)
	leader, followers := c.leader()
	full := followers[0]
	before := len(full.machine.receipts())
	applied := func() int { return len(full.machine.receipts()) - before }
	full.trouble.Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	for i := range missed {
		command := []byte(fmt.Sprint(i) + strings.Repeat("x", commandBytes))
		c.until("the others commit", func() bool {
			_, err := leader.Propose(command).Wait(t.Context())
			return err == nil
		})
	}
	c.until("the node applies what is in flight", func() bool { return applied() >= inFlight/2 })
	leader.write(10)
	if got := applied(); got > inFlight+1 {
		t.Errorf("the node has applied %d MiB", got)
	}
	full.trouble.Store(nil)
	c.until("the node applies the rest", func() bool { return applied() >= missed })
}

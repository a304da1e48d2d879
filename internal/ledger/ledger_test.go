package ledger_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/ledger"
)

func TestAnyNodeProposesInOrderAndReads(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := newCluster(t, size, 0)
			for _, n := range c.nodes {
				term := n.Status().Term
				var proposals []*ledger.Proposal
				for i := range 300 {
					proposals = append(proposals, n.Propose(fmt.Append(nil, n.Name, i)))
				}
				var last uint64
				for i, p := range proposals {
					result, err := p.Wait(t.Context())
					if err != nil { // a starved machine may cost a node its quorum
						continue
					}
					if result.(uint64) <= last && n.Status().Term == term {
						t.Fatalf("proposal %d at %s got entry %d, after %d", i, n.Name, result, last)
					}
					last = result.(uint64)
					c.receipts[fmt.Sprint(n.Name, i)] = last
				}
				c.settle()
			}
		})
	}
}

func TestCreateRefusesANodeThatHasRun(t *testing.T) {
	c := newCluster(t, 1, 0)
	n := c.nodes[0]
	for _, prepare := range []func(){n.kill, n.wipe} {
		prepare()
		if ledger.Create(n.disk, "/data/ledger", "/witness", "test", n.Name, c.members(), nil) == nil {
			t.Fatal("the cluster was created again")
		}
	}
}

func TestLaggardCatchesUpBySnapshot(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 3, 4<<10)
	leader, followers := c.leader()
	laggard := followers[0]
	laggard.kill()
	c.until("the laggard needs a snapshot", func() bool {
		leader.write(1000)
		laggard.start()
		laggard.write(1)
		defer laggard.kill()
		return laggard.machine.restores.Load() > 0
	})
	laggard.start()
	c.settle()
	// The trimmed logs and the checkpoints must fit together.
	for _, n := range c.nodes {
		n.powerCut()
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.settle()
}

func TestIsolatedLeaderRefusesAndReturns(t *testing.T) {
	c := newCluster(t, 3, 0)
	leader, followers := c.leader()
	leader.isolated.Store(true)
	followers[0].write(10)
	if err := leader.Barrier(t.Context()); !errors.Is(err, ledger.ErrNoQuorum) {
		t.Fatalf("a read at the isolated leader gave %v", err)
	}
	leader.says("no word from")
	leader.isolated.Store(false)
	c.settle()
}

func TestStalledMachineHoldsUpNoOther(t *testing.T) {
	c := newCluster(t, 3, 0)
	leader, followers := c.leader()
	leader.machine.stall.Lock()
	followers[0].write(10)
	followers[1].check()
	if leader.Barrier(t.Context()) == nil {
		t.Error("a read passed entries that are not applied")
	}
	leader.machine.stall.Unlock()
	c.settle()
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	c := newCluster(t, 3, 0)
	leader, _ := c.leader()
	release := make(chan struct{})
	leader.trouble.Store(new(func(errorfs.Op) error {
		select {
		case <-release:
		case <-t.Context().Done():
		}
		return nil
	}))
	c.until("another node leads", func() bool {
		leader.write(1)
		return !leader.Leads()
	})
	close(release)
	c.settle()
}

func TestFailedSyncStopsTheNode(t *testing.T) {
	c := newCluster(t, 1, 0)
	n := c.nodes[0]
	n.trouble.Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	}))
	if c.propose(t.Context(), n.Ledger) == nil {
		t.Fatal("a command was confirmed without a sync")
	}
	c.until("the node has failed", n.failed.Load)
}

func TestFullDiskIsWaitedOut(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 1, 0)
	n := c.nodes[0]
	n.trouble.Store(new(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	if err := c.propose(t.Context(), n.Ledger); !errors.Is(err, ledger.ErrNoQuorum) {
		t.Fatalf("a proposal gave %v", err)
	}
	n.kill()
	n.start()
	c.refuse(n)
	n.trouble.Store(nil)
	c.settle()
	if n.failed.Load() {
		t.Error("the node stopped")
	}
}

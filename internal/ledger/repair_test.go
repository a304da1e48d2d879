package ledger_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// ofAnotherLog is a mark at the same entry of a log that has other entries before it.
func ofAnotherLog(m ledger.Mark) ledger.Mark {
	mark, err := replica.DecodeMark(m.Index, m.Opaque)
	if err != nil {
		panic(err)
	}
	mark.LogHash++
	return ledger.Mark{Index: m.Index, Opaque: mark.Encode()}
}

func TestADamagedStateIsReplacedOnlyByOneThatFollowsFromTheNodesOwnLog(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 3, 0)
	_, followers := c.leader()
	damaged := followers[0]
	for _, n := range c.nodes {
		n.machine.forked.Store(true)
	}
	damaged.machine.damaged.Store(true)
	c.until("the node has been offered a state twice", func() bool {
		offered := int32(0)
		for _, n := range c.nodes {
			offered += n.machine.snapshots.Load()
		}
		return offered >= 2 || damaged.machine.restores.Load() > 0
	})
	if damaged.machine.restores.Load() > 0 {
		t.Fatal("the node has taken a state from another log")
	}

	for _, n := range c.nodes {
		n.machine.forked.Store(false)
	}
	c.until("the state is replaced", func() bool { return damaged.machine.restores.Load() > 0 })
	c.settle()
}

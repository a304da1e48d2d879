package ledger_test

import (
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/network/peer"
)

// The error that keeps a node from starting may pass, and its disk may have the last copy of something.
func TestANodeCanBeSparedOnlyWhileAMajorityOfTheOthersHasItsDisks(t *testing.T) {
	c := newCluster(t, 3, 0)
	stuck, other := c.nodes[0], c.nodes[1]
	stuck.kill()
	network, err := peer.Listen(stuck.Name, "127.0.0.1:0", c.authority.TLS(stuck.Name), stuck.dial)
	c.must(err)
	defer network.Close()
	spared := func() bool {
		return ledger.CanBeSpared(t.Context(), stuck.disk, "/data/ledger", network, c.members()[1:])
	}
	c.until("it can be spared", spared)

	other.kill()
	c.until("it cannot be spared beside a node that is down", func() bool { return !spared() })
	other.wipe()
	other.start()
	c.until("the wiped node is heard", func() bool { return len(c.nodes[2].Status().Unheard) == 1 && len(other.Status().Unheard) == 1 })
	if spared() {
		t.Error("it can be spared beside a node that has lost its disk")
	}
}

// overrideAndStop has the first node go on alone and stop. The other two then serve the old incarnation, unaware of that.
func (c *cluster) overrideAndStop() (survivor *node) {
	survivor, old := c.nodes[0], c.nodes[1:]
	for _, n := range old {
		n.kill()
	}
	c.until("the override is allowed", func() bool { _, err := survivor.PlanOverride(); return err == nil })
	c.must(survivor.Override(c.t.Context(), nil, []byte("overridden"), roster.Remains{}))
	survivor.powerCut()
	for _, n := range old {
		n.start()
	}
	for _, n := range old {
		n.write(1)
	}
	return survivor
}

func TestTheSurvivorOfAnOverrideIsNotSparedByTheNodesThatItLeftBehind(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 3, 0)
	survivor := c.overrideAndStop()
	spared := func(dir string) bool {
		network, err := peer.Listen(survivor.Name, "127.0.0.1:0", c.authority.TLS(survivor.Name), survivor.dial)
		c.must(err)
		defer network.Close()
		return ledger.CanBeSpared(t.Context(), survivor.disk, dir, network, c.members()[1:])
	}
	const withoutTheOverride = "/data/other"
	c.until("a node of the old history could be spared", func() bool { return spared(withoutTheOverride) })
	if spared("/data/ledger") {
		t.Error("nodes that have not heard of the override can spare its only ledger")
	}

	survivor.start()
	for _, n := range c.nodes[1:] {
		n.says("override gave up")
	}
	survivor.kill()
	if spared(withoutTheOverride) {
		t.Error("nodes that know that they are left behind can spare another")
	}
}

func TestTheSurvivorOfAnOverrideDoesNotRejoinTheOldHistoryOnceItsLogIsLost(t *testing.T) {
	c := newCluster(t, 3, 0)
	survivor := c.overrideAndStop()
	names, err := survivor.disk.List("/data/ledger")
	c.must(err)
	for _, name := range names {
		if strings.Contains(name, ".log") {
			c.must(survivor.disk.Remove("/data/ledger/" + name))
		}
	}
	c.must(survivor.disk.RemoveAll(machineFile))
	survivor.start()
	for _, n := range c.nodes {
		n.says("override has gone on without")
	}
}

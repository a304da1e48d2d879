package ledger_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/peer"
)

// The error that keeps a node from starting may pass, and its disk may have the last copy of something.
func TestANodeCanBeSparedOnlyWhileAMajorityOfTheOthersHasItsDisks(t *testing.T) {
	c := newCluster(t, 3, 0)
	stuck, other := c.nodes[0], c.nodes[1]
	stuck.kill()
	network, err := peer.Listen(stuck.Name, "127.0.0.1:0", c.authority.TLS(stuck.Name), stuck.dial)
	c.must(err)
	defer network.Close()
	spared := func() bool { return ledger.CanBeSpared(t.Context(), network, c.members()[1:]) }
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

package ledger_test

import (
	"net"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/transport"
)

// With this limit no timing is needed to see a wait for a silent machine.
func init() { transport.OutsiderLimit = time.Hour }

// Something at a removed machine's address takes calls and is silent, as a frozen process does. It needs no certificate.
// The followers are restarted in turn, each once the cluster is whole again, and then the leader is killed.
func TestASilentAddressOfARemovedMachineDelaysNoElection(t *testing.T) {
	c := newCluster(t, 4, 0)
	leader, followers := c.leader()
	removed := followers[2]
	removed.kill()
	leader.insist(ledger.Remove, removed)
	c.settle()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	c.must(err)
	defer silent.Close()
	c.mu.Lock()
	c.ports[removed.Peer] = silent.Addr().String()
	c.mu.Unlock()
	for _, n := range followers[:2] {
		n.kill()
		n.start()
		c.settle()
	}
	leader, followers = c.leader()
	leader.kill()
	followers[0].write(1)
}

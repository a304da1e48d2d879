package node_test

import (
	"encoding/json"
	"math"
	"net"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Such a node applies what the others commit, and so looks well, but the others could commit nothing without each other.
func TestANodeThatCannotWriteItsLogIsNotCountedOn(t *testing.T) {
	nodes := startCluster(t, 3)
	leader, follower := nodes[0], nodes[1]
	waitUntil(t, "the cluster can survive a failure", func() bool { return leader.Status(t.Context()).Survives == 1 })

	follower.noRoomForLog.Store(true)
	waitUntil(t, "status says that it cannot, and why", func() bool {
		status := leader.Status(t.Context())
		return status.Survives == 0 && strings.Contains(strings.Join(status.Summary, " "), "cannot write its log")
	})

	follower.noRoomForLog.Store(false)
	waitUntil(t, "the node counts again", func() bool { return leader.Status(t.Context()).Healthy })
}

func TestAClusterIsNotServingUntilItsRestoreIsFinished(t *testing.T) {
	n := startCluster(t, 1)[0]
	// No incarnation can follow this one, so it stays provisional until the override.
	genesis := exchange.Genesis{AdminTokenHash: wire.HashToken(adminToken), Incarnation: math.MaxUint32, Provisional: true}
	n.commit(exchange.Command{Genesis: &genesis})
	waitUntil(t, "status says why the cluster waits", func() bool {
		s := n.Status(t.Context())
		if s.Healthy || s.Serving || s.Readable || len(s.Exchanges) > 0 {
			t.Fatalf("the status is %+v", s)
		}
		return strings.Contains(strings.Join(s.Summary, " "), "finishing the restore")
	})

	genesis.Provisional = false
	n.commit(exchange.Command{Genesis: &genesis})
	waitUntil(t, "the cluster serves its exchange", func() bool {
		s := n.Status(t.Context())
		return s.Serving && len(s.Exchanges) == 1
	})
}

func TestANodeDescribesItselfAsItIsAfterWaitingForASlowPeer(t *testing.T) {
	nodes := startCluster(t, 3)
	asker, asked := nodes[0], make(chan chan wire.NodeStatus)
	nodes[2].Network.Handle("status", func(_ string, c net.Conn) {
		answer := make(chan wire.NodeStatus, 1)
		_ = json.NewDecoder(c).Decode(new(struct{}))
		select {
		case asked <- answer:
			_ = json.NewEncoder(c).Encode(<-answer)
		case <-t.Context().Done():
		}
	})
	applied := map[string]uint64{}
	waitUntil(t, "the slow peer answers in time", func() bool {
		done := make(chan wire.Status, 1)
		go func() { done <- asker.Status(t.Context()) }()
		for {
			select {
			case answer := <-asked:
				defer close(answer)
				asker.administer(exchangeName, exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: siteName, Amendment: wire.Amendment{Withdraw: new(true)}}})
				answer <- wire.NodeStatus{Name: "slow", Applied: asker.OwnStatus().Applied}
			case status := <-done:
				for _, n := range status.Nodes {
					applied[n.Name] = n.Applied
				}
				return applied["slow"] > 0
			}
		}
	})
	if own, since := applied[asker.Self.Name], applied["slow"]; own < since {
		t.Errorf("it says that it has applied %d entries, and had applied %d before its peer answered", own, since)
	}
}

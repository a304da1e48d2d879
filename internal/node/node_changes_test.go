package node_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
)

// The node that took a removal asks for it for some seconds, even if its sender has given up. An operator who is told
// meanwhile that the node is a member, as asked, must not see it removed after that.
func TestAChangeOfNodesWaitsForAContraryOneThatMayStillBeMade(t *testing.T) {
	nodes := startCluster(t, 3)
	n, other := nodes[0], nodes[2].Self
	removal, err := json.Marshal(ledger.Change{Verb: ledger.Remove, Node: ledger.Member{Name: other.Name}, EvenIfUnknown: true})
	require(t, err)
	n.administer("", exchange.AdminOp{Node: other.Name, NodeChange: string(removal), Note: "asked to remove it"})

	admin := node.Caller{Principal: n.principal(adminToken)}
	keep := ledger.Change{Verb: ledger.Add, Node: other}
	if err := n.ChangeNodes(admin, keep, 0); !wire.IsRefusal(err, wire.Unavailable) {
		t.Fatal("while the removal may still be made, the contrary request gave", err)
	}
	n.advanceClock(n.Machine.Clock().Ms + 10_000)
	require(t, n.ChangeNodes(admin, keep, 0))
}

func TestALateCopyOfAChangeOfNodesIsOvertakenByAChangeOfAnother(t *testing.T) {
	n := startCluster(t, 1)[0]
	before, err := n.Point()
	require(t, err)
	first := node.Caller{Principal: n.principal(adminToken), Request: 7, After: &before}
	removal := exchange.AdminOp{Node: "a", Note: "asked to remove a"}
	require(t, n.Administer(first, removal))
	require(t, n.Administer(first, removal))
	n.administer("", exchange.AdminOp{Node: "b", Note: "asked to remove b"})
	if err := n.Administer(first, removal); !wire.IsRefusal(err, wire.Overtaken) {
		t.Error("the late copy gave", err)
	}
}

// One copy of a request has been noted at a node that is held up. A second copy is refused, and the obstacle then goes away.
func TestAChangeOfNodesThatWasRefusedIsNotMadeByACopyThatWasUnderWay(t *testing.T) {
	nodes := startCluster(t, 3)
	leader, held := nodes[0], nodes[1]
	obstacle, newcomer := ledger.Member{Name: "obstacle", Peer: "127.0.0.1:1"}, ledger.Member{Name: "newcomer", Peer: "127.0.0.1:1"}
	admin := node.Caller{Principal: leader.principal(adminToken)}
	require(t, leader.ChangeNodes(admin, ledger.Change{Verb: ledger.Add, Node: obstacle}, 0))
	copyOfRequest, add := node.Caller{Principal: held.principal(adminToken), Request: 7}, ledger.Change{Verb: ledger.Add, Node: newcomer}

	held.applyingNodeChanges.shut()
	outcome := make(chan error, 1)
	go func() { outcome <- held.ChangeNodes(copyOfRequest, add, 0) }()
	waitUntil(t, "the first copy is noted", held.applyingNodeChanges.holdsSomeone)
	if err := leader.ChangeNodes(copyOfRequest, add, 0); !wire.IsRefusal(err, wire.Unsafe) {
		t.Fatal("the second copy gave", err)
	}
	leader.advanceClock(leader.Machine.Clock().Ms + 10_000)
	require(t, leader.ChangeNodes(admin, ledger.Change{Verb: ledger.Remove, Node: obstacle}, 0))
	held.applyingNodeChanges.open()

	err := <-outcome
	if _, added := held.Ledger.KnownMembership().Named(newcomer.Name); added || err == nil {
		t.Errorf("the refused change has been made, and the first copy gave %v", err)
	}
}

func TestANodeThatHasMissedAChangeOfNodesDoesNotCallTheClusterHealthy(t *testing.T) {
	nodes := startCluster(t, 3)
	var ahead wire.NodeStatus
	waitUntil(t, "the cluster is healthy", func() bool {
		s := nodes[1].Status(t.Context())
		ahead = s.Nodes[slices.IndexFunc(s.Nodes, func(n wire.NodeStatus) bool { return n.Name == nodes[0].Self.Name })]
		return s.Healthy
	})
	ahead.Epoch++
	node.ServeStatus(nodes[0].Network, ahead)
	if s := nodes[1].Status(t.Context()); s.Healthy {
		t.Error("it says:", s.Summary)
	}
}

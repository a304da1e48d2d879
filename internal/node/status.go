package node

import (
	"context"
	"fmt"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// OwnStatus is what this node says of itself.
func (n *Node) OwnStatus() wire.NodeStatus {
	l, p := n.Ledger.Status(), n.Payloads.Stats()
	lag, maxLag := n.Copies.RepairLag()
	return wire.NodeStatus{
		Name: n.Self.Name, Address: n.Self.Public, Peer: n.Self.Peer, State: string(l.State), Why: l.Why,
		Voter: l.Voter, Leads: l.Leads, Term: l.Term, Applied: l.Applied,
		PayloadBytes: p.Bytes, FreeBytes: p.FreeBytes, DiskFull: p.LatelyFull, MissingPayloads: p.Missing,
		LostPayloads: min(p.Lost, int(n.lost.Load())), // only those that receipts are known to need
		RepairLagS:   lag.Seconds(), MaxRepairLagS: maxLag.Seconds(),
	}
}

// Status asks every node how it is. It needs no majority, so its exchanges may be out of date.
func (n *Node) Status(ctx context.Context) wire.Status {
	members := n.Ledger.Status().Members
	s := wire.Status{Node: n.Self.Name, Nodes: make([]wire.NodeStatus, len(members)), Exchanges: []wire.Exchange{}}
	for i, a := range n.statuses.askAll(ctx, members, struct{}{}) {
		if m := members[i]; a.err != nil {
			a.answer = wire.NodeStatus{
				Name: m.Name, Address: m.Public, Peer: m.Peer, Voter: m.Voter, State: wire.NodeUnreachable,
				Why: fmt.Sprintf("%s cannot reach it at %s: %v", n.Self.Name, m.Peer, a.err),
			}
		}
		s.Nodes[i] = a.answer
	}
	n.Machine.View(func(st *exchange.State) {
		for _, e := range st.Exchanges {
			s.Exchanges = append(s.Exchanges, e.Describe())
		}
	})
	var leaderTerm uint64
	for _, n := range s.Nodes {
		if n.Leads && n.Term >= leaderTerm {
			s.Leader, leaderTerm = n.Name, n.Term
		}
	}
	if m := (&ledger.Membership{Members: members}); m.Zoned() {
		assessZones(s.Nodes, m).summarise(&s)
	} else {
		assess(s.Nodes, m.Seats()).summarise(&s) // a node that is being replaced still has a seat, which counts as failed
	}
	return s
}

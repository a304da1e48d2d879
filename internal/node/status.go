package node

import (
	"context"
	"fmt"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// healthyLagS is how long a payload may be missing before it is more than on its way.
const healthyLagS = 5

// OwnStatus is what this node says of itself.
func (n *Node) OwnStatus() wire.NodeStatus {
	l, p := n.Ledger.Status(), n.Payloads.Stats()
	lag, maxLag := n.Copies.RepairLag()
	return wire.NodeStatus{
		Name: n.Self.Name, Address: n.Self.Public, Peer: n.Self.Peer, State: string(l.State), Why: l.Why,
		Voter: l.Voter, Leads: l.Leads, Term: l.Term, Applied: l.Applied,
		PayloadBytes: p.Bytes, FreeBytes: p.FreeBytes, DiskFull: p.Full, MissingPayloads: p.Missing, LostPayloads: p.Lost,
		RepairLagS: lag.Seconds(), MaxRepairLagS: maxLag.Seconds(),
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
		summariseZones(&s, m)
	} else {
		summarise(&s, m.Seats()) // a node that is being replaced still has a seat, which counts as failed
	}
	return s
}

func summarise(s *wire.Status, seats int) {
	var sound int
	var troubles []string
	for _, n := range s.Nodes {
		if n.State == wire.NodeSound && n.Voter {
			sound++
		}
		troubles = append(troubles, troublesOf(n)...)
	}
	majority := seats/2 + 1
	s.Serving = s.Leader != "" && sound >= majority
	s.Healthy, s.Survives = s.Serving && len(troubles) == 0, max(sound-majority, 0)
	var headline string
	switch have := fmt.Sprintf("%d of %d nodes are sound", sound, seats); {
	case sound < majority:
		headline = fmt.Sprintf("Not serving, as far as %s can see: %s, and %d are needed. It resumes by itself when they are back.", s.Node, have, majority)
	case !s.Serving:
		headline = fmt.Sprintf("Not serving: %s, and they are electing a leader.", have)
	case s.Survives == 0:
		headline = fmt.Sprintf("Serving: %s and %s leads. The cluster cannot survive the loss of any sound node.", have, s.Leader)
	default:
		headline = fmt.Sprintf("Serving: %s and %s leads. The cluster can survive the loss of any %d.", have, s.Leader, s.Survives)
	}
	s.Summary = append([]string{headline}, troubles...)
}

func troublesOf(n wire.NodeStatus) (troubles []string) {
	if words := map[string]string{
		wire.NodeWaiting: "is waiting", wire.NodeCatchingUp: "is catching up", wire.NodeUnreachable: "is unreachable",
	}[n.State]; words != "" {
		troubles = append(troubles, fmt.Sprintf("%s %s: %s.", n.Name, words, n.Why))
	}
	if n.State == wire.NodeSound && !n.Voter && n.Zone == "" {
		troubles = append(troubles, fmt.Sprintf("%s is new, and has no vote yet.", n.Name))
	}
	if n.DiskFull {
		troubles = append(troubles, fmt.Sprintf("%s has a nearly full disk (%d MB free) and stores no new uploads.", n.Name, n.FreeBytes>>20))
	}
	if n.MissingPayloads > 0 && (n.RepairLagS > healthyLagS || n.State != wire.NodeSound) {
		troubles = append(troubles, fmt.Sprintf("%d uploads are under-replicated: %s lacks them and is fetching them.", n.MissingPayloads, n.Name))
	}
	if n.LostPayloads > 0 {
		troubles = append(troubles, fmt.Sprintf("%s found %d uploads on no node at all; their shards have no labels until they are replaced or expire.", n.Name, n.LostPayloads))
	}
	return troubles
}

package node

import (
	"context"
	"strings"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/node/balance"
	"github.com/lanternway/logitx/internal/wire"
)

// balanceZones has the leader move partitions within their zones. It waits for level 3, since release 0.3 does not know that
// a voter may pass on its vote and stay a member.
func (n *Node) balanceZones(ctx context.Context) {
	var planner balance.Planner
	for pace.Sleep(ctx, balance.RoundEvery) {
		m := n.Ledger.Membership()
		hasChoice := m.Zoned() && len(m.Members) > len(m.Zones())
		if !hasChoice || !n.Ledger.Leads() || n.Ledger.Ready() != nil || n.level() < wire.Level3 {
			planner = balance.Planner{}
			continue
		}
		_ = n.Panics.Run("the balancing of zones", func() { // the status tells of a panic
			if plan := planner.Round(n.observeZones(ctx, m)); plan != nil && n.checkIntact() == nil {
				n.Log.Info("moving shards within their zones", "why", strings.Join(plan.Reasons, "; "))
				n.Ledger.Reassign(m.Epoch, plan.Due)
			}
		})
	}
}

func (n *Node) observeZones(ctx context.Context, m *ledger.Membership) balance.Observation {
	o := balance.Observation{Membership: m, Nodes: make([]balance.Node, len(m.Members))}
	for i, polled := range n.statuses.askAll(ctx, m.Members, statusQuestion{Sizes: true}) {
		if a := polled.answer; polled.err == nil {
			o.Nodes[i] = balance.Node{
				Condition: conditionOf(a.NodeStatus), IsOverdue: a.OverduePayloads > 0,
				PayloadBytes: a.PayloadBytes, HeadroomBytes: a.HeadroomBytes, PartitionBytes: a.PartitionBytes,
			}
		}
	}
	return o
}

func conditionOf(s wire.NodeStatus) balance.Condition {
	switch {
	case s.DiskFull:
		return balance.Absent
	case s.State == wire.NodeCatchingUp:
		return balance.Recovering
	case s.State != wire.NodeHealthy:
		return balance.Absent
	case s.Slow != "" || s.DiskTrouble != "":
		return balance.Strained
	}
	return balance.Well
}

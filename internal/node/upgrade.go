package node

import (
	"context"
	"strings"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/status"
	"github.com/lanternway/logitx/internal/wire"
)

// Upgrade says which release each member runs, and what the operator can do next.
func (n *Node) Upgrade(ctx context.Context, c Caller) (wire.Upgrade, error) {
	nodes, _ := n.askStatuses(ctx, n.Ledger.Membership().Members, statusQuestion{})
	var level, logged wire.Level
	err := n.ReadCluster(c, func(s *exchange.State) { level, logged = s.Level, s.LoggedLevel() })
	u := status.DescribeUpgrade(level, logged, nodes)
	if err == nil && level < wire.Level3 {
		n.addOutdatedClients(ctx, &u)
	}
	return u, err
}

// Finalize raises the cluster's level, if every member says now that it knows that level.
//
// A release that does not know the level stops at the command, even if it turns out to be void. So everything that can
// be checked is checked before it is proposed, and no answer is used that was given before this request.
func (n *Node) Finalize(c Caller, to wire.Level) error {
	ctx, cancel := n.inContact()
	defer cancel()
	set := exchange.SetLevel{Level: to, By: c.Name, Time: n.WallClock().UTC()}
	var level wire.Level
	if err := n.ReadCluster(c, func(s *exchange.State) { level, set.UntilMs = s.Level, s.ClockMs+exchange.GraceMs }); err != nil || level >= to {
		return err
	}
	membership := n.Ledger.Membership()
	set.Epoch = membership.Epoch
	nodes, _ := n.askStatuses(ctx, membership.Members, statusQuestion{})
	if obstacles := status.ObstaclesTo(to, nodes); len(obstacles) > 0 {
		return wire.Refuse(wire.Unsafe, "the cluster cannot rise to level %d: %s", to, strings.Join(obstacles, "; "))
	}
	// This process may have been paused since it asked, so there is a second barrier.
	var inTime bool
	if err := n.ReadCluster(c, func(s *exchange.State) { inTime = s.ClockMs < set.UntilMs }); err != nil {
		return err
	}
	if !inTime || ctx.Err() != nil || n.Ledger.Membership().Epoch != set.Epoch {
		return wire.Refuse(wire.Unavailable, "the nodes' answers were out of date before node %s could use them", n.Self.Name)
	}
	if _, err := n.propose(ctx, n.Ledger.Propose, exchange.Command{SetLevel: &set}); err != nil {
		return err
	}
	if n.level() < to {
		return wire.Refuse(wire.Unavailable, "the nodes' answers were out of date before the ledger could use them")
	}
	return nil
}

// level is the cluster's, as applied here.
func (n *Node) level() (level wire.Level) {
	n.Machine.View(func(s *exchange.State) { level = s.Level })
	return level
}

package node

import (
	"context"
	"fmt"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Open lets sites and readers in after a restore or an override. It does nothing to a cluster that is open.
func (n *Node) Open(c Caller) error {
	var level wire.Level
	if err := n.ReadCluster(c, func(s *exchange.State) { level = s.Level }); err != nil || level < wire.Level3 {
		return err
	}
	return n.Administer(c, exchange.AdminOp{Open: &struct{}{}})
}

// UnlessClosed is for a token that the current state does not know, on a route of sites or readers. While the cluster is
// closed, the operator may yet repeat its enrolment or rotation, so its owner is told to wait. An ended token never returns.
func (n *Node) UnlessClosed(hash wire.Digest, unknown error) error {
	answer := unknown
	n.Machine.View(func(s *exchange.State) {
		switch p, isKnown := s.Principal(hash); {
		case isKnown && !p.Role.IsClusterWide():
			answer = wire.Refuse(wire.Unavailable, "the token has only just come into force")
		case !isKnown && s.IsClosed() && !s.HasEnded(wire.MarkOf(hash)):
			answer = s.CheckOpen()
		}
	})
	return answer
}

// planClosing raises an override to the level that closes the cluster, unless a member that answers could not follow.
// A silent member that returns with an earlier release stops, and asks for this one. It returns sentences for the plan.
func (n *Node) planClosing(ctx context.Context, next *exchange.Genesis) string {
	const closes = " The cluster is then closed to sites and readers, until you have repeated what was undone and run `logitx open`."
	if n.level() >= wire.Level3 {
		return closes
	}
	nodes, _ := n.askStatuses(ctx, n.Ledger.Status().Members, statusQuestion{})
	var earlier []string
	for _, member := range nodes {
		if member.State != wire.NodeUnreachable && member.NewestLevel < wire.Level3 {
			earlier = append(earlier, member.Name)
		}
	}
	if len(earlier) > 0 {
		return fmt.Sprintf(" Sites and readers are served at once, before you can repeat what was undone, because an earlier release runs on %s. "+
			"To have the cluster closed until you open it, first install this release there.", exchange.FirstFew(earlier))
	}
	next.Level = wire.Level3
	return closes
}

package node

import (
	"context"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality"
	"github.com/lanternway/logitx/internal/wire"
)

// These figures are made on request, as a read is: under its permits, and with no lock held.

// QualityByGroup measures the consensus in each group of the validation set. It is nil, and costs nothing, if the set has no groups.
func (n *Node) QualityByGroup(ctx context.Context, c Caller) (groupings []wire.GroupingQuality, err error) {
	var hasGroups bool
	err = n.Read(c, func(e *exchange.Exchange) error {
		hasGroups = len(e.TestedValidation().Groups) > 0
		return nil
	})
	if err != nil || !hasGroups {
		return nil, err
	}
	panel, err := n.gatherPanel(c)
	if err != nil {
		return nil, err
	}
	err = n.runAsRead(ctx, c)(func() { groupings = panel.ByGroup() })
	if c.Role != wire.RoleAdmin {
		quality.Coarsen(groupings)
	}
	return groupings, err
}

// Contributions gives a page of what the consensus would lose without each hospital and each region.
func (n *Node) Contributions(ctx context.Context, c Caller, after string) (wire.Contributions, error) {
	panel, err := n.gatherPanel(c)
	if err != nil {
		return wire.Contributions{}, err
	}
	return panel.Contributions(after, n.runAsRead(ctx, c))
}

func (n *Node) gatherPanel(c Caller) (*quality.Panel, error) {
	var panel quality.Panel
	isWhole := true
	err := n.ReadSites(c, func(e *exchange.Exchange, s exchange.Stretch) { isWhole = isWhole && panel.Gather(e, s) })
	if err == nil && !isWhole {
		err = wire.Refuse(wire.Unavailable, "the validation set has just changed")
	}
	return &panel, err
}

// runAsRead gives a function that runs each piece of one request's work under a permit.
func (n *Node) runAsRead(ctx context.Context, c Caller) func(work func()) error {
	permit := n.ReadPermit(ctx, c)
	return func(work func()) error {
		release, err := permit(false)
		if err != nil {
			return err
		}
		defer release()
		work()
		return nil
	}
}

package node

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// Standing is what the cluster knows of the calling site.
func (n *Node) Standing(c Caller) (standing wire.Standing, err error) {
	err = n.Read(c, func(e *exchange.Exchange) error { standing = e.Standing(c.ID); return nil })
	standing.Addresses, standing.Ended = n.addresses(), n.ended()
	return standing, err
}

// NumberModels settles the revisions of a site's models.
func (n *Node) NumberModels(c Caller, models wire.Models) (wire.Numbering, error) {
	if refusal := models.Check(); refusal != nil {
		return wire.Numbering{}, refusal
	}
	n.Machine.View(func(s *exchange.State) { models.AboveIsParent = models.AboveIsParent && s.Level >= wire.Level1 })
	o, err := n.decideFor(c, exchange.Command{RegisterModels: &exchange.RegisterModels{By: c.Principal, Models: models}})
	if err != nil {
		return wire.Numbering{}, err
	}
	standing, err := n.Standing(c)
	return wire.Numbering{Standing: standing, Models: o.Numbered}, err
}

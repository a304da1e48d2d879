package node

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

// SiteStatus is what the cluster knows of the calling site.
func (n *Node) SiteStatus(c Caller) (siteStatus wire.SiteStatus, err error) {
	err = n.Read(c, func(e *exchange.Exchange) error { siteStatus = wording.SiteStatus(e, c.ID); return nil })
	siteStatus.Addresses, siteStatus.Revoked = n.addresses(), n.revoked()
	n.noteAddressesTold(c, siteStatus.Addresses, err)
	siteStatus.DiskFull = n.Payloads.IsLatelyFull()
	return siteStatus, err
}

// NumberModels settles the revisions of a site's models.
func (n *Node) NumberModels(c Caller, models wire.Models) (wire.Numbering, error) {
	if refusal := models.Check(); refusal != nil {
		return wire.Numbering{}, refusal
	}
	command := &exchange.RegisterModels{By: c.Principal, Models: models}
	n.Machine.View(func(s *exchange.State) {
		command.Models = models.At(s.Level)
		command.AfterRestore = s.Incarnation != 0
	})
	o, err := n.decideFor(c, exchange.Command{RegisterModels: command})
	if err != nil {
		return wire.Numbering{}, err
	}
	siteStatus, err := n.SiteStatus(c)
	return wire.Numbering{SiteStatus: siteStatus, Models: o.Numbered}, err
}

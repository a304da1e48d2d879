package node

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// Layout says which nodes hold which shards.
func (n *Node) Layout(c Caller) (wire.Layout, error) {
	if err := n.Read(c, func(*exchange.Exchange) error { return nil }); err != nil {
		return wire.Layout{}, err
	}
	m := n.Ledger.Membership()
	layout := wire.Layout{Epoch: m.Epoch, Zones: []wire.Zone{}}
	for _, name := range m.Zones() {
		zone := wire.Zone{Name: name, Partitions: make([]int, roster.PartitionCount)}
		for _, member := range m.Members {
			if member.Zone == name {
				for partition := range member.Keeps.All() {
					zone.Partitions[partition] = len(zone.Addresses)
				}
				zone.Addresses = append(zone.Addresses, member.Public)
			}
		}
		layout.Zones = append(layout.Zones, zone)
	}
	return layout, nil
}

package client

import (
	"context"
	"net/http"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Layout has, for each zone and partition, the node that holds it: NoNode if the credentials lack its address.
// It is empty if every node holds everything. One that is out of date only costs the cluster some work.
type Layout [][]int

// LearnLayout asks which nodes hold which shards, and from then on prefers them.
func (c *Client) LearnLayout(ctx context.Context, exchange string) (wire.Layout, error) {
	l, err := call[wire.Layout](ctx, c, http.MethodGet, ExchangePath(exchange)+"/placement", nil)
	if err != nil {
		return l, err
	}
	var zones Layout
	for _, zone := range l.Zones {
		var holders []int
		for _, i := range zone.Partitions {
			if i < 0 || i >= len(zone.Addresses) {
				return l, Garbledf("zone %s has no address %d", zone.Name, i)
			}
			holders = append(holders, slices.Index(c.credentials.Addresses, zone.Addresses[i]))
		}
		if len(holders) > 0 {
			zones = append(zones, holders)
		}
	}
	c.layout.Store(&zones)
	return l, nil
}

// Layout is what the client has learnt last. It must not be changed.
func (c *Client) Layout() Layout { return *c.layout.Load() }

// ShareLayout gives the client what another has learnt, if that has the same addresses.
func (c *Client) ShareLayout(from *Client) {
	if slices.Equal(c.credentials.Addresses, from.credentials.Addresses) {
		c.layout.Store(from.layout.Load())
	}
}

// ZoneOf is the zone of a node, or any zone for one that holds nothing.
func (l Layout) ZoneOf(node int) int {
	if zone := slices.IndexFunc(l, func(holders []int) bool { return slices.Contains(holders, node) }); zone >= 0 {
		return zone
	}
	return node % len(l)
}

// Holders returns the nodes that hold a shard, beginning in the zone of home.
func (l Layout) Holders(shard uint32, home int) (nodes []int) {
	if len(l) == 0 {
		return nil
	}
	first := l.ZoneOf(home)
	for i := range l {
		zone := l[(first+i)%len(l)]
		if node := zone[int(shard)%len(zone)]; node != NoNode && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ShardRoute is Route for a question about one shard. Its holders come first, beginning in the zone of home.
func (c *Client) ShardRoute(shard uint32, home, except int) Route {
	r := c.RouteThrough(c.Layout().Holders(shard, home%c.Nodes()), home, except)
	r.hedges = &c.hedges
	if c.hedges.earn() {
		r.HedgeAfter = c.readTime.hedgeAfter(r.HedgeAfter)
	}
	return r
}

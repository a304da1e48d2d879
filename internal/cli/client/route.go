package client

import (
	"slices"
	"time"
)

// A Route says which nodes a call may ask, and in what order.
type Route struct {
	Nodes []int
	// HedgeAfter is how long a node may be silent before the next is asked too.
	HedgeAfter time.Duration
	// FirstWaits replace HedgeAfter after each of the first few tries.
	FirstWaits []time.Duration
	// FirstOverdueAt, if not nil, may put off the end of the first wait, each time that it is reached.
	FirstOverdueAt func() time.Time
	// NotBefore, if not nil, holds by node the waits that earlier refusals asked for.
	NotBefore []time.Time
	// WaitsInPlace asks a node again that has said to wait for the whole cluster. To ask the next would cost that a handshake.
	WaitsInPlace bool
	// hedges, if not nil, pays for each try that begins beside another.
	hedges *hedges
}

// waitAfterTry is how long the try with this index has before the next node is asked too.
func (r Route) waitAfterTry(index int) time.Duration {
	if index < len(r.FirstWaits) {
		return r.FirstWaits[index]
	}
	return r.HedgeAfter
}

// NoNode stands for no node at all.
const NoNode = -1

// Route goes through the nodes in turn from first, leaving out except unless it is the only one.
// Nodes that have lately failed, or said that they are slow, come last, so that only one call in a while pays for finding them still so.
func (c *Client) Route(first, except int) Route { return c.RouteThrough(nil, first, except) }

// RouteThrough is Route with some nodes put before the rest.
func (c *Client) RouteThrough(nodes []int, first, except int) Route {
	before := len(nodes)
	for i := range c.Nodes() {
		if node := (first + i) % c.Nodes(); !slices.Contains(nodes[:before], node) {
			nodes = append(nodes, node)
		}
	}
	var fit, shunned []int
	for _, node := range nodes {
		switch until := c.shunned[node].Load(); {
		case node == except && c.Nodes() > 1:
		case until == nil || fit == nil && time.Now().After(*until) && c.shunned[node].CompareAndSwap(until, c.shunEnd()):
			fit = append(fit, node)
		default:
			shunned = append(shunned, node)
		}
	}
	return Route{Nodes: append(fit, shunned...), HedgeAfter: c.hedgeAfter}
}

// IsShunned says whether a call has lately found the node silent or failing.
func (c *Client) IsShunned(node int) bool {
	until := c.shunned[node].Load()
	return until != nil && time.Now().Before(*until)
}

func (c *Client) shunEnd() *time.Time { return new(time.Now().Add(c.hedgeAfter)) }

// Shun puts a node last in every Route for a time.
func (c *Client) Shun(node int, lasts time.Duration) {
	c.shunned[node].Store(new(time.Now().Add(lasts)))
}

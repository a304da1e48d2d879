package client

import (
	"slices"
	"time"
)

// A Route says which nodes a call may ask, and in what order.
type Route struct {
	nodes    []int
	patience time.Duration
	// firstWaits replace the patience after each of the first few tries.
	firstWaits []time.Duration
	// notBefore, if not nil, holds by node the waits that earlier refusals asked for.
	notBefore []time.Time
	// outsiders are the nodes that would have to pass every upload on. They are asked only every outsiderEvery.
	outsiders []int
}

// outsiderEvery is longer than the holders of a shard take to answer when a failed node's sites all come to them at once.
// If those sites went on to every other node, their handshakes would make the others' sites late too, and then all would search.
const outsiderEvery = 2 * time.Second

// earliestTries gives, by node, the time before which a call that begins now does not ask it.
func (r Route) earliestTries(nodes int) []time.Time {
	earliest := make([]time.Time, nodes)
	copy(earliest, r.notBefore)
	at := time.Now()
	for _, node := range r.outsiders {
		at = at.Add(outsiderEvery)
		if at.After(earliest[node]) {
			earliest[node] = at
		}
	}
	return earliest
}

// waitAfterTry is how long the try with this index has before the next node is asked too.
func (r Route) waitAfterTry(index int) time.Duration {
	if index < len(r.firstWaits) {
		return r.firstWaits[index]
	}
	return r.patience
}

// NoNode stands for no node at all.
const NoNode = -1

// Route goes through the nodes in turn from first, leaving out except unless it is the only one.
// Nodes that have lately failed, or said that they are slow, come last, so that only one call in a while pays for finding them still so.
func (c *Client) Route(first, except int) Route { return c.route(nil, first, except) }

// route is Route with some nodes put before the rest.
func (c *Client) route(nodes []int, first, except int) Route {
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
	return Route{nodes: append(fit, shunned...), patience: c.patience}
}

func (c *Client) isShunned(node int, now time.Time) bool {
	until := c.shunned[node].Load()
	return until != nil && now.Before(*until)
}

func (c *Client) shunEnd() *time.Time { return new(time.Now().Add(c.patience)) }

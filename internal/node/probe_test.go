package node

import (
	"context"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/readpath"
	"github.com/lanternway/logitx/internal/node/relay"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/bitflip"
)

func (n *Node) probe() readpath.Probe { return readpath.Probe{Path: n.reads} }

func (n *Node) viewExchange(name string, f func(*exchange.Exchange)) {
	n.Machine.View(func(s *exchange.State) {
		e, _ := s.Exchange(name)
		f(e)
	})
}

// FlipKept flips a bit in all that the node keeps for the readers of the labels of one shard, at the first place that has a path.
// It returns every path that there is.
func (n *Node) FlipKept(path string) (paths []string) {
	n.probe().EachKept(func(kept any) {
		places := bitflip.Places(kept, "once", "scratch")
		if i := slices.IndexFunc(places, func(p bitflip.Place) bool { return p.Path == path }); i >= 0 {
			places[i].Flip()
		}
		paths = bitflip.Paths(places)
	})
	return paths
}

// PlantBugInCache has every pass over the cache panic.
func (n *Node) PlantBugInCache() { n.probe().BreakCache() }

// BlendEarlier reads a version by its number, and lets a test change its list once the blend has begun.
func (n *Node) BlendEarlier(c Caller, number uint64, meanwhile func(uploads []blend.Upload)) error {
	var past *exchange.Past
	var config *exchange.Config
	n.viewExchange(c.Of, func(e *exchange.Exchange) {
		past, _ = e.Past(0)
		config = &e.Config
	})
	return n.probe().BlendEarlier(config, past, number, meanwhile)
}

// Fetcher is how a blend reads the payloads of shard 0.
func (n *Node) Fetcher() blend.Fetch { return n.probe().Fetcher(0, wire.Shape{Classes: 1, Items: 1}) }

// BlendAheadOnce blends the long lists that nobody has asked for.
func (n *Node) BlendAheadOnce(ctx context.Context) { n.probe().BlendAhead(ctx) }

// Sweep makes the node lose its sums, sweeps all shards of an exchange, and says of how many that has left sums.
func (n *Node) Sweep(ctx context.Context, name string) (swept int, err error) {
	var id, shards uint32
	n.viewExchange(name, func(e *exchange.Exchange) { id, shards = e.ID, e.Shards })
	n.probe().LoseSums()
	return n.probe().Sweep(ctx, id, shards)
}

// IsWarm says whether the next read of a shard will find sums.
func (n *Node) IsWarm(name string, shard uint32) (warm bool) {
	n.viewExchange(name, func(e *exchange.Exchange) { warm = n.probe().HasSums(e, shard) })
	return warm
}

// HasLabels says whether the node keeps any labels of a shard.
func (n *Node) HasLabels(name string, shard uint32) (has bool) {
	n.viewExchange(name, func(e *exchange.Exchange) { has = n.probe().HasLabels(e, shard) })
	return has
}

// TakeTurn keeps the node's own readers of a shard's newest labels waiting until end is called. It returns nil if one is at work.
func (n *Node) TakeTurn(name string, shard uint32) (end func()) {
	n.viewExchange(name, func(e *exchange.Exchange) { end = n.probe().TakeTurn(e, shard) })
	return end
}

// ColdBlends counts those that read a whole list from the disk.
func (n *Node) ColdBlends() int { return n.probe().ColdBlends() }

// TakeStoreForCold does what a store that has outgrown the page cache would.
func (n *Node) TakeStoreForCold() { n.probe().TakeStoreForCold() }

// LoseSumsInAStorm leaves the node as it is when it returns in a storm.
func (n *Node) LoseSumsInAStorm() {
	n.probe().LoseSums()
	n.Payloads.NoteStorm()
}

// TakeLinkForLimited must not be called while the node reads.
func (n *Node) TakeLinkForLimited() { n.probe().SetHost(limitedHost{readHost{n}}) }

type limitedHost struct{ readHost }

func (limitedHost) LinkIsLimited() bool { return true }

// AnswerPeer answers a read as if a peer had passed it on.
func (n *Node) AnswerPeer(ctx context.Context, request *relay.Request) (version []byte, err error) {
	return request.Open(n.answerPassedRead(ctx, request.Encode(), nil))
}

package readpath

import (
	"context"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A Probe lets the tests of whole nodes see and disturb what a Path keeps. The product makes none.
type Probe struct{ Path *Path }

// EachKept passes visit a pointer to all that is kept for the readers of each shard's newest labels.
func (p Probe) EachKept(visit func(kept any)) {
	c := p.Path.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, s := range c.labels.byKey {
		if key.purpose == forLabels {
			visit(&struct {
				version *sharedVersion
				sums    *blend.Twins
			}{s.version.Load(), s.sums})
		}
	}
}

// BreakCache has every pass over the cache panic.
func (p Probe) BreakCache() {
	c := p.Path.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.labels.byKey[cacheKey{exchange: exchange.MaxShards}] = nil
}

// BlendEarlier reads a version of shard 0 by its number, and lets meanwhile change its list once the blend has begun.
func (p Probe) BlendEarlier(config *exchange.Config, past *exchange.Past, number uint64, meanwhile func([]blend.Upload)) error {
	r := new(reading)
	q := Query{Number: number, Labels: wire.ExactLabels}
	blender := p.Path.newReader(func(again bool) (func(), error) {
		if !again {
			meanwhile(r.uploads)
		}
		return func() {}, nil
	})
	_, err := blender.byNumber(p.Path.viewOf(config.ID), &sighting{query: q.withDefaults(), config: config, past: past, archive: p.Path.state.Archive()}, r)
	return err
}

// Fetcher is how a blend reads the payloads of a shard.
func (p Probe) Fetcher(shard uint32, shape wire.Shape) blend.Fetch {
	return p.Path.newReader(nil).fetcher(shard, shape)
}

// BlendAhead blends the long lists that nobody has asked for.
func (p Probe) BlendAhead(ctx context.Context) { p.Path.blendAheadOnce(ctx) }

// Sweep sweeps the first shards of an exchange, and says of how many it has left sums.
func (p Probe) Sweep(ctx context.Context, id, shards uint32) (swept int, err error) {
	var unread []shardBehind
	for shard := range shards {
		unread = append(unread, shardBehind{shardKey: shardKey{id, shard}})
	}
	err = p.Path.sweep(ctx, unread, 1)
	for range p.Path.sweeping.swept.Range {
		swept++
	}
	return swept, err
}

// HasSums says whether the next read of a shard will find sums. It is called under the terms of State.View.
func (p Probe) HasSums(e *exchange.Exchange, shard uint32) bool {
	return p.Path.cache.hasSums(shardKey{e.ID, shard}.forGivenLists()) || p.Path.cache.hasSums(newestKey(e, shard, forLabels))
}

// HasLabels says whether any labels of a shard are kept. It is called under the terms of State.View.
func (p Probe) HasLabels(e *exchange.Exchange, shard uint32) bool {
	return p.Path.cache.peek(shardKey{e.ID, shard}.forGivenLists()) != nil || p.Path.cache.peek(newestKey(e, shard, forLabels)) != nil
}

// TakeTurn stands for a read of a shard's newest labels that takes long. It returns nil if another has the turn.
// It is called under the terms of State.View.
func (p Probe) TakeTurn(e *exchange.Exchange, shard uint32) (end func()) {
	if s := p.Path.cache.find(newestKey(e, shard, forLabels)); s.tryTurn() {
		return s.endTurn
	}
	return nil
}

// ColdBlends counts those that read a whole list from the disk.
func (p Probe) ColdBlends() int { return len(p.Path.cold.blends) }

// TakeStoreForCold does what a store that has outgrown the page cache would.
func (p Probe) TakeStoreForCold() { p.Path.cold.review(true) }

// LoseSums leaves the path as a restart does.
func (p Probe) LoseSums() {
	c := p.Path.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sums.evictDownTo(0)
}

// SetHost must not be called while the node reads.
func (p Probe) SetHost(h Host) { p.Path.host = h }

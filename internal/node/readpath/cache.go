package readpath

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
)

// caches keep what has been worked out for the shards that were read most recently.
//
// They share a lock, because a shard's version and the sums that gave it must be taken and stored together.
// A shard is in the cache of sums only while it is in the cache of labels.
type caches struct {
	// mu is taken under the state's lock, so nothing slow may be done under it.
	mu     sync.Mutex
	labels labelCache
	sums   sumsCache
	// erasedBeforeS has, by exchange, the time of its latest erasure as dropSuperseded last saw it.
	erasedBeforeS []uint32
}

func newCaches(sumsBytes int64) *caches {
	return &caches{labels: labelCache{byKey: map[cacheKey]*cachedShard{}}, sums: sumsCache{mostBytes: sumsBytes}}
}

type cacheKey struct {
	// state names the very object in memory. A state that is reset, or restored from a snapshot, has new ones,
	// so a version number always means the same version here. It is zero for forGivenLists.
	state           weak.Pointer[exchange.Exchange]
	exchange, shard uint32
	purpose         purpose
}

// A purpose keeps apart the readers of one shard who would only get in each other's way.
type purpose uint8

const (
	// forLabels is for the readers of the newest version's labels, with or without its list.
	forLabels purpose = iota
	// forListAlone keeps the readers of a long list from depending on payloads, which may be slow to fetch, or lost.
	forListAlone
	// forGivenLists is for the lists that come whole from an export or from an earlier version.
	// On a cold store, the sums that serve all nodes are kept under it too.
	forGivenLists
	// forLateLists keeps those who are far behind from moving the sums that serve all nodes back and forth.
	forLateLists
)

func (k shardKey) forGivenLists() cacheKey {
	return cacheKey{exchange: k.exchange, shard: k.shard, purpose: forGivenLists}
}

// A cachedShard is what the caches have under one key.
type cachedShard struct {
	key cacheKey
	// version is nil before the first read. It is stored only under the caches' lock.
	version atomic.Pointer[sharedVersion]
	// turn is held while the next version is worked out. The readers who wait for it share the result.
	turn chan struct{}

	// The rest is guarded by the caches' lock.

	// sums is nil, or has exactly the uploads of version. Whoever has the turn takes it away, so eviction never has to wait.
	sums             *blend.Twins
	inLabels, inSums place
	// cleanFrom is a version from which on none has an upload that was erased while the shard was in the cache.
	cleanFrom uint64
}

// find returns the shard under key, which becomes the most recently used.
func (c *caches) find(key cacheKey) *cachedShard {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findLocked(key)
}

func (c *caches) findLocked(key cacheKey) *cachedShard {
	s := c.labels.find(key)
	c.sums.touch(s.inSums)
	return s
}

// peek returns the version under key, or nil, and does not count as a use.
func (c *caches) peek(key cacheKey) *sharedVersion {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.labels.byKey[key]; s != nil {
		return s.version.Load()
	}
	return nil
}

// take gives the holder of a shard's turn its version and its sums. Either may be nil.
// A read that fails does not give the sums back, since they are half changed.
func (c *caches) take(s *cachedShard) (*sharedVersion, *blend.Twins) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sums := s.sums
	s.sums = nil
	return s.version.Load(), sums
}

// A base is what the holder of a turn has taken from the cache, to make the next version from. Either part may be nil.
type base struct {
	version *sharedVersion
	sums    *blend.Twins
}

// takeIntact is the cache's take, without a version that has changed since it was made.
func (p *Path) takeIntact(s *cachedShard, since uint64) base {
	v, sums := p.cache.take(s)
	if v != nil && !v.intact(min(since, v.number)) {
		p.ReportBadMemory(s.key.shard)
		return base{}
	}
	return base{v, sums}
}

// store is for the holder of a shard's turn. It evicts what no longer fits.
func (c *caches) store(s *cachedShard, v *sharedVersion, sums *blend.Twins) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.storeLocked(s, v, sums)
}

func (c *caches) storeLocked(s *cachedShard, v *sharedVersion, sums *blend.Twins) {
	c.sums.remove(&s.inSums)
	s.sums = nil
	s.version.Store(v)
	if !s.inLabels.isTaken() {
		return // it was evicted while in use, and serves only those who have it already
	}
	c.labels.charge(s)
	c.sums.keep(s, sums)
	for c.labels.isOverfull() {
		c.sums.stopFollowing(c.labels.evictOldest())
	}
}

// dropSuperseded forgets the labels of versions that are no longer the newest, and the sums that are too far behind
// to be of use. On a busy cluster that is nearly all of them. It also forgets the sums from before an erasure or a deletion,
// since they have the values of each hospital that is a voice by itself. It is called under the terms of State.View.
func (c *caches) dropSuperseded(state *exchange.State) {
	c.mu.Lock()
	defer c.mu.Unlock()
	hasErased := c.noteErasures(state)
	for _, s := range c.labels.byKey {
		e := exchangeOf(state, s.key)
		if e == nil { // a state that has been reset may give its number to another
			s.cleanFrom = 0
		} else if hasErased[e.ID] {
			s.cleanFrom = e.NewestNumber(s.key.shard)
		}
		v := s.version.Load()
		if v == nil {
			continue
		}
		if e != nil && v.number >= s.cleanFrom {
			if s.key.purpose == forGivenLists {
				continue
			}
			// Nobody finds the shards of an exchange object that has been replaced, as it is when its settings change.
			if newest := e.NewestNumber(s.key.shard); e == s.key.state.Value() && (newest == v.number || s.isFollowed() && v.mayHelpWith(newest)) {
				continue
			}
		}
		c.sums.stopFollowing(s)
		if v.labels != nil {
			s.version.Store((&sharedVersion{number: v.number, receipts: v.receipts, madeAt: v.madeAt}).withChecksums())
			c.labels.charge(s)
		}
	}
}

// exchangeOf returns nil if the state no longer has the key's shard.
func exchangeOf(state *exchange.State, key cacheKey) *exchange.Exchange {
	if int(key.exchange) >= len(state.Exchanges) {
		return nil
	}
	if e := state.Exchanges[key.exchange]; !e.Deleted && key.shard < e.Shards {
		return e
	}
	return nil
}

// noteErasures says of each exchange whether a site of it has been erased since the last call. It needs the lock.
func (c *caches) noteErasures(state *exchange.State) (hasErased []bool) {
	before := c.erasedBeforeS
	c.erasedBeforeS = make([]uint32, len(state.Exchanges))
	hasErased = make([]bool, len(state.Exchanges))
	for id, e := range state.Exchanges {
		for _, site := range e.Sites {
			c.erasedBeforeS[id] = max(c.erasedBeforeS[id], site.ReleasedBeforeS)
		}
		hasErased[id] = c.erasedBeforeS[id] != 0 && (id >= len(before) || c.erasedBeforeS[id] != before[id])
	}
	return hasErased
}

// tidyCache gives back the memory that is of no more use, until ctx ends.
func (p *Path) tidyCache(ctx context.Context) {
	const roundsOfPastRows = 10
	for round := 1; pace.Sleep(ctx, time.Second); round++ {
		_ = p.panics.Run("the tidying of the cache", func() { // the cache keeps to its budget without this
			p.state.View(p.cache.dropSuperseded)
			if round%roundsOfPastRows == 0 {
				p.pastRows.forget()
			}
		})
	}
}

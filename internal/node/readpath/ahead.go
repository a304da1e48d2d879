package readpath

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// Blending from nothing takes a fifth of a second for a shard of 20,000 sites, or for one of 634 on a cold store. Readers
// tend to come for all the shards at once, and would then wait for seconds or minutes. So a node keeps the sums of such
// shards before anybody asks, for as long as the cache has room to spare.

const (
	// A shard that nobody reads is moved on once one receipt in behindShare has changed, or in twice as many if residents need the room.
	behindShare = 8
	// leastAgeBehind keeps a very short payload retention from having all shards moved on all the time.
	leastAgeBehind = 10 * time.Second
	// roomForUnread is the share of the memory for followed shards that may be in use when another is begun.
	// The rest is for the shards that readers choose, so that the two do not keep evicting each other.
	roomForUnread = 0.75
)

// blendAhead does the blending that no reader has asked for yet, until ctx ends.
func (p *Path) blendAhead(ctx context.Context) {
	for pace.Sleep(ctx, p.lists.AheadEvery) {
		_ = p.panics.Run("the blending ahead of readers", func() { p.blendAheadOnce(ctx) }) // readers blend for themselves
	}
}

func (p *Path) blendAheadOnce(ctx context.Context) {
	lists := p.sampleLists()
	p.reviewColdness(lists) // also before the first readers are let in
	p.chooseResidents(lists)
	if p.host.Ready() != nil {
		return
	}
	r := p.backgroundReader()
	if p.cold.on.Load() {
		r.sweepIfDue(ctx)
	}
	r.followAhead(ctx)
}

// backgroundReader blends ahead of the readers. It counts as one of them, because they may be waiting for its shard.
func (p *Path) backgroundReader() *reader {
	r := p.newReader(p.host.PatientPermit(sched.Caller{Role: "ahead"}))
	r.ahead = true
	return r
}

// sweepIfDue adds up this node's usual shards that have no sums. Those of a node that is away, and those for which
// others must be evicted, wait until readers ask for them.
func (r *reader) sweepIfDue(ctx context.Context) {
	var shards []shardKey
	if last, demanded := r.cold.takeDemand(); demanded {
		shards = r.shardsWithoutSums(last)
		if !r.cache.hasRoomForSums() {
			r.cache.evictSumsDownTo(r.lists.FollowedBytes / 4)
		}
	} else if r.cache.hasRoomForSums() {
		for _, key := range r.shardsBehind() {
			if key.divided && !r.cache.hasSums(key.forGivenLists()) {
				shards = append(shards, key.shardKey)
			}
		}
	}
	if len(shards) == 0 {
		return
	}
	began, spare := time.Now(), r.cache.spareSumsBytes()
	err := r.sweep(ctx, shards, spare-min(spare/4, payload.SweepBytes))
	r.cold.takeDemand() // what readers have lacked meanwhile is no reason for another
	if took := time.Since(began); took > time.Second {
		r.log.Info("this node has added up shards in its disk's order", "shards", len(shards), "took", took, "error", err)
	}
}

// shardsWithoutSums lists those of an exchange that this node would have to blend from nothing. Students go through
// the shards in turn, so it begins after the one that was read last.
func (p *Path) shardsWithoutSums(last shardKey) (shards []shardKey) {
	var crowded []bool
	_ = p.viewOf(last.exchange)(func(e *exchange.Exchange) error { // if it fails, so does the sweep
		crowded = make([]bool, e.Shards)
		for step := range e.Shards {
			key := shardKey{e.ID, (last.shard + 1 + step) % e.Shards}
			most := e.MostReceipts(key.shard, true)
			crowded[key.shard] = most >= p.lists.Followed
			if most >= fewestSwept && !p.cache.hasSums(key.forGivenLists()) && !p.cache.hasSums(newestKey(e, key.shard, forLabels)) {
				shards = append(shards, key)
			}
		}
		return nil
	})
	return slices.DeleteFunc(shards, func(key shardKey) bool {
		return p.copies.Owner(key.shard) != nil || !crowded[key.shard] && !p.copies.IsBlender(key.shard)
	})
}

// followAhead moves on the shards that are behind, one at a time.
func (r *reader) followAhead(ctx context.Context) {
	for _, s := range r.shardsBehind() {
		mayMove := r.cache.hasSums(s.forGivenLists())
		if !s.divided {
			mayMove = r.copies.Owner(s.shard) == nil && r.cache.mayFollow(s.newest)
		}
		if ctx.Err() == nil && mayMove {
			if err := r.lease.runHeld(func() error { return r.catchUp(s) }); err != nil {
				r.log.Debug("a shard was not blended ahead of its readers", "shard", s.shard, "error", err)
			}
		}
	}
}

type shardBehind struct {
	shardKey
	newest cacheKey
	// divided says that its sums are kept for all nodes, under forGivenLists.
	divided bool
}

// shardsBehind lists the shards with long lists whose next read would have much to blend.
// A shard that has lost its sums is left alone until it has changed much.
func (p *Path) shardsBehind() (behind []shardBehind) {
	share := behindShare
	if p.store.ResidentsAreTight() {
		share *= 2
	}
	p.state.View(func(state *exchange.State) {
		for _, e := range state.Existing() {
			if len(e.Sites) < p.lists.Followed && !p.divides(len(e.Sites)) {
				continue
			}
			newest := newestKey(e, 0, forLabels)
			for newest.shard = range e.Shards {
				most := e.MostReceipts(newest.shard, true)
				s := shardBehind{shardKey{e.ID, newest.shard}, newest, p.divides(most)}
				kept, fewest := newest, p.lists.Followed
				if s.divided {
					kept, fewest = s.forGivenLists(), fewestSwept
				}
				if most < fewest || !p.cache.mayFollow(kept) {
					continue
				}
				v, number := p.cache.peek(kept), e.NewestNumber(s.shard)
				changedMuch := v == nil || number > v.number+uint64(max(v.receipts, fewest)/share)
				// A payload can be taken out of the sums only while it is retained.
				if changedMuch || s.divided && number > v.number && v.age() > max(time.Duration(e.PayloadRetention)/2, leastAgeBehind) && p.cache.hasSums(kept) {
					behind = append(behind, s)
				}
			}
		}
	})
	return slices.DeleteFunc(behind, func(s shardBehind) bool {
		return s.divided && (!p.keepsSumsAhead(s.shard) || p.copies.Owner(s.shard) != nil)
	})
}

var errShortList = errors.New("most of the shard's uploads have expired")

// catchUp moves a shard to its newest version, unless a reader is doing so.
func (r *reader) catchUp(shard shardBehind) error {
	key := shard.newest
	s := r.cache.find(key)
	if !s.tryTurn() {
		return nil
	}
	defer s.endTurn()
	var newest uint64
	view := func(f func(*exchange.Exchange) error) error {
		return r.viewOf(key.exchange)(func(e *exchange.Exchange) error {
			if e == key.state.Value() { // f refuses any other
				newest = e.NewestNumber(key.shard)
				// Counting for all shards at once would hold up the ledger.
				if live := e.MostReceipts(key.shard, false); live < r.lists.Followed && !r.divides(live) {
					return errShortList
				}
			}
			return f(e)
		})
	}
	var borrowed loan
	defer borrowed.giveBack()
	q := Query{Shard: key.shard, Labels: wire.ExactLabels}
	_, err := r.move(view, q.withDefaults(), s, borrowed.reading())
	if err != nil && !shard.divided { // so that it is tried again only once it has changed much
		r.cache.store(s, (&sharedVersion{number: newest}).withChecksums(), nil)
	} else if errors.Is(err, errShortList) {
		r.cache.takeSums(shard.forGivenLists())
	}
	return err
}

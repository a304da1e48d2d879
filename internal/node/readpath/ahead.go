package readpath

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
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
	// reviewWhileStarting is less than an election takes.
	reviewWhileStarting = 100 * time.Millisecond
)

// blendAhead does the blending that no reader has asked for yet, until ctx ends.
func (p *Path) blendAhead(ctx context.Context) {
	defer p.sweeping.done.Wait()
	// After a restart all readers come at once, so the node must know by then whether its store is cold.
	for p.host.Ready() != nil && pace.Sleep(ctx, reviewWhileStarting) {
		_ = p.panics.Run("the blending ahead of readers", func() { p.review() })
	}
	for pace.Sleep(ctx, p.aheadPause()) {
		_ = p.panics.Run("the blending ahead of readers", func() { p.blendAheadOnce(ctx) }) // readers blend for themselves
	}
}

// aheadPause is shorter while a storm's payloads could fill the residents' memory within a round.
func (p *Path) aheadPause() time.Duration {
	if p.SparesDisk() && p.store.ResidentRoom() < tightRoom {
		return p.lists.AheadEvery / 4
	}
	return p.lists.AheadEvery
}

func (p *Path) blendAheadOnce(ctx context.Context) {
	lists := p.review()
	if p.host.Ready() != nil {
		return
	}
	r := p.backgroundReader()
	r.followAhead(ctx, lists)
	r.refillResidents(ctx, lists)
}

// review tells the cache and the store what the lists need of them.
func (p *Path) review() longLists {
	lists := p.sampleLists()
	p.reviewColdness(lists)
	p.chooseResidents(lists)
	p.keepSorted(lists)
	return lists
}

// backgroundReader blends ahead of the readers. It counts as one of them, because they may be waiting for its shard.
func (p *Path) backgroundReader() *reader {
	return p.newReader(p.host.PatientPermit(sched.Caller{Role: "ahead"}))
}

// followAhead moves on the shards that are behind, one at a time. Those that must be read from the disk come last.
// In a storm they have only a short time in each round, so the uploads keep the disk and the other shards keep up.
func (r *reader) followAhead(ctx context.Context, lists longLists) {
	var unread []shardBehind
	for _, s := range r.shardsBehind() {
		if s.divided && !r.cache.hasSums(s.forGivenLists()) {
			unread = append(unread, s)
		} else if s.divided || r.copies.Owner(s.shard) == nil && r.cache.mayFollow(s.newest) {
			r.moveAhead(ctx, s)
		}
	}
	if r.sweepIfDue(ctx, unread, lists) {
		return
	}
	began := time.Now()
	for _, s := range unread {
		if r.cache.mayFollow(s.forGivenLists()) {
			r.moveAhead(ctx, s)
		}
		if time.Since(began) > r.timeForUnread() {
			return
		}
	}
}

func (p *Path) timeForUnread() time.Duration {
	switch {
	case !p.store.IsInStorm():
		return 10 * p.lists.AheadEvery
	case p.host.ReceiptsLate():
		return p.aheadPause() / 16
	}
	return p.aheadPause() / 2
}

func (r *reader) moveAhead(ctx context.Context, s shardBehind) {
	if ctx.Err() != nil {
		return
	}
	if err := r.lease.runHeld(func() error { return r.catchUp(s) }); err != nil {
		r.log.Debug("a shard was not blended ahead of its readers", "shard", s.shard, "error", err)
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
	if p.cold.on.Load() && p.store.ResidentRoom() < tightRoom {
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
					kept, fewest = s.forGivenLists(), fewestLong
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

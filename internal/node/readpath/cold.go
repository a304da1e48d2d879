package readpath

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/memory"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
)

// Payloads lie in the order of their arrival, so a shard that is not in the page cache costs an operation of the disk for
// each of its sites. A store is "cold" if it has outgrown the page cache, or if readers have lately paid for many such seeks,
// as they do after a reboot. The node then avoids blending a long list from nothing:
//
//   - The nodes divide the shards, and each keeps the sums of its own. A replaced payload is then read once in the cluster,
//     and not once at each node.
//   - Sums may take much more memory, and the first are made by a sweep, in the disk's order.
//   - The payloads of its own shards stay in memory (resident.go).
//   - The payloads that a blend still needs are preloaded side by side, and uploads give way to that.

const (
	// seeksForASweep take a standard disk a second, and a sweep of a full store takes a hundred.
	seeksForASweep = 3000
	// seeksLast is how long seeks count after the last of them.
	seeksLast = 10 * time.Second
	// coldLasts is how long a store counts as cold after the last sign of it.
	coldLasts = 10 * time.Minute
	// fewestSwept is the length of list from which sums take less memory than the payloads would.
	fewestSwept = 64
	// coldBlendsAtOnce from nothing keep a disk busy. More would only make each of them, and a sweep, take longer.
	coldBlendsAtOnce = 4
)

type shardKey struct{ exchange, shard uint32 }

// coldness knows whether the store is cold, and whether readers lack sums that a sweep could make.
type coldness struct {
	on, sweeping atomic.Bool
	// blends has a token for each blend from nothing of a long list.
	blends chan struct{}

	mu    sync.Mutex
	until time.Time
	// seeks counts the payloads that have needed the disk, and misses those of this node's shards that had no sums.
	seeks, misses recentCount
	missed        shardKey
}

// A recentCount falls to 0 once nothing has been added for seeksLast.
type recentCount struct {
	count int
	at    time.Time
}

func (c *recentCount) add(count int) {
	c.count = max(c.count+count, 0)
	if count > 0 {
		c.at = time.Now()
	}
}

// takeIfMany says whether it has reached seeksForASweep, and then begins again.
func (c *recentCount) takeIfMany() bool {
	many, old := c.count >= seeksForASweep, time.Since(c.at) > seeksLast
	if many || old {
		c.count = 0
	}
	return many && !old
}

// noteReads lets quick reads cancel slow ones. Busy processors make some reads slow too, and those must never add up to a cold store.
func (c *coldness) noteReads(reads, seeks int) {
	const quickPerSeek = 4
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seeks.add(seeks - (reads-seeks+quickPerSeek-1)/quickPerSeek)
}

func (c *coldness) noteMiss(key shardKey, payloads int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.misses.add(payloads)
	c.missed = key
}

// review is called once in a while.
func (c *coldness) review(outgrown bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seeks.takeIfMany() || outgrown {
		c.until = time.Now().Add(coldLasts)
	}
	c.on.Store(time.Now().Before(c.until))
}

// takeDemand says whether readers have lacked many sums since it last said so, and which they lacked last.
func (c *coldness) takeDemand() (last shardKey, many bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.missed, c.misses.takeIfMany()
}

// sweepIsAwaited says whether so many readers lack sums that a sweep under way will serve most of them sooner than their own reads.
func (c *coldness) sweepIsAwaited() bool { return c.sweeping.Load() && len(c.blends) == cap(c.blends) }

// divides says whether only one node is to keep the sums of a list of this length. A read finds that in its task.
func (p *Path) divides(receipts int) bool { return p.cold.on.Load() && p.mayDivide(receipts) }

// mayDivide is false for a list that is too long to be sent to a peer for each read.
func (p *Path) mayDivide(receipts int) bool {
	return receipts >= fewestSwept && receipts < p.lists.Followed
}

// isLate says whether it would take more reads to move a shard's sums back to a list, and on again, than to blend it from nothing.
func (p *Path) isLate(t task) bool {
	const readsPerChange = 4
	key := t.shardKey().forGivenLists()
	if !t.divided || !p.cache.hasSums(key) {
		return false
	}
	kept := p.cache.peek(key)
	return kept != nil && kept.number > t.Number+uint64(len(t.Uploads)/readsPerChange)
}

// longLists is an estimate of the cluster's lists that have at least fewestSwept receipts.
type longLists struct {
	// divided names the exchanges that have lists which may be divided. The next three are of those lists.
	divided           []uint32
	mostDividedShards uint32
	// dividedBytes is the size of their live payloads, unpacked.
	dividedPayloads, dividedBytes int64
}

func (p *Path) sampleLists() (lists longLists) {
	const samples = 16
	p.state.View(func(state *exchange.State) {
		for _, e := range state.Existing() {
			var payloads int64
			step := (e.Shards + samples - 1) / samples
			for shard := uint32(0); shard < e.Shards && len(e.Sites) >= fewestSwept; shard += step {
				if live := e.MostReceipts(shard, false); p.mayDivide(live) {
					payloads += int64(min(step, e.Shards-shard)) * int64(live)
				}
			}
			if payloads > 0 {
				lists.divided = append(lists.divided, e.ID)
				lists.mostDividedShards = max(lists.mostDividedShards, e.Shards)
				lists.dividedPayloads += payloads
				lists.dividedBytes += payloads * int64(e.Shape().ContentBytes())
			}
		}
	})
	return lists
}

// reviewColdness also gives the cache the memory that goes with it.
func (p *Path) reviewColdness(lists longLists) {
	was := p.cold.on.Load()
	p.cold.review(float64(lists.dividedBytes)*p.copies.OwnShare() > float64(p.lists.PageCacheBytes))
	switch is := p.cold.on.Load(); {
	case is && !was:
		// The mappings count in full, since readers may lock whatever a sweep brings into the page cache.
		bytes := max(p.lists.FollowedBytes, coldSumsBytes(p.lists.MemoryBytes, memory.Needed(), payload.UsualMappedBytes()))
		p.log.Info("the payloads are not all in memory, so this node keeps the sums of its share of the shards", "most_bytes", bytes)
		p.cache.resizeSums(bytes)
	case was && !is:
		p.cache.resizeSums(p.lists.FollowedBytes)
	}
}

// coldSumsBytes is how much of a machine's memory the sums of a cold store may take.
// An eighth is left for the system, and for what the process gains meanwhile.
func coldSumsBytes(total, process, mappings int64) int64 {
	return max(min(2*total/5, 8<<30, total-total/8-process-mappings), 0)
}

// awaitSumsOrDisk is for a long list of a cold store, for which the reader has no sums. It gives those of a sweep
// if there are any. Otherwise it waits until the list may be blended from nothing, after which leaveDisk must be called.
func (r *reader) awaitSumsOrDisk(t task) (*blend.Twins, error) {
	key := t.shardKey()
	takeSums := func() *blend.Twins {
		if r.isLate(t) {
			return nil
		}
		return r.cache.takeSums(key.forGivenLists())
	}
	if sums := takeSums(); sums != nil {
		return sums, nil
	}
	if r.copies.IsBlender(t.Shard) && !r.isLate(t) {
		r.cold.noteMiss(key, len(t.Uploads))
	}
	defer r.store.ExpectPreloads(len(t.Uploads) * t.Shape().ContentBytes())()
	if err := r.lease.without(r.awaitDisk); err != nil {
		r.leaveDisk()
		return nil, err
	}
	return takeSums(), nil
}

// awaitDisk takes one of the tokens in coldness.blends.
func (r *reader) awaitDisk() error {
	ctx, cancel := r.waitContext()
	defer cancel()
	select {
	case r.cold.blends <- struct{}{}:
		r.fromNothing = true
		return nil
	case <-ctx.Done():
		return fmt.Errorf("waiting while it reads the payloads of many shards from its disk: %w", ctx.Err())
	}
}

// leaveDisk gives that token back, if the reader has one.
func (r *reader) leaveDisk() {
	if r.fromNothing {
		r.fromNothing = false
		<-r.cold.blends
	}
}

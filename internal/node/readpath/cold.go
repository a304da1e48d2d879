package readpath

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/memory"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
)

// A shard that is not in the page cache costs dozens of operations of the disk, and one for each site until it has been sorted.
// A store is "cold" if it has outgrown the page cache, or if readers have lately paid for many such seeks,
// as they do after a reboot. The node then avoids blending a long list from nothing:
//
//   - The nodes divide the shards, and each keeps the sums of its own. A replaced payload is then read once in the cluster,
//     and not once at each node.
//   - Where the disk has not been sorted, they make the first sums in one sweep (sweep.go).
//   - Sums may take much more memory.
//   - The payloads of its own shards stay in memory (resident.go).
//   - The payloads that a blend still needs are preloaded side by side, and uploads give way to that.

const (
	// manySeeks take a standard disk a second.
	manySeeks = 3000
	// seeksLast is how long seeks count after the last of them.
	seeksLast = 10 * time.Second
	// coldLasts is how long a store counts as cold after the last sign of it.
	coldLasts = 10 * time.Minute
	// fewestLong is the length of list from which sums take less memory than the payloads would.
	fewestLong = 64
	// coldBlendsAtOnce from nothing keep a disk busy. More would only make each of them take longer.
	coldBlendsAtOnce = 4
)

type shardKey struct{ exchange, shard uint32 }

// coldness knows whether the store is cold.
type coldness struct {
	on atomic.Bool
	// blends has a token for each blend from nothing of a long list.
	blends chan struct{}

	mu    sync.Mutex
	until time.Time
	// seeks counts the payloads that have needed the disk.
	seeks recentCount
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

// takeIfMany says whether it has reached manySeeks, and then begins again.
func (c *recentCount) takeIfMany() bool {
	many, old := c.count >= manySeeks, time.Since(c.at) > seeksLast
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

// review is called once in a while.
func (c *coldness) review(outgrown bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seeks.takeIfMany() || outgrown {
		c.until = time.Now().Add(coldLasts)
	}
	c.on.Store(time.Now().Before(c.until))
}

// divides says whether only one node is to keep the sums of a list of this length. A read finds that in its task.
func (p *Path) divides(receipts int) bool { return p.cold.on.Load() && p.mayDivide(receipts) }

// mayDivide is false for a list that is too long to be compared with the sums for each read.
func (p *Path) mayDivide(receipts int) bool {
	return receipts >= fewestLong && receipts < p.lists.Followed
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

// longLists is an estimate of the cluster's lists that have at least fewestLong receipts.
type longLists struct {
	// shards counts all those of the exchanges that have any.
	shards int64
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
			hasLong := false
			step := (e.Shards + samples - 1) / samples
			for shard := uint32(0); shard < e.Shards && len(e.Sites) >= fewestLong; shard += step {
				live := e.MostReceipts(shard, false)
				hasLong = hasLong || live >= fewestLong
				if p.mayDivide(live) {
					payloads += int64(min(step, e.Shards-shard)) * int64(live)
				}
			}
			if hasLong {
				lists.shards += int64(e.Shards)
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
		// The residents make way for the sums, and the mappings for the residents. A store with no divided lists keeps its mappings.
		bytes := max(p.lists.warmSumsBytes(p.copies.OwnShare()), coldSumsBytes(p.lists.MemoryBytes, memory.Needed(), payload.UsualMappedBytes(p.lists.MemoryBytes)))
		p.log.Info("the payloads are not all in memory, so this node keeps the sums of its share of the shards", "most_bytes", bytes)
		p.cache.resizeSums(bytes)
	case !is:
		p.cache.resizeSums(p.lists.warmSumsBytes(p.copies.OwnShare()))
	}
}

// coldSumsBytes is how much of a machine's memory the sums of a cold store may take.
// An eighth is left for the system, and for what the process gains meanwhile.
func coldSumsBytes(total, process, mappings int64) int64 {
	return max(min(2*total/5, 8<<30, total-total/8-process-mappings), 0)
}

// occupy takes the place of a blend from nothing until ctx ends.
func (c *coldness) occupy(ctx context.Context) {
	select {
	case c.blends <- struct{}{}:
		<-ctx.Done()
		<-c.blends
	case <-ctx.Done():
	}
}

// awaitDisk is for a long list of a cold store, for which the reader has no sums. It waits until the list may be
// blended from nothing, after which leave must be called.
func (r *reader) awaitDisk(t task) (leave func(), _ error) {
	defer r.store.ExpectPreloads(len(t.Uploads) * t.Shape.ContentBytes())()
	r.lease.yield()
	ctx, cancel := r.waitContext()
	defer cancel()
	select {
	case r.cold.blends <- struct{}{}:
		return func() { <-r.cold.blends }, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("waiting while it reads the payloads of many shards from its disk: %w", ctx.Err())
	}
}

// keepSorted has long lists sorted even while they fit the page cache, which a reboot empties.
func (p *Path) keepSorted(lists longLists) {
	p.store.KeepSorted(payload.Sorting{
		Groups:       int64(math.Ceil(float64(lists.shards) * p.copies.OwnShare())),
		MostRunBytes: min(p.lists.MemoryBytes/32, 512<<20), ReceiptsLate: p.host.ReceiptsLate,
		Paused: p.sweeping.on.Load(),
	})
}

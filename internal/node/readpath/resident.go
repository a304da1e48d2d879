package readpath

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// A cold store keeps in memory, beside their sums, the payloads of the shards that its node blends. If there is room, it adds
// those that the node would take over from one that failed. The failure then costs no read of the disk.

const (
	// A node that has stood in for another keeps a shard until nobody has asked for it for standInLasts.
	standInLasts = 30 * time.Second
	// A node begins to stand by only if that leaves some memory, which the shards' sums will take.
	slackToStandBy = 1.1
	// refilledPerRound goes through 4,000 shards in a quarter of a minute.
	refilledPerRound = 256
	// These are shares of the residents' memory. With less than tightRoom free, replaced payloads should leave their sums sooner.
	leastRoomToRefill, tightRoom = 1.0 / 128, 1.0 / 10
)

// A reason says why a shard is resident.
type reason uint8

const (
	notKept reason = iota
	usually
	standingIn
)

type residency struct {
	// standsBy says that this node also keeps the shards for which it is second.
	standsBy atomic.Bool
	// The rest belongs to the blending ahead. reasons is the last choice, by shard.
	reasons []reason
	// refilled is the shard that refillResidents has looked at last.
	refilled uint32
}

// chooseResidents goes by a shard's number alone, as the choice of its blender does.
func (p *Path) chooseResidents(lists longLists) {
	var shards uint32
	if p.cold.on.Load() {
		shards = lists.mostDividedShards
	}
	ranks, firstOrSecond := make([]int, shards), 0
	for shard := range shards {
		ranks[shard] = p.copies.UsualRank(shard)
		if ranks[shard] == 0 || ranks[shard] == 1 {
			firstOrSecond++
		}
	}
	standsBy := shards > 0 && p.hasRoomToStandBy(float64(lists.dividedPayloads)*float64(firstOrSecond)/float64(shards))
	p.residency.standsBy.Store(standsBy)
	before := append(p.residency.reasons, make([]reason, max(int(shards)-len(p.residency.reasons), 0))...)
	reasons, kept := make([]reason, shards), make([]bool, shards)
	for shard := range shards {
		switch rank := ranks[shard]; {
		case rank == 0, rank == 1 && standsBy:
			reasons[shard] = usually
		case rank > 0 && p.copies.IsBlender(shard), before[shard] == standingIn && p.isAskedFor(lists.divided, shard):
			reasons[shard] = standingIn
		case before[shard] != notKept: // its sums would only take the memory of other shards' payloads
			for _, id := range lists.divided {
				p.cache.takeSums(shardKey{id, shard}.forGivenLists())
			}
		}
		kept[shard] = reasons[shard] != notKept
	}
	p.residency.reasons = reasons
	p.store.KeepResident(lists.divided, kept)
}

func (p *Path) hasRoomToStandBy(payloads float64) bool {
	bytes := payloads * float64(p.store.MeanBytes())
	if !p.residency.standsBy.Load() {
		bytes *= slackToStandBy
	}
	return bytes < float64(p.store.ResidentLimit())
}

// isAskedFor says whether this node has lately blended a shard of that number in any of the exchanges.
func (p *Path) isAskedFor(exchanges []uint32, shard uint32) bool {
	for _, id := range exchanges {
		if v := p.cache.peek(shardKey{id, shard}.forGivenLists()); v != nil && v.age() < standInLasts {
			return true
		}
	}
	return false
}

// keepsSumsAhead says whether this node keeps the sums of a divided shard before anybody asks.
func (p *Path) keepsSumsAhead(shard uint32) bool {
	rank := p.copies.UsualRank(shard)
	return rank == 0 || rank == 1 && p.residency.standsBy.Load()
}

// refillResidents uses a quiet time to read again the payloads that had to make way, as they do while a node stands in for another.
func (r *reader) refillResidents(ctx context.Context, lists longLists) {
	reasons, began := r.residency.reasons, time.Now()
	for range min(refilledPerRound, len(reasons)) {
		if ctx.Err() != nil || r.store.IsInStorm() || r.store.ResidentRoom() < leastRoomToRefill || time.Since(began) > r.lists.AheadEvery {
			return
		}
		shard := (r.residency.refilled + 1) % uint32(len(reasons))
		r.residency.refilled = shard
		for _, id := range lists.divided {
			if key := (shardKey{id, shard}); reasons[shard] != notKept && r.cache.hasSums(key.forGivenLists()) {
				_ = r.lease.run(func() error { return r.refill(key) }) // a later round tries again
			}
		}
	}
}

func (r *reader) refill(key shardKey) error {
	memory := readings.Get().(*reading)
	defer readings.Put(memory)
	var shape wire.Shape
	err := r.viewOf(key.exchange)(func(e *exchange.Exchange) error {
		shape = e.Shape()
		return asError(e.Newest(key.shard, &memory.version))
	})
	if err != nil || shape.ContentBytes() > payload.MostResidentBytes {
		return err
	}
	absent := slices.DeleteFunc(slices.Clone(memory.version.Digests), r.store.IsResident)
	return r.fetcher(key.shard, shape)(absent, func(int, ...wire.Content) {})
}

// isMostlyResident judges a list by a sample.
func (p *Path) isMostlyResident(uploads []blend.Upload) bool {
	const samples = 16
	resident := 0
	for i := range samples {
		if p.store.IsResident(uploads[i*len(uploads)/samples].Digest) {
			resident++
		}
	}
	return 2*resident > samples
}

// SparesDisk says whether a storm needs all of this node's disk, while the shards' blenders have their payloads in memory.
func (p *Path) SparesDisk() bool { return p.cold.on.Load() && p.store.IsInStorm() }

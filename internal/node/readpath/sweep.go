package readpath

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// A disk that has not been sorted costs a seek for each site of each shard, and sorting it first would move every payload
// three times. So a node that lacks the sums of many shards there makes them in one *sweep*: it begins all their blends,
// and reads their payloads in the disk's order, with the fetcher that any blend uses.
//
// A sweep holds no shard's turn, and only leaves its sums for the shard's next blend. A reader who comes earlier seeks its own payloads.

const (
	// leastScatteredToSweep is a share of the store. With less, a shard at a time is as quick, and serves the first readers sooner.
	leastScatteredToSweep = 1.0 / 4
	// With under one shard in sparsestSweep, the wanted payloads lie too far apart to be read together.
	sparsestSweep = 8
	// sweepers keep the disk busy while one of them adds up what it has read.
	sweepers = 3
	// A blend that waits for its payloads takes up to bytesPerSumsByte times the memory of its sums.
	bytesPerSumsByte = 2
	// sweptLast is far longer than the blending ahead takes to bring all the sums into the cache.
	sweptLast = 30 * time.Second
	// sweepAgainAfter leaves the disk to the sorting after a sweep that has failed.
	sweepAgainAfter = 10 * time.Minute

	sweepJob = "a sweep of the payloads"
)

type sweeping struct {
	on   atomic.Bool
	done sync.WaitGroup
	// These are guarded by on.
	endedAt time.Time
	failed  bool
	// swept has, by shardKey, the sums that no blend has taken yet.
	swept sync.Map
}

// orSwept gives the sums, or if those are nil any that a sweep has left for the task's shard.
func (s *sweeping) orSwept(t task, sums *blend.Twins) *blend.Twins {
	if sums != nil || !t.divided {
		return sums
	}
	swept, _ := s.swept.LoadAndDelete(t.shardKey())
	sums, _ = swept.(*blend.Twins)
	return sums
}

// sweepIfDue says whether a sweep is under way, after it has begun one for some of the unread shards if that is worth it.
func (p *Path) sweepIfDue(ctx context.Context, unread []shardBehind, lists longLists) bool {
	s := &p.sweeping
	if s.on.Load() {
		return true
	}
	if time.Since(s.endedAt) > sweptLast {
		s.swept.Clear()
	}
	if len(unread) == 0 || time.Since(s.endedAt) < sweptLast || s.failed && time.Since(s.endedAt) < sweepAgainAfter {
		return false
	}
	id := unread[0].exchange
	unread = slices.DeleteFunc(slices.Clone(unread), func(s shardBehind) bool { return s.exchange != id })
	leastShards := int(float64(lists.shards)*p.copies.OwnShare()) / sparsestSweep
	few := len(unread) < leastShards || len(unread)*fewestLong < manySeeks
	if few || p.store.IsInStorm() || p.store.ScatteredShare() < leastScatteredToSweep {
		return false
	}
	// If there is no room for all, its own shards come before those for which it stands by.
	slices.SortStableFunc(unread, func(a, b shardBehind) int {
		return cmp.Compare(p.copies.UsualRank(a.shard), p.copies.UsualRank(b.shard))
	})
	s.on.Store(true)
	p.keepSorted(lists)
	s.done.Go(func() {
		defer s.on.Store(false)
		err := p.panics.Try(sweepJob, func() error { return p.sweep(ctx, unread, leastShards) })
		s.endedAt, s.failed = time.Now(), err != nil
		if err != nil {
			p.log.Debug("a sweep of the payloads was given up", "error", err) // readers blend for themselves
		}
	})
	return true
}

var errNotWorthSweeping = errors.New("there is memory for too few shards, or their payloads are large")

func (p *Path) sweep(ctx context.Context, shards []shardBehind, leastShards int) (err error) {
	var blends []*waitingBlend
	defer func() {
		failure := cmp.Or(err, errors.New("the sweep has ended in a panic"))
		for _, b := range blends {
			b.finish(failure)
		}
	}()
	room := p.cache.roomForSums()
	for i := 0; i < len(shards) && room > 0 && ctx.Err() == nil; i++ {
		if b := p.beginBlend(shards[i].shardKey); b != nil {
			blends = append(blends, b)
			room -= bytesPerSumsByte * b.sumsBytes
		}
	}
	if len(blends) < max(leastShards, 1) {
		return errNotWorthSweeping
	}
	if err := p.giveInDiskOrder(ctx, blends); err != nil {
		return err
	}
	for ; len(blends) > 0; blends = blends[1:] {
		blends[0].finish(ctx.Err())
		blends[0] = nil
	}
	return nil
}

// giveInDiskOrder passes over the payloads that it cannot get. If it fails, a blend may have been given wrong contents.
func (p *Path) giveInDiskOrder(ctx context.Context, blends []*waitingBlend) error {
	type want struct{ blend, index int32 }
	var wants []want
	for at, b := range blends {
		for i := range b.digests {
			wants = append(wants, want{int32(at), int32(i)})
		}
	}
	digestOf := func(i int) *wire.Digest { return &blends[wants[i].blend].digests[wants[i].index] }
	order, shape := p.store.InDiskOrder(len(wants), digestOf), blends[0].shape
	workers, working := errgroup.WithContext(ctx)
	workers.SetLimit(sweepers)
	for range min(sweepers, coldBlendsAtOnce-1) { // readers who seek would otherwise take half of the disk
		go p.cold.occupy(working)
	}
	defer func() { _ = workers.Wait() }() // after a panic too
	_, together := batchSizes(shape)
	for window := range slices.Chunk(order, together) {
		if working.Err() != nil {
			break
		}
		workers.Go(func() error {
			digests := make([]wire.Digest, len(window))
			for at, i := range window {
				digests[at] = *digestOf(int(i))
			}
			r, shard := p.backgroundReader(), blends[wants[window[0]].blend].key.shard
			give := func(first int, contents ...wire.Content) {
				for at := range contents {
					w := wants[window[first+at]]
					blends[w.blend].give(int(w.index), contents[at:at+1])
				}
			}
			return p.panics.Try(sweepJob, func() error {
				err := r.lease.run(func() error { return r.fetcher(shard, shape)(digests, give) })
				if errors.Is(err, blend.ErrChanged) {
					p.ReportBadMemory(shard)
					return err
				}
				return p.host.Ready()
			})
		})
	}
	return cmp.Or(workers.Wait(), ctx.Err())
}

// A waitingBlend is a blend from nothing, on a goroutine of its own, that waits in its first fetch.
type waitingBlend struct {
	key       shardKey
	shape     wire.Shape
	sumsBytes int64
	digests   []wire.Digest
	// resume takes the sweep's outcome, and ended is closed when the goroutine has.
	resume chan error
	ended  chan struct{}

	mu    sync.Mutex
	use   func(first int, contents ...wire.Content)
	given []bool
}

// beginBlend returns nil if the shard's newest version cannot be blended now.
func (p *Path) beginBlend(key shardKey) *waitingBlend {
	b := &waitingBlend{key: key, resume: make(chan error, 1), ended: make(chan struct{})}
	waits := make(chan struct{})
	go func() {
		defer close(b.ended)
		r := p.backgroundReader()
		_ = p.panics.Run(sweepJob, func() {
			_ = r.lease.runHeld(func() error { return b.run(r, waits) }) // the shard's reader will find out why
		})
	}()
	select {
	case <-waits:
		return b
	case <-b.ended:
		return nil
	}
}

func (b *waitingBlend) run(r *reader, waits chan<- struct{}) error {
	memory := readings.Get().(*reading)
	v := &memory.version
	var halfLife uint32
	err := r.viewOf(b.key.exchange)(func(e *exchange.Exchange) error {
		if refusal := e.Newest(b.key.shard, v); refusal != nil {
			return refusal
		}
		b.shape, halfLife = e.ShapeWith(v.Classes), e.HalfLifeOf(v)
		return asError(e.FindCalibrations(v))
	})
	if err != nil || !r.divides(len(v.List)) {
		return cmp.Or(err, errShortList)
	}
	if b.shape.ContentBytes() > payload.MostResidentBytes {
		return errNotWorthSweeping
	}
	copied, uploads := versionLayout.Of(0, v), memory.uploadsOf(v)
	sums := blend.NewTwins(b.shape, halfLife, v.Rule)
	_, err = sums.Become(uploads, func(digests []wire.Digest, use func(int, ...wire.Content)) error {
		if memory == nil {
			return r.fetcher(b.key.shard, b.shape)(digests, use) // a later round
		}
		failure := r.checkCopy(memory, v, copied)
		readings.Put(memory) // the sums have copied what they need
		memory = nil
		if failure == nil {
			b.digests, b.use, b.given, b.sumsBytes = digests, use, make([]bool, len(digests)), sums.Bytes()
			r.lease.yield()
			close(waits)
			failure = <-b.resume
		}
		if failure == nil {
			failure = b.fetchRest(r)
		}
		return failure
	})
	if err == nil && memory == nil {
		r.sweeping.swept.Store(b.key, sums)
	}
	return err
}

func (b *waitingBlend) give(index int, content []wire.Content) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.use(index, content...)
	b.given[index] = true
}

// fetchRest holds a permit afterwards.
func (b *waitingBlend) fetchRest(r *reader) error {
	var rest []wire.Digest
	var indices []int
	for i, given := range b.given {
		if !given {
			rest, indices = append(rest, b.digests[i]), append(indices, i)
		}
	}
	err := r.fetcher(b.key.shard, b.shape)(rest, func(first int, contents ...wire.Content) {
		for at := range contents {
			b.give(indices[first+at], contents[at:at+1])
		}
	})
	return cmp.Or(err, r.lease.hold())
}

// finish returns once the blend has ended. Unless there is a failure, it has then left its sums if it could.
func (b *waitingBlend) finish(failure error) {
	b.resume <- failure
	<-b.ended
}

package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/memory"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/delegate"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// Payloads lie in the order of their arrival, so a shard that is not in the page cache costs an operation of the disk for
// each of its sites. Once readers have paid for many of those, as a student does after a reboot, the node adds up all the
// shards in one pass over the disk. That is ten times as quick. A reader then needs only the uploads that have changed since.

const (
	// seeksForASweep take a standard disk three seconds, and a sweep of a full store takes a hundred.
	seeksForASweep = 8192
	// seeksLast is how long seeks count after the last of them.
	seeksLast = 10 * time.Second
	// warmSumsLast is how long the sums of a sweep wait for their readers.
	warmSumsLast = 10 * time.Minute
	// fewestSwept is the length of list from which sums take less memory than the payloads would.
	fewestSwept = 64
	// sweepBytesPerUpload are needed beside the sums while the sweep lasts.
	sweepBytesPerUpload = 512
	// sweepBytesPerShard are for its two goroutines. Each has a stack, and for each the server lets 64 KiB more garbage gather.
	sweepBytesPerShard = 2 * (16 + 64) << 10
	// blendsBesideASweep take a third of a standard disk's operations. Any number of them would leave the sweep almost none.
	blendsBesideASweep = 4
)

// sweepBytes is how much of a machine's memory a sweep may take. The process's includes the sums that are kept already.
// An eighth is left for the system, and for what the process gains meanwhile.
func sweepBytes(total, process, mappings, kept int64) int64 {
	return max(min(min(2*total/5, 8<<30)-kept, total-total/8-process-mappings), 0)
}

type shardKey struct{ exchange, shard uint32 }

// warmth knows when a sweep is due, and has the sums that sweeps have made. Like all sums they compare the list that they
// are given with their own, so they can outlive a state.
type warmth struct {
	mu       sync.Mutex
	seeks    int
	soughtAt time.Time
	sought   shardKey

	sums    map[shardKey]*blend.Twins
	bytes   int64
	sweptAt time.Time

	underWay atomic.Pointer[sweepUnderWay]
}

type sweepUnderWay struct {
	shards map[shardKey]bool
	// beside has a token for each blend that reads one of the shards from the disk meanwhile.
	beside chan struct{}
	ended  chan struct{}
}

// errSwept ends a blend that would be quicker if it began again.
var errSwept = errors.New("a sweep has added up the shard")

// awaitDisk is for a blend that has many payloads to read. If a sweep is reading them too, it waits until that has ended,
// or until it may read beside it. In the second case it returns the function that makes way for the next blend.
func (n *reader) awaitDisk(key shardKey) (leave func(), err error) {
	if sweep := n.cache.warmth.underWay.Load(); sweep != nil && sweep.shards[key] {
		n.releasePermit()
		ctx, cancel := n.waitContext()
		defer cancel()
		select {
		case sweep.beside <- struct{}{}:
			return func() { <-sweep.beside }, nil
		case <-sweep.ended:
		case <-ctx.Done():
			return nil, fmt.Errorf("waiting while it reads the payloads of all shards from its disk: %w", ctx.Err())
		}
	}
	if n.mayBeginAgain && n.cache.warmth.has(key) {
		return nil, errSwept
	}
	return nil, nil
}

func (w *warmth) noteSeeks(key shardKey, seeks int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.seeks += seeks
	w.soughtAt = time.Now()
	w.sought = key
}

// due forgets what is too old, and says where a sweep should begin and how much memory it has. That is 0 if none is due.
func (w *warmth) due() (from shardKey, bytes int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.sweptAt) > warmSumsLast {
		w.sums, w.bytes = nil, 0
	}
	if time.Since(w.soughtAt) > seeksLast {
		w.seeks = 0
	}
	if w.seeks < seeksForASweep {
		return shardKey{}, 0
	}
	w.seeks = 0
	// The mappings count in full, since readers may lock whatever the sweep brings into the page cache.
	return w.sought, sweepBytes(memory.Total(), memory.Needed(), payload.UsualMappedBytes(), w.bytes)
}

func (w *warmth) put(key shardKey, sums *blend.Twins) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sums == nil {
		w.sums = map[shardKey]*blend.Twins{}
	}
	w.sums[key] = sums
	w.bytes += sums.Bytes()
	w.sweptAt = time.Now()
	w.seeks = 0 // those made during the sweep are no reason for another
}

func (w *warmth) has(key shardKey) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.sums[key] != nil
}

// take returns nil if the shard has no sums here.
func (w *warmth) take(key shardKey) *blend.Twins {
	w.mu.Lock()
	defer w.mu.Unlock()
	sums := w.sums[key]
	if sums != nil {
		delete(w.sums, key)
		w.bytes -= sums.Bytes()
	}
	return sums
}

// A waitingBlend has been begun, and waits for its payloads.
type waitingBlend struct {
	key     shardKey
	shape   wire.Shape
	uploads int
	sums    *blend.Twins
	digests []wire.Digest
	use     func(int, ...wire.Content)
	// resume lets it finish, after which err is set. abandon must be called in any case.
	resume  func() (struct{}, bool)
	abandon func()
	err     error
}

func beginBlend(job *delegate.Job) *waitingBlend {
	b := &waitingBlend{key: shardKey{job.Exchange, job.Shard}, shape: job.Shape(), uploads: len(job.Uploads)}
	b.sums = blend.NewTwins(job.Shape(), job.HalfLife, job.Rule())
	b.resume, b.abandon = sched.Pull(func(wait func(struct{}) bool) {
		_, b.err = b.sums.Become(job.Uploads, func(digests []wire.Digest, use func(int, ...wire.Content)) error {
			if b.use != nil { // new sums fetch only once
				return blend.ErrChanged
			}
			b.digests, b.use = digests, use
			if !wait(struct{}{}) {
				return context.Canceled
			}
			return nil
		})
	})
	b.resume()
	return b
}

// bytes is the most that it adds to the process while it waits. The allocator rounds sizes up by as much as a quarter.
func (b *waitingBlend) bytes() int64 {
	return (b.sums.Bytes()+b.sums.WorkingBytes())*5/4 + sweepBytesPerUpload*int64(b.uploads) + sweepBytesPerShard
}

// sweep adds up the shards of an exchange from one on, as far as the memory allows.
func (n *reader) sweep(ctx context.Context, from shardKey, bytes int64) error {
	var blends []*waitingBlend
	var lists [][]wire.Digest
	defer func() {
		for _, b := range blends {
			b.abandon()
		}
	}()
	for job := range n.coldShards(from) {
		var b *waitingBlend
		if err := n.withPermit(func() { b = beginBlend(job) }); err != nil {
			return err
		}
		if bytes -= b.bytes(); bytes < 0 || ctx.Err() != nil {
			b.abandon()
			break
		}
		blends, lists = append(blends, b), append(lists, b.digests)
	}
	underWay := &sweepUnderWay{shards: map[shardKey]bool{}, beside: make(chan struct{}, blendsBesideASweep), ended: make(chan struct{})}
	for _, b := range blends {
		underWay.shards[b.key] = true
	}
	n.cache.warmth.underWay.Store(underWay)
	defer close(underWay.ended)
	defer n.cache.warmth.underWay.Store(nil)
	missed, err := n.Payloads.Sweep(ctx, payload.Sweep{
		Lists: lists, Work: n.withPermit,
		Use: func(list, index int, content wire.Content) { blends[list].use(index, content) },
	})
	if err != nil {
		return err
	}
	for i, b := range blends {
		var failed error
		if err := n.withPermit(func() { failed = n.finish(b, missed[i]) }); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
		if failed == nil { // otherwise its reader will find out why
			n.cache.warmth.put(b.key, b.sums)
		}
		b.use, b.sums = nil, nil
	}
	return nil
}

// finish fetches the payloads that a sweep has missed in the ordinary way.
func (n *reader) finish(b *waitingBlend, missed []int) error {
	for indices := range slices.Chunk(missed, batchLength(b.shape)) {
		digests := make([]wire.Digest, len(indices))
		for i, index := range indices {
			digests[i] = b.digests[index]
		}
		err := n.useBatch(b.key, digests, func(contents []wire.Content) {
			for i, content := range contents {
				b.use(indices[i], content)
			}
		})
		if err != nil {
			return err
		}
	}
	b.resume()
	return b.err
}

// coldShards yields the newest lists of the shards that this node would have to blend from nothing. Students go through
// the shards in turn, so it begins after the one that was read last.
func (n *Node) coldShards(from shardKey) iter.Seq[*delegate.Job] {
	return func(yield func(*delegate.Job) bool) {
		for step, shards := uint32(1), uint32(1); step <= shards; step++ {
			var r reading
			var charter *exchange.Charter
			err := n.viewExchange(from.exchange, func(e *exchange.Exchange) error {
				shards = e.Shards
				shard := (from.shard + step) % shards
				if e.MostReceipts(shard, true) < fewestSwept || n.cache.warmth.has(shardKey{e.ID, shard}) ||
					n.cache.isNear(newestKey(e, shard, forLabels), e.NewestNumber(shard)) {
					return nil
				}
				charter = &e.Charter
				if refusal := e.Newest(shard, &r.version); refusal != nil {
					return refusal
				}
				return asError(e.FindCalibrations(&r.version))
			})
			isCold := err == nil && len(r.version.List) >= fewestSwept && n.Copies.Keeper(r.version.Shard) == nil
			if isCold && !yield(r.jobOf(charter, &r.version)) {
				return
			}
		}
	}
}

package payload

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// A preload takes turns with the others, for preloadReads at a time. A standard disk does those in 21 ms.
	preloadReads = 64
	// preloadsAtOnce keep the disk busy while one of them waits for its last read.
	preloadsAtOnce = 8
	// readWaitAim is the wait of preloads at which each byte of uploads is held back for as long as a byte takes to preload.
	readWaitAim = 100 * time.Millisecond
	// mostYielded is the most times longer than that. So no number of readers can stop the uploads.
	mostYielded = 3
)

// Preload brings those payloads that are likely to need the disk into the page cache, several at a time, and returns how many
// did need it. It calls beforeWaiting first, unless there are none. It reports no failure: a read of the payload will.
func (s *Store) Preload(ctx context.Context, digests []wire.Digest, beforeWaiting func()) (seeks int) {
	cold := slices.DeleteFunc(s.table.appendAll(nil, digests), func(e entry) bool {
		g := s.segments.get(e.segment)
		return g == nil || g.coldness.Load() <= 0
	})
	if len(cold) > 0 {
		beforeWaiting()
	}
	for some := range slices.Chunk(cold, preloadReads) {
		seeks += s.preloadTogether(ctx, some)
	}
	return seeks
}

func (s *Store) preloadTogether(ctx context.Context, entries []entry) int {
	var bytes int64
	for _, e := range entries {
		bytes += e.bytes()
	}
	var seeks, unfinished atomic.Int32
	leave := s.preloads.join(bytes)
	defer func() { leave(int(seeks.Load()) > len(entries)/4) }()
	select {
	case s.preloads.turns <- struct{}{}:
		defer func() { <-s.preloads.turns }()
	case <-ctx.Done():
		return 0
	}
	ctx, finish := context.WithTimeout(ctx, hungRead)
	defer finish()
	unfinished.Store(int32(len(entries)))
	for _, e := range entries {
		go func() {
			if s.touch(ctx, e) {
				seeks.Add(1)
			}
			if unfinished.Add(-1) == 0 {
				finish()
			}
		}()
	}
	<-ctx.Done()
	return int(seeks.Load())
}

// touch reads a record and drops it, and says whether that needed the disk.
func (s *Store) touch(ctx context.Context, e entry) (sought bool) {
	g := s.segments.get(e.segment)
	if g == nil {
		return false
	}
	// Its queue is not that of ordinary reads, or a payload that has been preloaded would wait behind those that have not.
	g.inTurn(ctx, s.preloads.reads, func() {
		buffer := readBuffers.Get().(*[]byte)
		defer readBuffers.Put(buffer)
		*buffer = slices.Grow((*buffer)[:0], int(e.bytes()))[:e.bytes()]
		g.readers.RLock()
		defer g.readers.RUnlock()
		if began := time.Now(); g.reader != nil {
			_, _ = g.reader.ReadAt(*buffer, int64(e.offset))
			sought = wasSeek(began, len(*buffer))
		}
	})
	return sought
}

// A preloadQueue has the preloads that wait for the disk, and paces the uploads by them.
//
// An upload needs no read, but the payload that it replaces must be read before the shard's next labels can be made.
// A disk writes many times more payloads than it can seek, so a storm would otherwise leave its readers ever further behind.
// The backlog belongs at the sites. A light load is not delayed, since it uses only a small part of the pace.
type preloadQueue struct {
	turns, reads chan struct{}

	mu           sync.Mutex
	waiting      int
	waitingBytes int64
	// nsPerByte is how long a byte in the queue has lately held up those behind it.
	nsPerByte float64
	// uploadsDueAt is when the last write of uploads is answered.
	uploadsDueAt time.Time
}

func newPreloadQueue() *preloadQueue {
	return &preloadQueue{turns: make(chan struct{}, preloadsAtOnce), reads: make(chan struct{}, maxColdReads)}
}

// join returns what ends the wait. A wait that was not for the disk is no reason to hold back uploads.
func (q *preloadQueue) join(bytes int64) (leave func(wasForDisk bool)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting++
	q.waitingBytes += bytes
	ahead, began := q.waitingBytes, time.Now()
	return func(wasForDisk bool) {
		const meanOver = 8
		q.mu.Lock()
		defer q.mu.Unlock()
		q.waiting--
		q.waitingBytes -= bytes
		q.nsPerByte -= q.nsPerByte / meanOver
		if wasForDisk {
			q.nsPerByte += float64(time.Since(began)) / float64(ahead) / meanOver
		}
	}
}

// pace books a write of uploads, and returns by how much its answer is to be delayed.
func (q *preloadQueue) pace(uploadBytes int64) time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	wait := float64(q.waitingBytes) * q.nsPerByte
	own := float64(uploadBytes) * q.nsPerByte * min(wait/float64(readWaitAim), mostYielded)
	if q.waiting < 2 { // one that has the disk to itself is not falling behind
		own = 0
	}
	now := time.Now()
	delay := min(max(q.uploadsDueAt.Sub(now), 0)+time.Duration(own), maxBrake)
	q.uploadsDueAt = now.Add(delay)
	return delay
}

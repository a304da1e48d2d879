package payload

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"
)

const (
	chunkBytes    = 1 << 20
	backlogBytes  = 64 << 20  // of writes that are not yet synced
	maxWriteBytes = 256 << 20 // in one call; with this, offsets fit 32 bits
)

// chunk is the records of some calls, laid out for one write.
type chunk struct {
	data      []byte
	dones     []func(error)
	roomBytes int64 // of queue.room
}

var chunks = sync.Pool{New: func() any { return &chunk{data: make([]byte, 0, chunkBytes)} }}

// queue holds the writes that no commit has taken yet.
type queue struct {
	room *semaphore.Weighted
	wake chan struct{} // there is a new chunk

	mu     sync.Mutex
	chunks []*chunk
	closed bool
}

func (q *queue) init() {
	q.room, q.wake = semaphore.NewWeighted(backlogBytes), make(chan struct{}, 1)
}

// Put returns once the items are synced. They stay at least until a cutoff passes stamp.
func (s *Store) Put(items []Item, stamp uint64) error {
	return wait(func(done func(error)) error { return s.Append(s.ctx, items, stamp, done) })
}

func wait(start func(done func(error)) error) error {
	result := make(chan error, 1)
	if err := start(func(err error) { result <- err }); err != nil {
		return err
	}
	return <-result
}

// Append is Put without the wait for the sync: it copies the items, once there is room for them in memory.
// Unless it returns an error, done is called once with the outcome, and must not block.
func (s *Store) Append(ctx context.Context, items []Item, stamp uint64, done func(error)) error {
	return s.enqueue(items, func(int) uint64 { return stamp }, false, done, s.waitForRoom(ctx))
}

// TryAppend is Append, but returns ErrBusy where that would wait.
func (s *Store) TryAppend(items []Item, stamp uint64, done func(error)) error {
	return s.enqueue(items, func(int) uint64 { return stamp }, false, done, func(bytes int64) error {
		if !s.queue.room.TryAcquire(bytes) {
			return ErrBusy
		}
		return nil
	})
}

func (s *Store) waitForRoom(ctx context.Context) func(int64) error {
	return func(bytes int64) error {
		err := s.queue.room.Acquire(ctx, bytes)
		if err != nil && s.ctx.Err() != nil {
			return ErrClosed
		}
		return err
	}
}

// enqueue writes a payload again even if it is here: that is how its later stamp comes to survive a crash.
func (s *Store) enqueue(items []Item, stamp func(i int) uint64, compacting bool, done func(error), takeRoom func(int64) error) error {
	size := 0
	for i := range items {
		size += headerBytes + len(items[i].Data)
		if len(items[i].Data) > MaxItemBytes || size > maxWriteBytes {
			return fmt.Errorf("writing payloads: the limits are %d bytes each and %d in all", MaxItemBytes, maxWriteBytes)
		}
	}
	if err := s.failed(); err != nil {
		return err
	}
	roomBytes := int64(min(size, backlogBytes))
	if err := takeRoom(roomBytes); err != nil {
		return err
	}
	q := &s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed || !s.space.admits(int64(size), compacting) {
		q.room.Release(roomBytes)
		if q.closed {
			return ErrClosed
		}
		return ErrDiskFull
	}
	s.space.promisedBytes.Add(int64(size))
	c := q.tail(size)
	for i := range items {
		c.data = appendRecord(c.data, &items[i], stamp(i))
	}
	c.dones, c.roomBytes = append(c.dones, done), c.roomBytes+roomBytes
	return nil
}

// tail returns the last chunk, with space for size bytes more.
func (q *queue) tail(size int) *chunk {
	if n := len(q.chunks); n > 0 && len(q.chunks[n-1].data)+size <= chunkBytes {
		return q.chunks[n-1]
	}
	var c *chunk
	if size <= chunkBytes {
		c = chunks.Get().(*chunk)
	} else {
		c = &chunk{data: make([]byte, 0, size+pageBytes)}
	}
	q.chunks = append(q.chunks, c)
	select {
	case q.wake <- struct{}{}:
	default:
	}
	return c
}

func (q *queue) length() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.chunks)
}

// take returns the first chunks, until they have at least maxBytes.
func (q *queue) take(maxBytes int) []*chunk {
	q.mu.Lock()
	defer q.mu.Unlock()
	size := 0
	return extract(&q.chunks, func(c *chunk) bool {
		size += len(c.data)
		return size-len(c.data) < maxBytes
	})
}

// finish reports the outcome of chunks that have been taken.
func (s *Store) finish(taken []*chunk, err error) {
	for _, c := range taken {
		s.space.promisedBytes.Add(-int64(len(c.data)))
		s.queue.room.Release(c.roomBytes)
		for _, done := range c.dones {
			done(err)
		}
		if cap(c.data) == chunkBytes {
			clear(c.dones)
			*c = chunk{data: c.data[:0], dones: c.dones[:0]}
			chunks.Put(c)
		}
	}
}

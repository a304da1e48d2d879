package disk

import (
	"sync"
	"time"
)

// turnBytes is how much one sync writes before another has its turn. A real disk also serves the requests of several
// files in turns, so a small sync waits for a part of each large one, and not for all of them.
const turnBytes = 512 << 10

// operationBytes is the most that counts as one operation, as on the disks that clouds rent out.
const operationBytes = 256 << 10

// Speed limits how fast one disk works. Writes go to memory at once, and a sync takes the time for what it makes durable.
type Speed struct {
	BytesPerS float64
	// OperationsPerS, if not 0, is a second limit.
	OperationsPerS float64
	// Cache, if not nil, decides which reads need the disk. Otherwise none does.
	Cache *Cache

	mu sync.Mutex
	// These are when each limit will have allowed all the turns that have been taken.
	bytesDoneAt, operationsDoneAt time.Time
}

// transfer returns once the disk has read or written so many bytes in a row.
func (s *Speed) transfer(bytes int64) {
	// Each turn is booked from the end of the one before, so a sleep that overshoots wastes none of the disk's time.
	done := time.Now()
	for ; bytes > 0; bytes -= turnBytes {
		done = s.book(done, min(bytes, turnBytes))
		time.Sleep(time.Until(done))
	}
}

// book takes the first turn that begins no sooner than from, and returns when it ends.
func (s *Speed) book(from time.Time, bytes int64) time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytesDoneAt = later(from, s.bytesDoneAt).Add(timeFor(bytes, s.BytesPerS))
	if s.OperationsPerS > 0 {
		s.operationsDoneAt = later(from, s.operationsDoneAt).Add(timeFor((bytes+operationBytes-1)/operationBytes, s.OperationsPerS))
	}
	return later(s.bytesDoneAt, s.operationsDoneAt)
}

func timeFor(count int64, perS float64) time.Duration {
	return time.Duration(float64(count) / perS * float64(time.Second))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

package disk

import (
	"sync"
	"time"
)

// turnBytes is how much one sync writes before another has its turn. A real disk also serves the requests of several
// files in turns, so a small sync waits for a part of each large one, and not for all of them.
const turnBytes = 512 << 10

// Speed limits how fast one disk writes. Writes go to memory at once, and a sync takes the time for what it makes durable.
type Speed struct {
	BytesPerS float64

	mu sync.Mutex
	// busyUntil is when the disk will have written all the turns that have been taken.
	busyUntil time.Time
}

// write returns once the disk has written so many bytes.
func (s *Speed) write(bytes int64) {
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
	if from.After(s.busyUntil) {
		s.busyUntil = from
	}
	s.busyUntil = s.busyUntil.Add(time.Duration(float64(bytes) / s.BytesPerS * float64(time.Second)))
	return s.busyUntil
}

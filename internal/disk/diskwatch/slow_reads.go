package diskwatch

import (
	"sync"
	"time"
)

const (
	// The slowest healthy disk takes seekTime for a read, and byteTime for each byte of it.
	seekTime = 10 * time.Millisecond
	byteTime = 50 * time.Nanosecond
	// A read is late if it takes lateBy more than such a disk would need for it and for those ahead of it.
	lateBy = 150 * time.Millisecond
	// enoughLateReads, one after another, show a slow disk. One pause of the process makes only one.
	enoughLateReads = 3
	// rememberLateFor is long, since a node that is passed over reads little, and so cannot tell that its disk is still slow.
	rememberLateFor = 15 * time.Second
)

// slowReads tells a disk that reads slowly from one at which reads only queue. The zero value is ready.
type slowReads struct {
	mu sync.Mutex
	// queued is how long the slowest healthy disk would take for the reads that are under way.
	queued time.Duration
	// late counts the late reads, of which the last took lastTook and ended at lastEnded.
	late      int
	lastTook  time.Duration
	lastEnded time.Time
}

// begin notes a read, until the result is called.
func (s *slowReads) begin(bytes int) (end func()) {
	own := seekTime + time.Duration(bytes)*byteTime
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued += own
	began, allowed := time.Now(), s.queued+lateBy
	return func() {
		ended := time.Now()
		s.mu.Lock()
		defer s.mu.Unlock()
		s.queued -= own
		if ended.Sub(began) > allowed && !began.Before(s.lastEnded) {
			s.noteLate(began, ended)
		}
	}
}

func (s *slowReads) noteLate(began, ended time.Time) {
	if pause := began.Sub(s.lastEnded); pause > rememberLateFor || s.late < enoughLateReads && pause > SlowAfter {
		s.late = 0
	}
	s.late++
	s.lastTook, s.lastEnded = ended.Sub(began), ended
}

// delay is how long a read takes, or 0 unless the disk is slow.
func (s *slowReads) delay() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.late < enoughLateReads || time.Since(s.lastEnded) > rememberLateFor {
		return 0
	}
	return s.lastTook
}

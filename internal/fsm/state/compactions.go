package state

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction writes every slot again. In a storm that would take all of the disk's spare time for ten seconds or more,
// and gain little, since slots are read only at a start. So one that falls due then begins later.
const (
	// longestPostponement is about as long as a storm takes to replace every upload of a full-size exchange.
	longestPostponement = 2 * time.Minute
	compactionPoll      = 100 * time.Millisecond
)

// PostponeCompactionsWhile has a compaction wait for as long as busy says so, up to two minutes. One that has begun goes on.
func (s *Store) PostponeCompactionsWhile(busy func() bool) { s.busy.Store(&busy) }

func (s *Store) isBusy() bool {
	busy := s.busy.Load()
	return busy != nil && (*busy)()
}

// A compactor is a pebble.CompactionScheduler that runs one compaction at a time. Pebble calls it under its own lock,
// so a goroutine makes all the decisions.
type compactor struct {
	isBusy  func() bool
	running atomic.Bool
	// wake says that a compaction is waiting, or that one has ended.
	wake, stop chan struct{}
}

func newCompactor(isBusy func() bool) *compactor {
	return &compactor{isBusy: isBusy, wake: make(chan struct{}, 1), stop: make(chan struct{})}
}

func (c *compactor) run(db pebble.DBForCompaction) {
	var waitingSince time.Time // zero unless compactions have been waiting ever since
	var poll <-chan time.Time
	for {
		select {
		case <-c.wake:
		case <-poll:
		case <-c.stop:
			return
		}
		if c.running.Load() {
			continue
		}
		if waiting, _ := db.GetWaitingCompaction(); !waiting {
			waitingSince = time.Time{}
			continue
		}
		if waitingSince.IsZero() {
			waitingSince = time.Now()
		}
		if !c.isBusy() || time.Since(waitingSince) >= longestPostponement {
			c.begin(db)
		}
		poll = time.After(compactionPoll)
	}
}

func (c *compactor) begin(db pebble.DBForCompaction) {
	c.running.Store(true) // beforehand, since it may end before Schedule returns
	if !db.Schedule(c) {
		c.running.Store(false)
	}
}

func (c *compactor) wakeUp() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Register implements pebble.CompactionScheduler.
func (c *compactor) Register(_ int, db pebble.DBForCompaction) { go c.run(db) }

// Unregister implements pebble.CompactionScheduler. The database is not called once it has returned.
func (c *compactor) Unregister() { c.stop <- struct{}{} }

// TrySchedule implements pebble.CompactionScheduler.
func (c *compactor) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.wakeUp()
	return false, nil
}

// UpdateGetAllowedWithoutPermission implements pebble.CompactionScheduler.
func (*compactor) UpdateGetAllowedWithoutPermission() {}

// Done implements pebble.CompactionGrantHandle.
func (c *compactor) Done() {
	c.running.Store(false)
	c.wakeUp()
}

// Started implements pebble.CompactionGrantHandle.
func (*compactor) Started() {}

// MeasureCPU implements pebble.CompactionGrantHandle.
func (*compactor) MeasureCPU(pebble.CompactionGoroutineKind) {}

// CumulativeStats implements pebble.CompactionGrantHandle.
func (*compactor) CumulativeStats(pebble.CompactionGrantHandleStats) {}

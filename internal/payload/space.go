package payload

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	spaceInterval = 100 * time.Millisecond
	// A tenth of the disk, up to maxReserveBytes, is left to the ledger. It cannot refuse a write, and
	// without it nothing would expire to make room.
	maxReserveBytes = 2 << 30
	unknownBytes    = math.MaxInt64 / 2
	// A disk at its limit has room for a moment whenever a segment dies, so a refusal is remembered for fullFor.
	fullFor = 5 * time.Second
)

// space is an estimate of what the file system has left, corrected every spaceInterval.
type space struct {
	freeBytes, reserveBytes atomic.Int64
	promisedBytes           atomic.Int64 // admitted and not yet written
	refused                 atomic.Bool  // by the file system, since the last measurement
	lastRefusal             atomic.Pointer[time.Time]
	wasFull                 bool
}

// admits lets compaction have half of the reserve, since it gives back more than it takes.
func (sp *space) admits(bytes int64, compacting bool) bool {
	reserve := sp.reserveBytes.Load()
	if compacting {
		reserve /= 2
	}
	return !sp.refused.Load() && sp.freeBytes.Load()-sp.promisedBytes.Load()-bytes >= reserve
}

// full allows for writes having a size: the last of the space is never used.
func (sp *space) full() bool { return !sp.admits(chunkBytes, false) }

func (sp *space) latelyFull() bool {
	last := sp.lastRefusal.Load()
	return sp.full() || last != nil && time.Since(*last) < fullFor
}

// tight is true when writes are refused, or soon will be.
func (sp *space) tight() bool { return !sp.admits(sp.reserveBytes.Load(), false) }

func (s *Store) measureSpace() {
	sp := &s.space
	if usage, err := s.fs.GetDiskUsage(s.dir); err == nil {
		sp.freeBytes.Store(int64(min(usage.AvailBytes, unknownBytes)))
		sp.reserveBytes.Store(int64(min(usage.TotalBytes/10, maxReserveBytes)))
	} else {
		sp.freeBytes.Store(unknownBytes) // the file system will say when it is full
	}
	sp.refused.Store(false)
	// The gap between full and no longer tight keeps a disk at its limit from flooding the log.
	if !sp.wasFull && sp.full() {
		sp.wasFull = true
		s.options.Log.Warn("the disk is nearly full: this node takes no payloads until space returns",
			"free_bytes", sp.freeBytes.Load(), "reserve_bytes", sp.reserveBytes.Load())
	} else if sp.wasFull && !sp.tight() {
		sp.wasFull = false
		s.options.Log.Info("the disk has space again")
	}
}

// noteFull makes the file system's refusal for lack of space an ErrDiskFull.
func (s *Store) noteFull(err error) error {
	if !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT) {
		return err
	}
	s.space.refused.Store(true)
	s.space.lastRefusal.Store(new(time.Now()))
	return fmt.Errorf("%w: %w", ErrDiskFull, err)
}

package integrity

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

// DefaultScrubEvery is how often each of a node's files is checked on the disk.
const DefaultScrubEvery = 6 * time.Hour

// FirstScrubAfter is how old a new file is when it is first checked, for a scrub with this interval.
// Under load, most files do not live that long.
func FirstScrubAfter(every time.Duration) time.Duration { return min(10*time.Minute, every) }

// LastingAfter is for how long a file must fail to be read before the error is taken to last, for a scrub with this
// interval. The node then makes a new copy of what the file holds, and sets the file aside.
func LastingAfter(every time.Duration) time.Duration { return min(30*time.Second, every) }

// Scrub decides when each of a store's files is checked on the disk. The store says only what its files are, and how
// one is checked. A Scrub is for one goroutine.
//
// The files that it begins with are due at once, and later ones after FirstScrubAfter. One that could not be checked is
// tried again before any other, since the store must soon decide whether to give it up.
type Scrub[File comparable] struct {
	// Every is the time between two checks of a file, and RetryAfter that after one which failed, if it is shorter.
	Every, RetryAfter time.Duration
	// Files lists those that the store has now.
	Files func() []File
	// Check is false if the file must be tried again. failingSince is when the present run of such checks began, or zero.
	Check func(file File, failingSince time.Time) (done bool)
	// Suspects may be nil. It lists the files in which a read has failed since it was last called. They are due at once.
	Suspects func() []File
	// Failing may be nil. It is kept true while the last check of any file has failed.
	Failing *atomic.Bool

	turns map[File]*turn
}

type turn struct{ dueAt, failingSince time.Time }

func (t *turn) failing() bool { return !t.failingSince.IsZero() }

func (t *turn) precedes(other *turn) bool {
	if t.failing() != other.failing() {
		return t.failing()
	}
	return t.dueAt.Before(other.dueAt)
}

// Run checks files as they fall due, until ctx ends.
func (s *Scrub[File]) Run(ctx context.Context) {
	const lookEvery = time.Second
	s.CheckDue(ctx)
	pace.Every(ctx, min(s.Every, lookEvery), func() { s.CheckDue(ctx) })
}

// CheckDue returns once no file is due.
func (s *Scrub[File]) CheckDue(ctx context.Context) {
	for ctx.Err() == nil {
		s.list()
		file, t := s.next()
		if t == nil {
			return
		}
		if s.Check(file, t.failingSince) {
			*t = turn{dueAt: time.Now().Add(s.Every)}
			continue
		}
		t.dueAt = time.Now().Add(min(s.Every, s.RetryAfter))
		if !t.failing() {
			t.failingSince = time.Now()
		}
	}
}

// list brings the turns up to date.
func (s *Scrub[File]) list() {
	dueAt := time.Now()
	if s.turns != nil {
		dueAt = dueAt.Add(FirstScrubAfter(s.Every))
	}
	turns := make(map[File]*turn, len(s.turns))
	anyFailing := false
	for _, file := range s.Files() {
		t := s.turns[file]
		if t == nil {
			t = &turn{dueAt: dueAt}
		}
		turns[file] = t
		anyFailing = anyFailing || t.failing()
	}
	s.turns = turns
	if s.Failing != nil {
		s.Failing.Store(anyFailing)
	}
	if s.Suspects == nil {
		return
	}
	for _, file := range s.Suspects() {
		if t := turns[file]; t != nil && !t.failing() {
			t.dueAt = time.Time{}
		}
	}
}

// next returns no turn if no file is due.
func (s *Scrub[File]) next() (next File, first *turn) {
	now := time.Now()
	for file, t := range s.turns {
		if !now.Before(t.dueAt) && (first == nil || t.precedes(first)) {
			next, first = file, t
		}
	}
	return next, first
}

// Counters say what one store has found of its disk since it was opened.
type Counters struct {
	// Damaged counts the times that what was read did not match its checksum.
	Damaged atomic.Int64
	// ReadErrors counts the times that the system returned an error in place of bytes.
	ReadErrors atomic.Int64
	// ScrubbedBytes is how much the scrub has read from the disk.
	ScrubbedBytes atomic.Int64
	// Failing is set while the store depends on a file that failed the scrub's last check, so that the node might not
	// be able to start again. The payload store counts its faulty copies instead.
	Failing atomic.Bool
}

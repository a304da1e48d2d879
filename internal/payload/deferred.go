package payload

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// A deferred payload is referenced and absent because this node has asked not to be sent it for now. It is missing in every
// way that matters for safety: the store is not whole without it. But there may be hundreds of thousands, and none is
// urgent, so they are kept in a line of their own, which nothing has to search or sort.
//
// A payload is deferred exactly if its entry says so, and it is then in the line at least once. It stops being deferred when it
// arrives, when it is no longer referenced, or when it is resumed, which makes it an ordinary missing payload.
// Its place in the line is given up only when that comes to the front.
type deferrals struct {
	// which is nil while nothing new is deferred.
	which atomic.Pointer[func(group uint32) bool]
	// startMs is nil until AllowDeferringAfter. stampMs is that of the last NoteStamp.
	startMs atomic.Pointer[uint64]
	stampMs atomic.Uint64
	count   atomic.Int64

	// mu is taken before the lock of a part.
	mu   sync.Mutex
	line []deferral // in the order of the ledger
}

type deferral struct {
	digest wire.Digest
	gap
}

// AllowDeferringAfter is given the ledger's clock at some moment of this process. A save with a later stamp began after that
// moment, so no earlier process on this disk was counted for it. If its payload is absent here, a majority of other disks
// has synced it. Of any other payload this node's copy may have gone, leaving fewer, so that is never deferred.
func (s *Store) AllowDeferringAfter(clockMs uint64) { s.deferred.startMs.Store(&clockMs) }

// MayDefer says whether AllowDeferringAfter has been called.
func (s *Store) MayDefer() bool { return s.deferred.startMs.Load() != nil }

// NoteStamp gives the earliest stamp of the records for which Hold is about to be called.
func (s *Store) NoteStamp(stampMs uint64) { s.deferred.stampMs.Store(stampMs) }

// Defer has the payloads of some groups deferred from now on, if they are absent when a ledger entry comes to need them.
// With nil, no more are.
func (s *Store) Defer(which func(group uint32) bool) {
	if which == nil {
		s.deferred.which.Store(nil)
	} else {
		s.deferred.which.Store(&which)
	}
}

// defers is false of index 0, which stands for an unknown entry.
func (d *deferrals) defers(group uint32, index uint64) bool {
	which := d.which.Load()
	startMs := d.startMs.Load()
	return which != nil && startMs != nil && d.stampMs.Load() > *startMs && index != 0 && (*which)(group)
}

// end needs the lock of the entry's part.
func (d *deferrals) end(e *entry) {
	if e.deferred {
		e.deferred = false
		d.count.Add(-1)
	}
}

func (s *Store) isDeferred(d *deferral) bool { return s.table.get(&d.digest).deferred }

// firstDeferred returns the gap that has waited longest, if any has.
func (s *Store) firstDeferred() (first gap, ok bool) {
	d := &s.deferred
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.line) > 0 && !s.isDeferred(&d.line[0]) {
		d.line = d.line[1:]
	}
	if len(d.line) == 0 {
		d.line = nil
		return gap{}, false
	}
	return d.line[0].gap, true
}

// Deferred says how many payloads are deferred, and for how long the first of them has been.
func (s *Store) Deferred() (count int, longest time.Duration) {
	first, ok := s.firstDeferred()
	if !ok {
		return 0, 0
	}
	return s.CountDeferred(), time.Since(s.table.began) - first.since
}

// CountDeferred takes no lock.
func (s *Store) CountDeferred() int { return int(s.deferred.count.Load()) }

// OldestDeferred lists up to most of the payloads that have been deferred for at least age. The items have no Data.
func (s *Store) OldestDeferred(most int, age time.Duration) (items []Item) {
	before := time.Since(s.table.began) - age
	s.deferred.mu.Lock()
	line := s.deferred.line // its elements never change, so Hold need not wait for the search
	s.deferred.mu.Unlock()
	for i := 0; i < len(line) && line[i].since <= before && len(items) < most; i++ {
		if s.isDeferred(&line[i]) {
			items = append(items, Item{Digest: line[i].digest, Group: line[i].group})
		}
	}
	return items
}

// Resume makes every deferred payload an ordinary missing one.
func (s *Store) Resume() {
	for s.resumeFirst() {
	}
}

func (s *Store) resumeFirst() (more bool) {
	d := &s.deferred
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.line) == 0 {
		d.line = nil
		return false
	}
	first := &d.line[0]
	d.line = d.line[1:]
	p := s.table.lock(&first.digest)
	defer p.mu.Unlock()
	if e := p.entries.find(&first.digest); e != nil && e.deferred {
		d.end(e)
		p.missing[first.digest] = first.gap
	}
	return true
}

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
	// allowed is set by AllowDeferringAfter. A save with a stamp up to doubtMs may have counted a copy here that has since gone.
	allowed atomic.Bool
	doubtMs atomic.Uint64
	// stampMs is that of the last NoteStamp.
	stampMs atomic.Uint64
	// count is of the deferred payloads, and resumed of those that once were and are still missing.
	count, resumed atomic.Int64
	// meanBytes is the size of the records of recent uploads, which stands in for that of the deferred ones.
	meanBytes                atomic.Int64
	recentCount, recentBytes int64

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
func (s *Store) AllowDeferringAfter(clockMs uint64) {
	raise(&s.deferred.doubtMs, clockMs)
	s.deferred.allowed.Store(true)
}

// MayDefer says whether AllowDeferringAfter has been called, and every payload that was resumed has been seen to.
func (s *Store) MayDefer() bool {
	d := &s.deferred
	return d.allowed.Load() && d.resumed.Load() == 0
}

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
	return which != nil && d.allowed.Load() && index != 0 && (*which)(group)
}

// inDoubt needs the lock of the payload's part, under which a copy is found damaged.
func (d *deferrals) inDoubt() bool { return d.stampMs.Load() <= d.doubtMs.Load() }

// noteUploads takes the size of some new uploads into the mean. It needs the queue's lock.
func (d *deferrals) noteUploads(count, bytes int64) {
	const halveAt = 1 << 16
	if d.recentCount >= halveAt {
		d.recentCount /= 2
		d.recentBytes /= 2
	}
	d.recentCount += count
	d.recentBytes += bytes
	d.meanBytes.Store(d.recentBytes / d.recentCount)
}

// owedBytes is about the space that must be left for what has been deferred. If uploads could take it on every node, a
// power cut would leave no node able to become whole.
func (d *deferrals) owedBytes() int64 {
	return (d.count.Load() + d.resumed.Load()) * d.meanBytes.Load()
}

// resume is for a payload that becomes an ordinary missing one. It needs the lock of the entry's part.
func (d *deferrals) resume(e *entry) {
	if e.deferred {
		e.deferred = false
		e.resumed = true
		d.resumed.Add(1)
		d.count.Add(-1)
	}
}

// end is for a payload that has arrived or is no longer needed. It needs the same lock.
func (d *deferrals) end(e *entry) {
	if e.deferred {
		e.deferred = false
		d.count.Add(-1)
	}
	if e.resumed {
		e.resumed = false
		d.resumed.Add(-1)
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
		d.resume(e)
		p.missing[first.digest] = first.gap
	}
	return true
}

package payload

import (
	"time"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// An erasure must take the bytes off the disk, however few they are of a file. The store cannot tell which dead payloads
// were erased: they may have died long before, and the node may have restarted, or taken a snapshot, since. So it is given
// only the time of the latest erasure, and rewrites each file that has a dead payload from before then.

const (
	// erasePauseFactor leaves four fifths of the disk's time to other work, since that can be nearly every file.
	erasePauseFactor = 4
	// longestEraseRest keeps a pause of the node, or a disk that has hung, from being paid for four times over.
	longestEraseRest = 5 * time.Second
	// reuseMs is far longer than a node takes to apply an erasure, and so to stop reusing files with payloads from before it.
	reuseMs = 60 * 60_000
	// onItsWay is longer than a payload is missing merely because its record has come first.
	onItsWay = 3 * time.Second
)

// Erase has the files cleared of every payload with a stamp below before that has no reference now, once a cutoff
// has passed that time. It must follow each Recount, and is for the same goroutine. It does no I/O.
func (s *Store) Erase(before uint64) {
	if before == 0 {
		s.erasedBefore.Store(0)
		return
	}
	s.erasedBefore.Store(max(before, s.joined.atMs))
	for _, g := range s.segments.all() {
		g.suspicions.Add(1)
	}
	s.erasedAside.Store(true)
	s.segments.retireSpares()
}

// mayBeErased is for a record that has just been written, such as one that a compaction had to copy since it was pinned.
func (s *Store) mayBeErased(r *record, e *entry) bool {
	before := s.erasedBefore.Load()
	// Under load some have always just ended, and for their sake the copy would be copied without end.
	justEnded := e.keep > max(before, s.keptUntil.Load()) && e.keep < s.cutoff.Load()+sweepIntervalMs
	return r.stamp < before && e.references == 0 && !justEnded
}

func (s *Store) erasureIsDue(cutoff uint64) bool {
	return cutoff > max(s.erasedBefore.Load(), s.keptUntil.Load(), s.loweredTo.Load())
}

// mayHoldErased is for whoever the segment belongs to.
func (s *Store) mayHoldErased(g *segment) bool {
	return g.suspicions.Load() > 0 && (g.oldest < s.erasedBefore.Load() && g.heldBytes.Load() < g.recordBytes || g.hasUnlisted || s.hasOldTail(g))
}

// hasOldTail is true of a reused file that may still end with payloads from before the erasure.
func (s *Store) hasOldTail(g *segment) bool {
	return g.fileBytes.Load() >= g.recordsEnd+pageBytes && (g.inheritedBytes > 0 || g.oldest < s.erasedBefore.Load()+reuseMs)
}

// eraseSome rewrites at most one segment. It is a part of reclaim.
func (s *Store) eraseSome(cutoff uint64) {
	began := time.Now()
	if !s.erasureIsDue(cutoff) || began.Before(s.nextEraseAt) || s.ctx.Err() != nil || s.failed() != nil {
		return
	}
	var next *segment
	for _, g := range s.segments.all() {
		suspicions := g.suspicions.Load()
		switch {
		case suspicions == 0 || !g.sealed.Load():
		case !s.mayHoldErased(g):
			g.suspicions.CompareAndSwap(suspicions, 0) // unless another erasure has come meanwhile
		case g.faulty.Load() == 0 && time.Since(g.eraseTriedAt) >= sweepGap && (next == nil || g.eraseTriedAt.Before(next.eraseTriedAt)):
			next = g
		}
	}
	if next == nil {
		return
	}
	next.eraseTriedAt = began
	s.sweep(next)
	hasDead := next.placedBytes.Load() < next.recordBytes || next.hasUnlisted || s.hasOldTail(next)
	if next.isEmpty() || hasDead && s.compact(next) {
		s.drop(next, false)
	}
	s.nextEraseAt = time.Now().Add(min(erasePauseFactor*time.Since(began), longestEraseRest))
}

// noteSetAside is for a damaged file, of which the store cannot know all that it holds.
func (s *Store) noteSetAside() {
	if s.erasedBefore.Load() != 0 {
		s.erasedAside.Store(true)
	}
}

// eraseSetAside deletes the damaged files once their repair has ended. Until then one may have a payload's last bytes.
// It is a part of reclaim.
func (s *Store) eraseSetAside(cutoff uint64) {
	if !s.erasedAside.Load() || !s.erasureIsDue(cutoff) || s.HasUnscanned() || s.CountOverdue(onItsWay) > 0 {
		return
	}
	s.erasedAside.Store(false)
	deleted, err := integrity.DeleteSetAside(s.fs, s.dir)
	if len(deleted) > 0 {
		s.options.Log.Warn("deleted damaged files of payloads, which have been repaired and may have held erased uploads", "paths", deleted)
	}
	if err != nil {
		s.erasedAside.Store(true)
	}
}

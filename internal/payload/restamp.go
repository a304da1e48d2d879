package payload

import "fmt"

// An override puts the ledger's clock back to the survivor's. A node that then joins with its payloads has stamps that lie
// in the future. They would keep those payloads from dying, and hide them from an erasure.

// LowerStamps gives the present time to the payloads that were found at Open with a later one. nowMs must be from a state
// that has been current since Open. If it returns true, nothing is reclaimed until the next Recount. It is for the same goroutine.
func (s *Store) LowerStamps(nowMs uint64) (lowered bool) {
	if s.newestAtOpen <= nowMs {
		return false
	}
	s.reclaiming.Lock() // a compaction that is under way would bring the later stamps back
	defer s.reclaiming.Unlock()
	s.counted.Store(false)
	s.loweredTo.Store(nowMs)
	s.table.each(func(p *part) {
		for _, e := range p.entries.all() {
			if e.segment != 0 && e.stamp > nowMs {
				e.stamp, e.keep = nowMs, nowMs
				s.segments.get(e.segment).hasLoweredStamps.Store(true)
			}
		}
	})
	return true
}

// needsRestamping says that it is time to write a file again with its lowered stamps. By then, whatever was erased before is dead.
func (s *Store) needsRestamping(g *segment, cutoff uint64) bool {
	return g.hasLoweredStamps.Load() && s.erasureIsDue(cutoff) && g.faulty.Load() == 0
}

// By the time that the node joins, the clock may have passed such stamps again. They then seem later than an erasure that came after them.
// So every erasure reaches all that was here when the node first followed the present incarnation. The name of an empty file
// keeps that time across restarts. Without the file, the next start takes a later time, which only costs more rewriting.

const joinedName = "joined-%d-at-%d"

type joined struct {
	incarnation uint32
	// atMs is above every stamp that an earlier incarnation's clock may have given.
	atMs uint64
}

func (s *Store) joinedPath(j joined) string {
	return s.fs.PathJoin(s.dir, fmt.Sprintf(joinedName, j.incarnation, j.atMs))
}

func (s *Store) readJoined(names []string) {
	for _, name := range names {
		var j joined
		if _, err := fmt.Sscanf(name, joinedName, &j.incarnation, &j.atMs); err == nil && j.incarnation >= s.joined.incarnation {
			s.joined = j
		}
	}
}

// NoteIncarnation is under the terms of LowerStamps. If it returns true, the latest Erase must be repeated.
func (s *Store) NoteIncarnation(incarnation uint32, nowMs uint64) (isNew bool) {
	if s.joined.incarnation == incarnation {
		return false
	}
	_ = s.fs.Remove(s.joinedPath(s.joined))
	s.joined = joined{incarnation, min(s.newestAtOpen, nowMs) + 1}
	if s.newestAtOpen > nowMs {
		return true // a restart may yet bring the later stamps back
	}
	if f, err := s.fs.Create(s.joinedPath(s.joined), writeCategory); err == nil {
		_ = f.Close()
	}
	return true
}

package payload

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

package payload

import "time"

// CountOverdue counts the payloads that have been missing for at least age, or that were found damaged.
func (s *Store) CountOverdue(age time.Duration) int {
	return s.CountOverdueIn(age, func(uint32) bool { return true })
}

// CountOverdueIn is CountOverdue for some of the groups.
func (s *Store) CountOverdueIn(age time.Duration, counts func(group uint32) bool) int {
	before := time.Since(s.table.began) - age
	count := 0
	s.table.each(func(p *part) {
		for _, g := range p.missing {
			if (g.since <= before || g.index == 0) && counts(g.group) { // a damaged payload is not on its way
				count++
			}
		}
	})
	return count
}

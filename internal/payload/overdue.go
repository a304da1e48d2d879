package payload

import "time"

// CountOverdue counts the payloads that have been missing for at least age, or that were found damaged.
func (s *Store) CountOverdue(age time.Duration) int {
	before := time.Since(s.table.began) - age
	count := 0
	s.table.each(func(p *part) {
		for _, g := range p.missing {
			if g.since <= before || g.index == 0 { // a damaged payload is not on its way
				count++
			}
		}
	})
	return count
}

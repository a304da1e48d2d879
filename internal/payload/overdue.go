package payload

import "time"

// A node that has returned may miss millions of payloads, and is asked for their ages many times a second. So they are counted by cohort.

const cohortSpan = 10 * time.Millisecond

// A cohort is the gaps that have opened within cohortSpan after since. Those of damaged payloads, which are not on their way, are apart.
type cohort struct {
	since    time.Duration
	onTheWay bool
}

func (g gap) cohort() cohort { return cohort{g.since.Truncate(cohortSpan), g.index != 0} }

func (c cohort) isOverdue(before time.Duration) bool { return c.since <= before || !c.onTheWay }

func (p *part) leaveCohort(g gap) {
	c := g.cohort()
	p.ages[c]--
	if p.ages[c] == 0 {
		delete(p.ages, c)
	}
}

// CountOverdue counts the payloads that have been missing for at least age, to within cohortSpan, or that were found damaged.
func (s *Store) CountOverdue(age time.Duration) int {
	before := time.Since(s.table.began) - age
	count := 0
	s.table.each(func(p *part) {
		for c, gaps := range p.ages {
			if c.isOverdue(before) {
				count += int(gaps)
			}
		}
	})
	return count
}

// CountOverdueIn is CountOverdue for some of the groups. It visits every missing payload.
func (s *Store) CountOverdueIn(age time.Duration, counts func(group uint32) bool) int {
	before := time.Since(s.table.began) - age
	count := 0
	s.table.each(func(p *part) {
		for row, g := range p.entries.gaps.all() {
			if g.cohort().isOverdue(before) && counts(p.entries.row(row).group) {
				count++
			}
		}
	})
	return count
}

// LongestMissing is for how long the payload that went missing first has been so, or up to cohortSpan more. It is 0 if none is.
func (s *Store) LongestMissing() time.Duration {
	now := time.Since(s.table.began)
	first := now
	s.table.each(func(p *part) {
		for c := range p.ages {
			first = min(first, c.since)
		}
	})
	return now - first
}

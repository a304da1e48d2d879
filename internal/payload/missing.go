package payload

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// samplesPerPage of the missing payloads are enough to tell where a page of them should end, to within a tenth.
const samplesPerPage = 256

// A rank is a missing payload's place in the order of repair. The earliest in the ledger come first.
// Those of a snapshot come by group, as the peers have them on their disks.
type rank struct {
	index uint64
	group uint32
	// tie lets a page end within a group.
	tie uint32
}

var lastRank = rank{math.MaxUint64, math.MaxUint32, math.MaxUint32}

func (a rank) compare(b rank) int {
	if a.index != b.index {
		return cmp.Compare(a.index, b.index)
	}
	return cmp.Compare(uint64(a.group)<<32|uint64(a.tie), uint64(b.group)<<32|uint64(b.tie))
}

// eachMissing visits the payloads that went missing no later than before. It holds the lock of each one's part.
func (s *Store) eachMissing(before time.Duration, visit func(*wire.Digest, rank)) {
	s.table.each(func(p *part) {
		for n, g := range p.entries.gaps.all() {
			if g.since <= before || g.index == 0 { // a damaged payload is not on its way
				row := p.entries.row(n)
				visit(&row.digest, rank{g.index, row.group, le.Uint32(row.digest[1:])})
			}
		}
	})
}

// MissingInPages gives the payloads that have been missing for at least age, in the order of repair. The items have no Data.
// After a wipe they are millions, so each page has at most so many, and is listed only when its turn has come.
// A payload that goes missing meanwhile may be left for the next call, or take the place of another in its page.
func (s *Store) MissingInPages(age time.Duration, most int) iter.Seq[[]Item] {
	return func(yield func([]Item) bool) {
		before := time.Since(s.table.began) - age
		var from rank
		for _, end := range s.endsOfPages(before, most) {
			if page := s.missingBetween(before, from, end, most); len(page) > 0 && !yield(page) {
				return
			}
			from = end
		}
	}
}

// Missing is MissingInPages in one list, which suits only a small store.
func (s *Store) Missing(age time.Duration) []Item {
	return s.missingBetween(time.Since(s.table.began)-age, rank{}, lastRank, math.MaxInt)
}

// endsOfPages aims at pages that are two thirds full, since it goes by a sample.
func (s *Store) endsOfPages(before time.Duration, most int) (ends []rank) {
	if s.Stats().Missing <= most {
		return []rank{lastRank}
	}
	aim := max(2*most/3, 1)
	every := max(aim/samplesPerPage, 1)
	var samples []rank
	seen := 0
	s.eachMissing(before, func(_ *wire.Digest, r rank) {
		if seen%every == 0 {
			samples = append(samples, r)
		}
		seen++
	})
	slices.SortFunc(samples, rank.compare)
	for at := aim / every; at < len(samples); at += aim / every {
		ends = append(ends, samples[at])
	}
	return append(ends, lastRank)
}

// missingBetween lists at most so many of those whose ranks are at least from, and below end.
func (s *Store) missingBetween(before time.Duration, from, end rank, most int) []Item {
	type wanted struct {
		rank
		digest wire.Digest
	}
	found := make([]wanted, 0, min(s.Stats().Missing, most))
	s.eachMissing(before, func(d *wire.Digest, r rank) {
		if len(found) < most && r.compare(from) >= 0 && r.compare(end) < 0 {
			found = append(found, wanted{r, *d})
		}
	})
	slices.SortFunc(found, func(a, b wanted) int { return a.compare(b.rank) })
	items := make([]Item, len(found))
	for i := range found {
		items[i] = Item{Digest: found[i].digest, Group: found[i].group}
	}
	return items
}

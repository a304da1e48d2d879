package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
)

// A shard's seats say which slot each site has. They are small, so that searches and expiry stay in the processor's cache.
//
// To keep 10,000 in one order, a site's first upload would have to move 60 kB. So a large shard keeps its newest seats at the end,
// in an order of their own, and merges them with the older ones now and then. No answer depends on when: whoever needs the order of
// the sites uses a seatCursor. A seat's index holds only until a seat is added to its shard or removed.

type seat struct {
	site uint32
	// slot is below MaxSites. notSite is the complement of site, so that a search can test a seat without reading its slot.
	slot, notSite uint16
	// liveGeneration is the model's generation, or 0 once the receipt has ended.
	liveGeneration uint32
}

// A shard with fewestSeatsApart keeps up to mostNewSeats apart. Tests change them.
var fewestSeatsApart, mostNewSeats = 768, 128

func (sh *shard) setNewSeats(n int) {
	sh.newSeats, sh.storedNewSeatsChecksum = uint32(n), checksum.Sum(0).With(uint64(n))
}

// olderSeats is the index of the first new seat.
func (sh *shard) olderSeats() int { return max(len(sh.seats)-int(sh.newSeats), 0) }

func (e *Exchange) testedOlderSeats(sh *shard) int {
	e.state.expect(sh.storedNewSeatsChecksum, checksum.Sum(0).With(uint64(sh.newSeats)))
	return sh.olderSeats()
}

func (e *Exchange) testedSiteOf(s seat) uint32 {
	e.state.expect(checksum.Sum(s.site), checksum.Sum(^s.notSite))
	return s.site
}

// search gives the index of a site's seat among some that are in order, or the place for it.
func search(seats []seat, site uint32) (int, bool) {
	lo, hi := 0, len(seats)
	for lo < hi {
		if mid := (lo + hi) / 2; seats[mid].site < site {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo, lo < len(seats) && seats[lo].site == site
}

// testedSearch is search with a no that can be trusted. A seat whose site is wrong misleads a search, which then ends next to it.
func (e *Exchange) testedSearch(seats []seat, site uint32) (int, bool) {
	i, found := search(seats, site)
	for _, near := range seats[max(i-1, 0):min(i+1, len(seats))] {
		e.testedSiteOf(near)
	}
	return i, found
}

// find gives the index of a site's seat, if it has one. It tests nothing: see findSlot.
func (sh *shard) find(site uint32) (int, bool) {
	older := sh.olderSeats()
	if i, found := search(sh.seats[:older], site); found {
		return i, true
	}
	i, found := search(sh.seats[older:], site)
	return older + i, found
}

// insertSeat gives a site the next slot, and returns the index of its seat.
func (e *Exchange) insertSeat(sh *shard, site uint32) int {
	if int(sh.newSeats) >= mostNewSeats {
		mergeEnd(sh.seats, e.testedOlderSeats(sh), e.testedSiteOf)
		sh.setNewSeats(0)
	}
	from, n := e.testedOlderSeats(sh), len(sh.seats)
	isLast := n == 0 || e.testedSiteOf(sh.seats[n-1]) < site // as for each slot that is loaded
	switch {
	case sh.newSeats > 0 || n >= fewestSeatsApart && !isLast:
		sh.setNewSeats(int(sh.newSeats) + 1)
	case !isLast:
		from = 0
	}
	i, _ := e.testedSearch(sh.seats[from:], site)
	sh.seats = slices.Insert(sh.seats, from+i, seat{site: site, slot: uint16(n), notSite: ^uint16(site)})
	sh.liveSum += site
	return from + i
}

// deleteSeat is for one whose receipt has ended.
func (e *Exchange) deleteSeat(sh *shard, i int) {
	if i >= e.testedOlderSeats(sh) {
		sh.setNewSeats(int(sh.newSeats) - 1)
	}
	sh.liveSum -= sh.seats[i].site
	sh.seats = slices.Delete(sh.seats, i, i+1)
}

// mergeEnd sorts items of which the first so many are in order of site, and the few others too.
func mergeEnd[T any](items []T, first int, siteOf func(T) uint32) {
	others := slices.Clone(items[first:])
	for n, item := range slices.Backward(others) {
		site, lo := siteOf(item), 0
		for hi := first; lo < hi; {
			if mid := (lo + hi) / 2; siteOf(items[mid]) < site {
				lo = mid + 1
			} else {
				hi = mid
			}
		}
		copy(items[lo+n+1:], items[lo:first])
		items[lo+n], first = item, lo
	}
}

// A seatCursor goes through a shard's seats in order of site.
type seatCursor struct {
	seats                    []seat
	older, endOfOlder, newer int
}

// seatsFrom begins with the first seat whose site is at least the given one.
func (e *Exchange) seatsFrom(sh *shard, site uint32) seatCursor {
	end := e.testedOlderSeats(sh)
	older, _ := search(sh.seats[:end], site)
	newer, _ := search(sh.seats[end:], site)
	return seatCursor{sh.seats, older, end, end + newer}
}

// next gives a seat's index, or -1 at the end.
func (c *seatCursor) next() int {
	switch {
	case c.newer < len(c.seats) && (c.older == c.endOfOlder || c.seats[c.newer].site < c.seats[c.older].site):
		c.newer++
		return c.newer - 1
	case c.older < c.endOfOlder:
		c.older++
		return c.older - 1
	}
	return -1
}

// all yields the rest of the indices.
func (c seatCursor) all(yield func(int) bool) {
	for i := c.next(); i >= 0 && yield(i); i = c.next() {
	}
}

package exchange

import (
	"unsafe"

	"github.com/lanternway/logitx/internal/wire"
)

// The functions in this file bring what is about to be needed into the processor's cache, and change nothing. In a large
// state, taking one upload after another would wait for memory some twenty times for each. Here many go in step, so that
// their waits overlap. The results mean nothing, and only keep the compiler from leaving out the reads.
// No checksum has been tested yet, so every index is.

const (
	// WarmTogether is about how many reads from memory a core can have under way.
	WarmTogether   = 32
	cacheLineBytes = 64
)

// Warm is for at most WarmTogether uploads.
//
//go:noinline
func (s *State) Warm(uploads []Upload) (sum byte) {
	searches := make([]warmSearch, 0, WarmTogether)
	for i := range uploads {
		u := &uploads[i]
		if int(u.Exchange) >= len(s.Exchanges) {
			continue
		}
		if e := s.Exchanges[u.Exchange]; int(u.Shard) < len(e.shards) && int(u.Site) < len(e.Sites) {
			sh := &e.shards[u.Shard]
			searches = append(searches, warmSearch{e: e, sh: sh, site: u.Site, n: sh.olderSeats()})
		}
		if chains := s.changes.lastArchived; chains != nil {
			sum += byte(chains[slotHash(u.Exchange, u.Shard, u.Site)])
		}
	}
	for _, q := range searches {
		sum += touch(q.e.Sites[q.site])
	}
	narrow(searches)
	for i := range searches {
		if q := &searches[i]; !q.isFound() {
			q.from = q.sh.olderSeats()
			q.n = len(q.sh.seats) - q.from
		}
	}
	narrow(searches)
	for i := range searches {
		q := &searches[i]
		q.slot = len(q.sh.seats) // a site that has no seat is given the next slot
		if q.isFound() {
			q.slot = int(q.sh.seats[q.from].slot)
		}
	}
	for _, q := range searches {
		site := q.e.Sites[q.site]
		if n := len(site.Scores); n > 0 {
			sum += byte(site.Scores[n-1].Revision) + byte(site.Scores[n-1].Calibration)
		}
		if len(site.weighed.weights) > 0 {
			sum += site.weighed.weights[0]
		}
		if p, _ := q.sh.pageIfAny(q.slot); p != nil {
			sum += touch(p)
		}
	}
	for _, q := range searches {
		sum += q.sh.touchSlot(q.slot, 2*len(q.e.Classes))
	}
	if !s.applying {
		return sum
	}
	// An upload that is accepted begins to use its score's calibration, and ends the use of its slot's.
	kept := make([]*keptCalibration, 0, 2*WarmTogether)
	for _, q := range searches {
		if scores := q.e.Sites[q.site].Scores; len(scores) > 0 {
			kept = append(kept, q.e.likelyCalibration(scores[len(scores)-1].Calibration))
		}
		if p, at := q.sh.pageIfAny(q.slot); p != nil && at < len(p.receipts) && p.receipts[at].Site == q.site {
			kept = append(kept, q.e.likelyCalibration(p.receipts[at].Calibration))
		}
	}
	return sum + warmKept(kept)
}

type warmSearch struct {
	e    *Exchange
	sh   *shard
	site uint32
	// The site's seat is among n from this one on, if it has any.
	from, n int
	slot    int
}

func (q *warmSearch) isFound() bool { return q.n > 0 && q.sh.seats[q.from].site == q.site }

// narrow takes each search down to one seat.
func narrow(searches []warmSearch) {
	var longest int
	for i := range searches {
		longest = max(longest, searches[i].n)
	}
	for ; longest > 1; longest -= longest / 2 {
		for i := range searches {
			if q := &searches[i]; q.n > 0 {
				half := q.n / 2
				// A branch would be guessed wrongly half of the time, and undo the reads that follow it.
				past := (int64(q.site) - int64(q.sh.seats[q.from+half].site)) >> 63
				q.from += half &^ int(past)
				q.n -= half
			}
		}
	}
}

// warm is for the slots of some seats.
//
//go:noinline
func (sh *shard) warm(seats []uint32, weightBytes int) (sum byte) {
	for _, i := range seats {
		sum += sh.touchSlot(int(sh.seats[i].slot), weightBytes)
	}
	return sum
}

// warmCalibrations is for at most WarmTogether lines of a list.
func (e *Exchange) warmCalibrations(list []wire.Listed) {
	kept := make([]*keptCalibration, 0, WarmTogether)
	for i := range list {
		kept = append(kept, e.likelyCalibration(list[i].Calibration))
	}
	warmKept(kept)
}

// warmKept goes the three steps to the maps of some calibrations, of which any may be nil.
//
//go:noinline
func warmKept(kept []*keptCalibration) (sum byte) {
	maps := make([]*wire.Calibration, 0, 2*WarmTogether)
	for _, k := range kept {
		if k != nil {
			maps = append(maps, k.row.Calibration)
		}
	}
	for _, m := range maps {
		sum += byte(m.ID) + byte(len(m.Offset))
	}
	for _, m := range maps {
		if len(m.Scale) > 0 && len(m.Offset) > 0 {
			sum += m.Scale[0] + byte(m.Offset[0])
		}
	}
	return sum
}

// warmNames is for the sites of some seats.
//
//go:noinline
func (e *Exchange) warmNames(sh *shard, seats []uint32) (sum byte) {
	for _, i := range seats {
		if id := sh.seats[i].site; int(id) < len(e.Sites) && e.Sites[id].Name != "" {
			sum += e.Sites[id].Name[0]
		}
	}
	return sum
}

func (sh *shard) pageIfAny(slot int) (p *page, at int) {
	if slot/pageSlots >= len(sh.pages) {
		return nil, 0
	}
	return &sh.pages[slot/pageSlots], slot % pageSlots
}

// touchSlot also reaches the room for a page's next slot.
func (sh *shard) touchSlot(slot, weightBytes int) byte {
	p, at := sh.pageIfAny(slot)
	end := (at + 1) * weightBytes
	if p == nil || at >= cap(p.receipts) || at >= cap(p.checksums) || end == 0 || end > cap(p.weights) {
		return 0
	}
	r, weights := &p.receipts[:at+1][at], p.weights[:end]
	return r.Digest[0] + byte(r.FirstRevision) + r.Group + byte(p.checksums[:at+1][at]) + weights[end-weightBytes] + weights[end-1]
}

// touch reads a byte from each line of the cache that a value lies in.
func touch[T any](value *T) (sum byte) {
	memory := unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
	for i := 0; i < len(memory); i += cacheLineBytes {
		sum += memory[i]
	}
	return sum + memory[len(memory)-1]
}

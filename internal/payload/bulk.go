package payload

import (
	"hash/maphash"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// At a start and after a large expiry, millions of digests go through a table of gigabytes, and each would wait for memory three times.
// So they are grouped by their part of the table, and the entries of a group are fetched together before they are used.

// groupDigests is about how many reads from memory a core can have under way.
const groupDigests = 32

// warm brings the entries of at most groupDigests digests of one part into the processor's cache. The result only keeps
// the compiler from leaving out the reads.
//
//go:noinline
func (t *table) warm(n int, digest func(i int) *wire.Digest) (sum uint64) {
	p := t.lock(digest(0))
	defer p.mu.Unlock()
	slots := p.entries.slots
	if len(slots) == 0 {
		return 0
	}
	var found [groupDigests]uint64
	for i := range n {
		found[i] = maphash.Bytes(seed, digest(i)[:]) >> 32
	}
	mask := uint64(len(slots) - 1)
	for _, hash := range found[:n] {
		sum += slots[hash&mask]
	}
	for i, hash := range found[:n] {
		at := hash & mask
		for slots[at] != 0 && slots[at]>>32 != hash {
			at = (at + 1) & mask
		}
		found[i] = slots[at]
	}
	for _, slot := range found[:n] {
		if slot != 0 {
			row := p.entries.row(rowOf(slot))
			sum += uint64(row.digest[0]) + uint64(row.references)
		}
	}
	return sum
}

// InGroups calls do for each of n items that it is about to look up by their digests. Those with the same digest keep their order.
func (s *Store) InGroups(n int, digest func(i int) *wire.Digest, do func(i int)) {
	const parts = len(table{}.parts)
	if n < 4*parts { // the groups would be too small to gain anything
		for i := range n {
			do(i)
		}
		return
	}
	flush := func(group []int) {
		if len(group) > 0 {
			s.table.warm(len(group), func(k int) *wire.Digest { return digest(group[k]) })
		}
		for _, i := range group {
			do(i)
		}
	}
	groups, sizes := new([parts][groupDigests]int), new([parts]int)
	for i := range n {
		part := digest(i)[0]
		groups[part][sizes[part]] = i
		sizes[part] = (sizes[part] + 1) % groupDigests
		if sizes[part] == 0 {
			flush(groups[part][:])
		}
	}
	for part, size := range sizes {
		flush(groups[part][:size])
	}
}

// placeMany is place for all the records of a segment.
func (s *Store) placeMany(g *segment, records []record) {
	s.InGroups(len(records), func(i int) *wire.Digest { return &records[i].digest }, func(i int) { s.place(g, records[i:i+1]) })
}

// A Holder makes the Holds of a Recount, each on behalf of entry 0. Several goroutines may have one each.
type Holder struct {
	store  *Store
	groups [len(table{}.parts)][]hold
}

type hold struct {
	digest   wire.Digest
	group    uint32
	exchange uint8
}

// NewHolder gives a Holder, which must be flushed before the Recount ends.
func (s *Store) NewHolder() *Holder { return &Holder{store: s} }

// Hold is HoldIn, and takes effect by the next Flush.
func (h *Holder) Hold(exchange uint8, d wire.Digest, group uint32) {
	waiting := &h.groups[d[0]]
	*waiting = append(slices.Grow(*waiting, groupDigests-len(*waiting)), hold{d, group, exchange})
	if len(*waiting) == groupDigests {
		h.flush(waiting)
	}
}

// Flush makes the Holds that are waiting.
func (h *Holder) Flush() {
	for i := range h.groups {
		h.flush(&h.groups[i])
	}
}

func (h *Holder) flush(waiting *[]hold) {
	items := *waiting
	if len(items) == 0 {
		return
	}
	h.store.table.warm(len(items), func(i int) *wire.Digest { return &items[i].digest })
	for i := range items {
		h.store.HoldIn(items[i].exchange, items[i].digest, items[i].group, 0)
	}
	*waiting = items[:0]
}

package payload

import (
	"hash/maphash"
	"iter"

	"github.com/lanternway/logitx/internal/wire"
)

const pageRows = 64

var seed = maphash.MakeSeed() // since a site can choose among digests

// entries maps digests to entries. A built-in map would be up to twice the size, since its empty slots are as
// large as its full ones; here they are 8 bytes, and the rows lie packed in pages. The zero value is empty.
type entries struct {
	// slots is probed linearly. A slot is 0, or has the digest's hash above its row's number plus 1.
	slots []uint64
	pages []*[pageRows]row
	count int // rows 0 to count-1 are in use
	// gaps is open for exactly the referenced entries that have no segment or a faulty copy.
	gaps gapRows
}

type row struct {
	digest wire.Digest
	entry
}

func (t *entries) row(n int) *row { return &t.pages[n/pageRows][n%pageRows] }

func rowOf(slot uint64) int { return int(uint32(slot)) - 1 }

// probe returns the slot that has d, or else the empty one where it belongs.
func (t *entries) probe(d *wire.Digest) (at, hash uint64) {
	mask := uint64(len(t.slots) - 1)
	hash = maphash.Bytes(seed, d[:]) >> 32
	for at = hash & mask; ; at = (at + 1) & mask {
		if slot := t.slots[at]; slot == 0 || slot>>32 == hash && t.row(rowOf(slot)).digest == *d {
			return at, hash
		}
	}
}

// find returns d's entry, or nil. The pointer is good until the next remove.
func (t *entries) find(d *wire.Digest) *entry {
	n, known := t.numberOf(d)
	if !known {
		return nil
	}
	return &t.row(n).entry
}

// numberOf gives that of d's row, which is good until the next remove.
func (t *entries) numberOf(d *wire.Digest) (n int, known bool) {
	if t.count == 0 {
		return 0, false
	}
	at, _ := t.probe(d)
	return rowOf(t.slots[at]), t.slots[at] != 0
}

// obtain is find, but adds a zero entry if there is none.
func (t *entries) obtain(d *wire.Digest) (e *entry, known bool) {
	if 4*t.count >= 3*len(t.slots) {
		t.grow()
	}
	at, hash := t.probe(d)
	if known = t.slots[at] != 0; !known {
		if t.count == len(t.pages)*pageRows {
			t.pages = append(t.pages, new([pageRows]row))
		}
		*t.row(t.count) = row{digest: *d}
		t.count++
		t.slots[at] = hash<<32 | uint64(t.count)
	}
	return &t.row(rowOf(t.slots[at])).entry, known
}

func (t *entries) grow() {
	old := t.slots
	t.slots = make([]uint64, max(2*len(old), 16))
	mask := uint64(len(t.slots) - 1)
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		at := slot >> 32 & mask
		for t.slots[at] != 0 {
			at = (at + 1) & mask
		}
		t.slots[at] = slot
	}
}

// remove takes out d, which must be there, and have no gap.
func (t *entries) remove(d *wire.Digest) {
	hole, _ := t.probe(d)
	if n, last := rowOf(t.slots[hole]), t.row(t.count-1); n != t.count-1 {
		at, hash := t.probe(&last.digest)
		*t.row(n), t.slots[at] = *last, hash<<32|uint64(n+1)
		t.gaps.move(t.count-1, n)
	}
	t.count--
	if spare := len(t.pages) - 1; t.count+pageRows <= spare*pageRows {
		t.pages[spare], t.pages = nil, t.pages[:spare]
	}
	// No search may meet an empty slot before its own, so later ones move back where they can.
	mask := uint64(len(t.slots) - 1)
	for at := (hole + 1) & mask; t.slots[at] != 0; at = (at + 1) & mask {
		if home := t.slots[at] >> 32; (at-home)&mask >= (at-hole)&mask {
			t.slots[hole], hole = t.slots[at], at
		}
	}
	t.slots[hole] = 0
}

// all yields every entry. The loop may remove the one that it is at.
func (t *entries) all() iter.Seq2[wire.Digest, *entry] {
	return func(yield func(wire.Digest, *entry) bool) {
		for n := t.count - 1; n >= 0; n-- {
			if r := t.row(n); !yield(r.digest, &r.entry) {
				return
			}
		}
	}
}

package history

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// List is a version's list, as indexes into its shard's Entries. Most are kept as their difference from the list that
// was recorded before, so a read costs what has changed. Lists that are == are the same; others may be too.
// The zero value is the empty list.
type List struct{ link *link }

// A link is a whole list, or with a base, the indexes that have joined or left that list.
type link struct {
	base *link
	// steps has ascending indexes, each as the varint of its distance from the one before.
	steps string
}

// NewList sorts indexes and keeps them whole. Only such a list can have an index twice.
func NewList(indexes []uint32) List {
	if len(indexes) == 0 {
		return List{}
	}
	slices.Sort(indexes)
	return List{&link{steps: encodeSteps(indexes)}}
}

func encodeSteps(indexes []uint32) string {
	b, last := make([]byte, 0, len(indexes)+len(indexes)/4+8), uint32(0)
	for _, i := range indexes {
		b = binary.AppendUvarint(b, uint64(i-last))
		last = i
	}
	return string(b)
}

func (l *link) appendSteps(dst []uint32) []uint32 {
	var index uint32
	var shift uint
	for _, b := range []byte(l.steps) {
		index += uint32(b&0x7f) << shift
		shift += 7
		if b < 0x80 {
			dst = append(dst, index)
			shift = 0
		}
	}
	return dst
}

// Append appends the list's indexes to dst, in ascending order.
func (l List) Append(dst []uint32) []uint32 {
	if l.link == nil {
		return dst
	}
	if l.link.base == nil {
		return l.link.appendSteps(dst)
	}
	space := borrowSpace()
	defer spaces.Put(space)
	for at := l.link; at != nil; at = at.base {
		space.indexes = at.appendSteps(space.indexes)
	}
	space.set.toggleAll(space.indexes)
	return space.set.appendTo(dst)
}

// A bitSet has the indexes that have been toggled an odd number of times.
type bitSet []uint64

func (s *bitSet) toggle(i uint32) {
	s.extend(int(i/64) + 1)
	(*s)[i/64] ^= 1 << (i % 64)
}

// toggleAll writes each run of neighbours at once, since a toggle would have to wait for the one before it.
func (s *bitSet) toggleAll(indexes []uint32) {
	for i := 0; i < len(indexes); {
		at, word := indexes[i]/64, uint64(0)
		for ; i < len(indexes) && indexes[i]/64 == at; i++ {
			word ^= 1 << (indexes[i] % 64)
		}
		s.extend(int(at) + 1)
		(*s)[at] ^= word
	}
}

func (s *bitSet) extend(words int) {
	if words > len(*s) {
		*s = append(*s, make(bitSet, words-len(*s))...)
	}
}

func (s bitSet) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

func (s bitSet) appendTo(dst []uint32) []uint32 {
	for w, word := range s {
		for ; word != 0; word &= word - 1 {
			dst = append(dst, uint32(64*w+bits.TrailingZeros64(word)))
		}
	}
	return dst
}

type scratchSpace struct {
	set     bitSet
	indexes []uint32
}

var spaces = sync.Pool{New: func() any { return new(scratchSpace) }}

func borrowSpace() *scratchSpace {
	space := spaces.Get().(*scratchSpace)
	space.set = space.set[:0]
	space.indexes = space.indexes[:0]
	return space
}

// A listChain makes the Lists of one shard, each from the one before.
type listChain struct {
	last    List
	members bitSet // of last
	// toggles counts those since the last whole list. Once they outnumber a list's lines it is kept whole, so that
	// Append takes time in proportion to the list.
	toggles int
}

// add gives the List of some indexes, which it may reorder.
func (c *listChain) add(indexes []uint32) List {
	space := borrowSpace()
	defer spaces.Put(space)
	space.set.toggleAll(indexes)
	if space.set.count() != len(indexes) { // the checker must see that a line was listed twice
		return NewList(indexes)
	}
	return c.addSet(space.set, len(indexes))
}

// addSet gives the List of a set with so many members.
func (c *listChain) addSet(set bitSet, count int) List {
	space := borrowSpace()
	defer spaces.Put(space)
	c.members.extend(len(set))
	for w, word := range set {
		c.members[w] ^= word
	}
	space.indexes = c.members.appendTo(space.indexes)
	c.members = append(c.members[:0], set...)
	c.toggles += len(space.indexes)
	switch {
	case len(space.indexes) == 0:
	case c.toggles >= count:
		space.indexes = set.appendTo(space.indexes[:0])
		c.last = NewList(space.indexes)
		c.toggles = 0
	default:
		c.last = List{&link{base: c.last.link, steps: encodeSteps(space.indexes)}}
	}
	return c.last
}

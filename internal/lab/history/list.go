package history

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// List is a version's list, as a set of indexes into its shard's Entries. Two that are equal have the same indexes,
// but the same indexes can be held in many ways.
type List struct {
	// steps has ascending indexes, each as the varint of its distance from the one before.
	steps string
	// base is nil if the steps are the whole list. Otherwise they are the indexes that only one of the two lists has.
	// A long list that is read thousands of times a second then costs only what changes in it.
	base *List
}

// NewList sorts indexes and encodes them. It keeps any that are there twice, since the checker must see that.
func NewList(indexes []uint32) List {
	slices.Sort(indexes)
	b, last := make([]byte, 0, len(indexes)+len(indexes)/4+4), uint32(0)
	for _, i := range indexes {
		b, last = binary.AppendUvarint(b, uint64(i-last)), i
	}
	return List{steps: string(b)}
}

// toggled returns the list with each of the indexes added if it lacks it, and taken out if it has it.
// The list must have no index twice.
func (l List) toggled(indexes []uint32) List {
	if len(indexes) == 0 {
		return l
	}
	return List{steps: NewList(indexes).steps, base: &l}
}

// Append appends the list's indexes to dst, in ascending order.
func (l List) Append(dst []uint32) []uint32 {
	if l.base == nil {
		return l.appendSteps(dst)
	}
	var set indexSet
	for part := &l; part != nil; part = part.base {
		steps := part.appendSteps(dst)
		for _, index := range steps[len(dst):] {
			set.toggle(index)
		}
		dst = steps[:len(dst)] // keeps the memory
	}
	return set.append(dst)
}

func (l List) appendSteps(dst []uint32) []uint32 {
	var index uint32
	var shift uint
	for i := range len(l.steps) {
		index += uint32(l.steps[i]&0x7f) << shift
		if shift += 7; l.steps[i] < 0x80 {
			dst, shift = append(dst, index), 0
		}
	}
	return dst
}

// An indexSet has a bit for each index.
type indexSet []uint64

// toggle says whether the set has the index afterwards.
func (s *indexSet) toggle(index uint32) (has bool) {
	word, bit := int(index/64), uint64(1)<<(index%64)
	if word >= len(*s) {
		*s = append(*s, make([]uint64, word+1-len(*s))...)
	}
	(*s)[word] ^= bit
	return (*s)[word]&bit != 0
}

func (s indexSet) append(dst []uint32) []uint32 {
	for w, word := range s {
		for ; word != 0; word &= word - 1 {
			dst = append(dst, uint32(64*w+bits.TrailingZeros64(word)))
		}
	}
	return dst
}

// WeightsOf returns the positives codes and quality weights of an entry.
func (s *Shard) WeightsOf(index uint32, classes int) (positives, quality []byte) {
	w := s.Weights[2*classes*int(index):]
	return w[:classes], w[classes:][:classes]
}

// entryIndex finds a shard's entries by the version of their receipt.
type entryIndex map[uint64]uint32

// intern returns the index of an entry, adding it if it is new. Lines that disagree
// about one receipt become separate entries, for the checker to find.
func (x entryIndex) intern(s *Shard, e Listed, positives, quality []byte) uint32 {
	if i, ok := x[e.Version]; ok && s.Entries[i] == e {
		if ev, au := s.WeightsOf(i, len(positives)); bytes.Equal(ev, positives) && bytes.Equal(au, quality) {
			return i
		}
	}
	i := uint32(len(s.Entries))
	x[e.Version] = i
	s.Entries = append(s.Entries, e)
	s.Weights = append(append(s.Weights, positives...), quality...)
	return i
}

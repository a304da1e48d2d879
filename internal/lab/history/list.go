package history

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// List is a version's list, as ascending indexes into its shard's Entries. Each is the varint of
// its distance from the one before, so a line costs about a byte however often it is read.
type List string

// NewList sorts indexes and encodes them.
func NewList(indexes []uint32) List {
	slices.Sort(indexes)
	b, last := make([]byte, 0, len(indexes)+len(indexes)/4+4), uint32(0)
	for _, i := range indexes {
		b, last = binary.AppendUvarint(b, uint64(i-last)), i
	}
	return List(b)
}

// Append appends the list's indexes to dst.
func (l List) Append(dst []uint32) []uint32 {
	var index uint32
	var shift uint
	for i := range len(l) {
		index += uint32(l[i]&0x7f) << shift
		if shift += 7; l[i] < 0x80 {
			dst, shift = append(dst, index), 0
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

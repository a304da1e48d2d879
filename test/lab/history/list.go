package history

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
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

// joinList is NewList for indexes that come in parts and are all below limit. It sorts them by setting a bit for each,
// which is many times faster for a long list.
func joinList(parts [][]uint32, limit int) List {
	set := make([]uint64, limit/64+1)
	count := 0
	for _, part := range parts {
		count += len(part)
		for _, i := range part {
			if set[i/64]&(1<<(i%64)) != 0 { // the checker must see that it was listed twice
				return NewList(slices.Concat(parts...))
			}
			set[i/64] |= 1 << (i % 64)
		}
	}
	b := make([]byte, 0, count+count/16+4)
	last := 0
	for w, word := range set {
		for ; word != 0; word &= word - 1 {
			i := 64*w + bits.TrailingZeros64(word)
			b = binary.AppendUvarint(b, uint64(i-last))
			last = i
		}
	}
	return List(b)
}

// seenBlocks remembers the entries of the blocks of one shard that were used lately. Each reader has blocks of its own.
type seenBlocks struct {
	recent, older map[*wire.ListBlock][]uint32
	// added counts the new blocks since recent was begun.
	added int
}

func (s *seenBlocks) find(block *wire.ListBlock) (indexes []uint32, seen bool) {
	if indexes, seen = s.recent[block]; seen {
		return indexes, true
	}
	if indexes, seen = s.older[block]; seen {
		s.recent[block] = indexes
	}
	return indexes, seen
}

// add remembers a block of a list that has so many.
func (s *seenBlocks) add(block *wire.ListBlock, indexes []uint32, blocksInList int) {
	// A block is forgotten once this many lists' worth of new ones have come without it being used.
	const listsKept = 8
	if s.recent == nil || s.added > listsKept*blocksInList {
		*s = seenBlocks{recent: map[*wire.ListBlock][]uint32{}, older: s.recent}
	}
	s.recent[block] = indexes
	s.added++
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

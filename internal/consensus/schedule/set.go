package schedule

import (
	"iter"
	"math/bits"
)

// Set is a set of shards, a bit for each. Nil is empty. A Set in a Plan is never modified.
type Set []byte

// NewSet makes a set with room for an exchange's shards; members must be below that number.
func NewSet(shards uint32, members ...uint32) Set {
	s := make(Set, (shards+7)/8)
	for _, shard := range members {
		s.add(shard)
	}
	return s
}

func (s Set) add(shard uint32) { s[shard/8] |= 1 << (shard % 8) }

// Has reports whether shard is in the set.
func (s Set) Has(shard uint32) bool {
	return int(shard/8) < len(s) && s[shard/8]&(1<<(shard%8)) != 0
}

func (s Set) within(shards uint32) bool {
	for shard := shards; int(shard) < 8*len(s); shard++ {
		if s.Has(shard) {
			return false
		}
	}
	return true
}

// Len counts the members.
func (s Set) Len() int {
	n := 0
	for _, b := range s {
		n += bits.OnesCount8(b)
	}
	return n
}

// All yields the members in rising order.
func (s Set) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, b := range s {
			for ; b != 0; b &= b - 1 {
				if !yield(uint32(i*8 + bits.TrailingZeros8(b))) {
					return
				}
			}
		}
	}
}

func union(shards uint32, sets ...Set) Set {
	all := NewSet(shards)
	for _, s := range sets {
		for i, b := range s {
			all[i] |= b
		}
	}
	return all
}

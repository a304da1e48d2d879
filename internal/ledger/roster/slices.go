package roster

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"iter"
	"math/bits"
)

// SliceCount is how many slices the payloads are cut into. Most numbers of machines divide it evenly.
const SliceCount = 240

// Slices is a set of slices. A group of payloads is in the slice of its number modulo SliceCount.
type Slices [4]uint64

// Everything has every slice.
var Everything = Slices{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<(SliceCount-192) - 1}

// Add puts a group's slice in the set.
func (s *Slices) Add(group uint32) { s[group%SliceCount/64] |= 1 << (group % SliceCount % 64) }

// Has says whether a group's slice is in the set.
func (s Slices) Has(group uint32) bool { return s[group%SliceCount/64]>>(group%SliceCount%64)&1 != 0 }

// And is the intersection.
func (s Slices) And(t Slices) Slices {
	return Slices{s[0] & t[0], s[1] & t[1], s[2] & t[2], s[3] & t[3]}
}

// Or is the union.
func (s Slices) Or(t Slices) Slices {
	return Slices{s[0] | t[0], s[1] | t[1], s[2] | t[2], s[3] | t[3]}
}

// Without is the difference.
func (s Slices) Without(t Slices) Slices { return s.And(Slices{^t[0], ^t[1], ^t[2], ^t[3]}) }

// IsZero says whether the set is empty.
func (s Slices) IsZero() bool { return s == Slices{} }

// Len counts the slices.
func (s Slices) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// All gives the slices in order.
func (s Slices) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for slice := range uint32(SliceCount) {
			if s.Has(slice) && !yield(slice) {
				return
			}
		}
	}
}

// MarshalText gives 64 hex digits.
func (s Slices) MarshalText() ([]byte, error) {
	raw, err := binary.Append(nil, binary.LittleEndian, s)
	return hex.AppendEncode(nil, raw), err
}

// UnmarshalText reverses MarshalText.
func (s *Slices) UnmarshalText(text []byte) error {
	raw, hexErr := hex.AppendDecode(nil, text)
	_, err := binary.Decode(raw, binary.LittleEndian, s)
	return errors.Join(hexErr, err)
}

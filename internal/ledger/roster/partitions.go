package roster

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"iter"
	"math/bits"
)

// PartitionCount is how many partitions the payloads are cut into. Most numbers of machines divide it evenly.
const PartitionCount = 240

// Partitions is a set of partitions. A group of payloads is in the partition of its number modulo PartitionCount.
type Partitions [4]uint64

// Everything has every partition.
var Everything = Partitions{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<(PartitionCount-192) - 1}

// Add puts a group's partition in the set.
func (s *Partitions) Add(group uint32) {
	s[group%PartitionCount/64] |= 1 << (group % PartitionCount % 64)
}

// Has says whether a group's partition is in the set.
func (s Partitions) Has(group uint32) bool {
	return s[group%PartitionCount/64]>>(group%PartitionCount%64)&1 != 0
}

// And is the intersection.
func (s Partitions) And(t Partitions) Partitions {
	return Partitions{s[0] & t[0], s[1] & t[1], s[2] & t[2], s[3] & t[3]}
}

// Or is the union.
func (s Partitions) Or(t Partitions) Partitions {
	return Partitions{s[0] | t[0], s[1] | t[1], s[2] | t[2], s[3] | t[3]}
}

// Without is the difference.
func (s Partitions) Without(t Partitions) Partitions {
	return s.And(Partitions{^t[0], ^t[1], ^t[2], ^t[3]})
}

// IsZero says whether the set is empty.
func (s Partitions) IsZero() bool { return s == Partitions{} }

// Len counts the partitions.
func (s Partitions) Len() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}

// All gives the partitions in order.
func (s Partitions) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, word := range s.And(Everything) {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// MarshalText gives 64 hex digits.
func (s Partitions) MarshalText() ([]byte, error) {
	raw, err := binary.Append(nil, binary.LittleEndian, s)
	return hex.AppendEncode(nil, raw), err
}

// UnmarshalText reverses MarshalText.
func (s *Partitions) UnmarshalText(text []byte) error {
	raw, hexErr := hex.AppendDecode(nil, text)
	_, err := binary.Decode(raw, binary.LittleEndian, s)
	return errors.Join(hexErr, err)
}

package check

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// The constants of step 5 in docs/reference/consensus.md.
const (
	fewestVoters = 3
	clampWithin  = 5
	// A voter is dropped if its agreement is under one part in this many of the usual one.
	agreementParts = 3
)

// wordBytes is how many items are sorted at once.
const wordBytes = 8

// A voter is a voice's part in the vote on one class.
type voter struct {
	weight uint64
	// says has a value for each item, and room for reading a whole word at its end. The values are 128 above those
	// of the document, so that they are never negative.
	says []byte
	// agreement is with the medians of all voters. It is a covariance, so the 128 makes no difference to it.
	agreement int64
}

// A ballot is the vote on one class.
type ballot struct {
	voters []voter
	lo, hi []byte

	// Scratch space.
	words, sums []uint64
}

// count fills in the labels. It reorders the voters.
func (b *ballot) count(labels []uint16) {
	items, n := len(labels), len(b.voters)
	slices.SortFunc(b.voters, func(x, y voter) int { return cmp.Compare(x.weight, y.weight) })
	heaviest := 2 * b.voters[n/2].weight

	b.findMedians(b.voters, items)
	b.measureAgreements(items)
	slices.SortFunc(b.voters, func(x, y voter) int { return cmp.Compare(x.agreement, y.agreement) })
	usual := b.voters[n/2].agreement
	worst, others := b.voters[0], b.voters[1:]
	if n > fewestVoters && worst.dropped(usual) && worst.agreement < others[0].agreement {
		b.findMedians(others, items)
	}

	b.sums = slices.Grow(b.sums[:0], len(b.lo))[:len(b.lo)]
	clear(b.sums)
	for i := range b.lo { // from here on, these are the bounds of the values
		b.lo[i] = byte(max(int(b.lo[i])-clampWithin, 0))
		b.hi[i] = byte(min(int(b.hi[i])+clampWithin, math.MaxUint8))
	}
	var total uint64
	for _, v := range b.voters {
		if !v.dropped(usual) {
			w := min(v.weight, heaviest)
			total += w
			b.addClamped(v.says, w)
		}
	}
	for i, sum := range b.sums[:items] {
		labels[i] = uint16((sum + total/2) / total)
	}
}

// addClamped adds a voter's probabilities to the sums, with its values held between lo and hi.
func (b *ballot) addClamped(says []byte, weight uint64) {
	for from := 0; from < len(b.sums); from += wordBytes {
		_, word := orderBytes(binary.LittleEndian.Uint64(says[from:]), binary.LittleEndian.Uint64(b.lo[from:]))
		word, _ = orderBytes(word, binary.LittleEndian.Uint64(b.hi[from:]))
		sums := (*[wordBytes]uint64)(b.sums[from:])
		for i := range sums {
			sums[i] += weight * sigmoid[byte(word)-128]
			word >>= 8
		}
	}
}

func (v voter) dropped(usual int64) bool {
	return v.agreement < usual && agreementParts*v.agreement < usual
}

// measureAgreements holds each voter against lo and hi.
func (b *ballot) measureAgreements(items int) {
	lo, hi := b.lo[:items], b.hi[:items]
	var medians int64
	for i := range lo {
		medians += int64(lo[i]) + int64(hi[i])
	}
	for k, v := range b.voters {
		var values, products int64
		for i, value := range v.says[:items] {
			values += int64(value)
			products += int64(value) * (int64(lo[i]) + int64(hi[i]))
		}
		b.voters[k].agreement = int64(items)*products - values*medians
	}
}

// findMedians sets lo and hi. It is an insertion sort of the voters' values, for each of the eight items of a word at once.
func (b *ballot) findMedians(voters []voter, items int) {
	n := len(voters)
	b.words = slices.Grow(b.words[:0], n)[:n]
	b.lo, b.hi = b.lo[:0], b.hi[:0]
	sorted := b.words
	for from := 0; from < items; from += wordBytes {
		for k := range voters {
			word := binary.LittleEndian.Uint64(voters[k].says[from:])
			for j := range sorted[:k] {
				sorted[j], word = orderBytes(sorted[j], word)
			}
			sorted[k] = word
		}
		b.lo = binary.LittleEndian.AppendUint64(b.lo, sorted[(n-1)/2])
		b.hi = binary.LittleEndian.AppendUint64(b.hi, sorted[n/2])
	}
}

// orderBytes gives the lower and the higher of each pair of bytes of two words.
func orderBytes(a, b uint64) (lower, higher uint64) {
	const topBits = 0x8080808080808080
	// In each byte, the top bit of this says whether a's other seven bits are at least b's.
	restAtLeast := (a | topBits) - (b &^ topBits)
	atLeast := (a&^b | ^(a^b)&restAtLeast) & topBits
	swap := (a ^ b) & (atLeast >> 7 * 0xff)
	return a ^ swap, b ^ swap
}

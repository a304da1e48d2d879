package check

import (
	"encoding/binary"
	"slices"
)

// The constants of step 5 in docs/consensus.md.
const (
	fewestVoters = 3
	blockItems   = 100
	clampWithin  = 8
)

// wordBytes is how many items are sorted at once.
const wordBytes = 8

// A voter is a voice's part in the vote on one class.
type voter struct {
	weight uint64
	// says has a value for each item, and room for reading a whole word at its end. The values are 128 above those
	// of the document, so that they are never negative.
	says []byte
	// distance is from the medians of the block that is being counted.
	distance uint64
}

// A ballot is the vote on one class.
type ballot struct {
	voters []voter

	// These are of the block that is being counted. It has the voters that have not been set aside.
	block  []voter
	lo, hi []byte

	// Scratch space.
	words, sums, sorted []uint64
}

// count fills in the labels.
func (b *ballot) count(labels []uint16) {
	for from := 0; from < len(labels); {
		to := from + blockItems
		if len(labels)-to < blockItems {
			to = len(labels)
		}
		b.block = b.block[:0]
		for _, v := range b.voters {
			b.block = append(b.block, voter{weight: v.weight, says: v.says[from:]})
		}
		b.countBlock(labels[from:to])
		from = to
	}
}

func (b *ballot) countBlock(labels []uint16) {
	items := len(labels)
	b.measure(items)
	distances := b.sortedBy(voter.distanceOf)
	n := len(distances)
	if furthest := distances[n-1]; n > fewestVoters && furthest > distances[n-2] && furthest > 3*distances[n/2] {
		b.block = slices.DeleteFunc(b.block, func(v voter) bool { return v.distance == furthest })
		b.measure(items)
		n--
	}
	usual := b.sortedBy(voter.distanceOf)[n/2]
	heaviest := 2 * b.sortedBy(voter.weightOf)[n/2]

	b.sums = slices.Grow(b.sums[:0], items)[:items]
	sums, lo, hi := b.sums, b.lo[:items], b.hi[:items]
	clear(sums)
	var total uint64
	for _, v := range b.block {
		if 2*v.distance > 3*usual {
			continue
		}
		w := min(v.weight, heaviest)
		total += w
		for i, value := range v.says[:items] {
			clamped := min(max(int(value), int(lo[i])-clampWithin), int(hi[i])+clampWithin)
			sums[i] += w * sigmoid[byte(clamped-128)]
		}
	}
	for i, sum := range sums {
		labels[i] = uint16((sum + total/2) / total)
	}
}

func (v voter) distanceOf() uint64 { return v.distance }
func (v voter) weightOf() uint64   { return v.weight }

// sortedBy gives one number of each of the block's voters, in order. The result lasts until the next call.
func (b *ballot) sortedBy(number func(voter) uint64) []uint64 {
	b.sorted = b.sorted[:0]
	for _, v := range b.block {
		b.sorted = append(b.sorted, number(v))
	}
	slices.Sort(b.sorted)
	return b.sorted
}

// measure sets lo, hi and the distances.
func (b *ballot) measure(items int) {
	b.findMedians(items)
	lo, hi := b.lo[:items], b.hi[:items]
	for k, v := range b.block {
		distance := 0
		for i, value := range v.says[:items] {
			d := 2*int(value) - int(lo[i]) - int(hi[i])
			distance += max(d, -d)
		}
		b.block[k].distance = uint64(distance)
	}
}

// findMedians is an insertion sort of the voters' values, for each of the eight items of a word at once.
func (b *ballot) findMedians(items int) {
	n := len(b.block)
	b.words = slices.Grow(b.words[:0], n)[:n]
	b.lo, b.hi = b.lo[:0], b.hi[:0]
	sorted := b.words
	for from := 0; from < items; from += wordBytes {
		for k := range b.block {
			word := binary.LittleEndian.Uint64(b.block[k].says[from:])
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

package scoring

import (
	"math"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// costPerValue is an eighth of a nat: each step of a value saves a positive case this much over a negative one.
	costPerValue = 65536 / 8
	// ridge is the price of a scale's squared distance from the identity. A scale of 32 has to save 10 nats.
	ridge = 10 * 65536 / (wire.IdentityScale * wire.IdentityScale)

	// reach bounds the size of a value that has been scaled and offset, but not yet clamped to a byte.
	reach = 128*wire.MaxScale/wire.IdentityScale + 128
)

// ifNegative[reach+y] and ifPositive[reach+y] are the costs of giving a case the value y, once that is clamped to a byte.
// The search relies on this: ifNegative never falls as y rises, and ifPositive never rises.
var ifNegative, ifPositive = costTables()

func costTables() (negative, positive *[2 * reach]uint64) {
	negative = new([2 * reach]uint64)
	positive = new([2 * reach]uint64)
	for i := range negative {
		y := min(max(i-reach, math.MinInt8), math.MaxInt8)
		cost := int64(softplus[y+128])
		negative[i] = uint64(cost)
		positive[i] = uint64(cost - costPerValue*int64(y))
	}
	return negative, positive
}

// classFit is the best calibration of one class. Its costs are in 65536ths of a nat.
type classFit struct {
	scale  uint8
	offset int8
	cost   uint64 // of the calibrated values
	guess  uint64 // of the best constant value
	cases  uint64 // the number of positive cases
}

var unfitted = classFit{scale: wire.IdentityScale}

func countCases(labels, values []byte) (negatives, positives histogram, others, cases uint64) {
	for i, value := range values {
		switch labels[i] {
		case 0:
			negatives[value^0x80]++
			others++
		case 1:
			positives[value^0x80]++
			cases++
		}
	}
	return negatives, positives, others, cases
}

// OffsetAlone brings one class's values to the labels' share of cases, without scaling them.
func OffsetAlone(labels, values []byte) int8 {
	negatives, positives, _, _ := countCases(labels, values)
	return bestOffset(&negatives, &positives)
}

func fitClass(level wire.Level, labels, values []byte) classFit {
	negatives, positives, others, cases := countCases(labels, values)
	switch rarer := min(cases, others); {
	case rarer == 0 && level == wire.Level0:
		return unfitted
	case rarer < FewestCases:
		return classFit{scale: wire.IdentityScale, offset: bestOffset(&negatives, &positives)}
	}

	fit := bestCalibration(&negatives, &positives)
	fit.cases = cases
	fit.guess = math.MaxUint64
	for y := math.MinInt8; y <= math.MaxInt8; y++ {
		fit.guess = min(fit.guess, others*ifNegative[reach+y]+cases*ifPositive[reach+y])
	}
	return fit
}

// bestOffset corrects a shifted model in a class that has too few cases to be fitted. Each step costs what it would
// save one positive case, so a model whose expected number of cases is off by less than one keeps the identity.
func bestOffset(negatives, positives *histogram) (best int8) {
	negativeBins, positiveBins := negatives.appendBins(nil), positives.appendBins(nil)
	least := uint64(math.MaxUint64)
	for offset := math.MinInt8; offset <= math.MaxInt8; offset++ {
		price := costPerValue * uint64(max(offset, -offset))
		if cost := costOf(negativeBins, offset, ifNegative) + costOf(positiveBins, offset, ifPositive) + price; cost < least {
			best, least = int8(offset), cost
		}
	}
	return best
}

// A histogram counts the cases that have the value z at index z+128.
type histogram [256]uint32

// A bin is a number of cases that have the same value.
type bin struct {
	value int32
	cases uint32
}

// appendBins appends the bins that are not empty, in ascending order.
func (h *histogram) appendBins(bins []bin) []bin {
	for i, cases := range h {
		if cases != 0 {
			bins = append(bins, bin{int32(i - 128), cases})
		}
	}
	return bins
}

// appendScaled appends the bins with their values scaled. Bins that get the same value are merged.
func appendScaled(scaled, bins []bin, scale int) []bin {
	for _, b := range bins {
		b.value = (int32(scale)*b.value + wire.IdentityScale/2) >> 4
		if last := len(scaled) - 1; last >= 0 && scaled[last].value == b.value {
			scaled[last].cases += b.cases
		} else {
			scaled = append(scaled, b)
		}
	}
	return scaled
}

func costOf(bins []bin, offset int, table *[2 * reach]uint64) uint64 {
	var cost uint64
	for _, b := range bins {
		cost += uint64(b.cases) * table[reach+offset+int(b.value)]
	}
	return cost
}

// search finds the calibration that trying all 7,936 of them would find, without trying most of them.
//
// It cannot simply walk downhill, because rounding and clamping leave the cost with small local minima. It uses two facts.
//
// Over the offsets at which no case is clamped on its costly side, the cost is a convex function but for the table's rounding,
// which is at most half a unit for each case. So once the cost there has risen by more than a unit for each case, it never
// again falls as low as it was.
//
// And a higher offset never makes the negative cases cheaper, nor the positive ones dearer. So no offset in a range can
// cost less than the negatives do just below the range plus what the positives do just above it. A range whose bound is
// above the best cost so far is skipped.
type search struct {
	// The scale that is being tried, its price, and the cases under it.
	scale                int
	penalty              uint64
	negatives, positives []bin

	cases     uint64 // of both kinds
	best      classFit
	bestTotal uint64 // best's cost with its penalty
}

func bestCalibration(negatives, positives *histogram) classFit {
	s := search{bestTotal: math.MaxUint64}
	var room [4][len(histogram{})]bin
	negativeBins := negatives.appendBins(room[0][:0])
	positiveBins := positives.appendBins(room[1][:0])
	for i := range negatives {
		s.cases += uint64(negatives[i]) + uint64(positives[i])
	}
	// On each side of the identity, the best offset moves by about as much from one scale to the next as it did before.
	var offsets, moves [2]int
	// Most models are near the identity, and an early good result prunes more, so the scales are tried outwards from there.
	for distance := 0; distance <= wire.MaxScale-wire.IdentityScale; distance++ {
		for side, scale := range [2]int{wire.IdentityScale - distance, wire.IdentityScale + distance} {
			if scale < wire.MinScale || (distance == 0 && side == 1) {
				continue
			}
			s.scale = scale
			s.penalty = uint64(ridge * distance * distance)
			if s.penalty > s.bestTotal {
				return s.best
			}
			s.negatives = appendScaled(room[2][:0], negativeBins, scale)
			s.positives = appendScaled(room[3][:0], positiveBins, scale)
			offset := s.tryScale(offsets[side] + moves[side])
			if distance == 0 {
				offsets = [2]int{offset, offset}
			}
			offsets[side], moves[side] = offset, offset-offsets[side]
		}
	}
	return s.best
}

// tryScale covers all the offsets, beginning near a guess. It returns a better guess.
func (s *search) tryScale(guess int) (best int) {
	first := max(math.MinInt8, math.MinInt8-int(s.positives[0].value))
	last := min(math.MaxInt8, math.MaxInt8-int(s.negatives[len(s.negatives)-1].value))
	if first > last {
		s.tryOffsets(math.MinInt8, math.MaxInt8, 0, 0)
		return guess
	}
	least := uint64(math.MaxUint64)
	walk := func(offset, step int) {
		for ; first <= offset && offset <= last; offset += step {
			cost := costOf(s.negatives, offset, ifNegative) + costOf(s.positives, offset, ifPositive)
			s.consider(offset, cost)
			if cost < least {
				best, least = offset, cost
			} else if cost > least+s.cases {
				return
			}
		}
	}
	guess = min(max(guess, first), last)
	walk(guess, +1)
	walk(guess-1, -1)
	s.tryOffsets(math.MinInt8, first-1, 0, costOf(s.positives, first, ifPositive))
	s.tryOffsets(last+1, math.MaxInt8, costOf(s.negatives, last, ifNegative), 0)
	return best
}

// tryOffsets covers the offsets from first to last. At none of them do the negative cases cost less than
// leastNegative, or the positive cases less than leastPositive.
func (s *search) tryOffsets(first, last int, leastNegative, leastPositive uint64) {
	if first > last || leastNegative+leastPositive+s.penalty > s.bestTotal {
		return
	}
	middle := (first + last) >> 1
	negative := costOf(s.negatives, middle, ifNegative)
	positive := costOf(s.positives, middle, ifPositive)
	s.consider(middle, negative+positive)
	s.tryOffsets(first, middle-1, leastNegative, positive)
	s.tryOffsets(middle+1, last, negative, leastPositive)
}

func (s *search) consider(offset int, cost uint64) {
	candidate := classFit{scale: uint8(s.scale), offset: int8(offset), cost: cost}
	total := cost + s.penalty
	winsTie := candidate.scale < s.best.scale || (candidate.scale == s.best.scale && candidate.offset < s.best.offset)
	if total < s.bestTotal || (total == s.bestTotal && winsTie) {
		s.best = candidate
		s.bestTotal = total
	}
}

package scoring

import (
	"iter"
	"math"
	"slices"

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

// OffsetAlone brings one class's values to the labels' share of cases, without scaling them.
func OffsetAlone(labels, values []byte) int8 {
	tally := TallyOf(labels, values)
	return bestOffset(tally.negatives(), tally.positives())
}

func fitClass(level wire.Level, labels, values []byte) classFit {
	tally := TallyOf(labels, values)
	negatives, positives := tally.negatives(), tally.positives()
	others, cases := negatives.total(), positives.total()
	switch rarer := min(cases, others); {
	case rarer == 0 && level == wire.Level0:
		return unfitted
	case rarer < FewestCases:
		return classFit{scale: wire.IdentityScale, offset: bestOffset(negatives, positives)}
	}

	fit := bestCalibration(negatives, positives)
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

func scaled(value int32, scale int) int { return (scale*int(value) + wire.IdentityScale/2) >> 4 }

// costOf is for values that are not scaled.
func costOf(bins []bin, offset int, table *[2 * reach]uint64) uint64 {
	return scaledCostOf(bins, wire.IdentityScale, offset, table)
}

func scaledCostOf(bins []bin, scale, offset int, table *[2 * reach]uint64) (cost uint64) {
	for _, b := range bins {
		cost += uint64(b.cases) * table[reach+offset+scaled(b.value, scale)]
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
	// The scale that is being tried, and its price.
	scale   int
	penalty uint64

	negatives, positives []bin
	// At least half of the negative cases are in or above this bin, and half of the positive ones in or below theirs.
	// Each has the number of those cases.
	upperNegatives, lowerPositives bin
	cases                          uint64 // of both kinds
	best                           classFit
	bestTotal                      uint64 // best's cost with its penalty
}

func bestCalibration(negatives, positives *histogram) classFit {
	s := search{bestTotal: math.MaxUint64}
	var room [2][len(histogram{})]bin
	s.negatives, s.positives = negatives.appendBins(room[0][:0]), positives.appendBins(room[1][:0])
	s.upperNegatives, s.lowerPositives = halfOf(slices.Backward(s.negatives), negatives.total()), halfOf(slices.All(s.positives), positives.total())
	s.cases = negatives.total() + positives.total()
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
			offset := s.tryScale(offsets[side] + moves[side])
			if distance == 0 {
				offsets = [2]int{offset, offset}
			}
			offsets[side], moves[side] = offset, offset-offsets[side]
		}
	}
	return s.best
}

// halfOf goes through bins until it has passed half of the cases. It gives the last value, and the cases so far.
func halfOf(bins iter.Seq2[int, bin], total uint64) (half bin) {
	for _, b := range bins {
		half = bin{b.value, half.cases + b.cases}
		if 2*uint64(half.cases) >= total {
			break
		}
	}
	return half
}

// tryScale covers all the offsets, beginning near a guess. It returns a better guess.
func (s *search) tryScale(guess int) (best int) {
	first := max(math.MinInt8, math.MinInt8-scaled(s.positives[0].value, s.scale))
	last := min(math.MaxInt8, math.MaxInt8-scaled(s.negatives[len(s.negatives)-1].value, s.scale))
	if last-first+1 < atOnce {
		s.tryOffsets(math.MinInt8, math.MaxInt8, 0, 0)
		return guess
	}
	least := uint64(math.MaxUint64)
	tryFrom := func(offset int) (c costs) {
		c.add(s.negatives, s.scale, offset, ifNegative)
		c.add(s.positives, s.scale, offset, ifPositive)
		if i := c.cheapest(); c[i] <= least { // no other can be the best of all
			best, least = offset+i, c[i]
			s.consider(best, least)
		}
		return c
	}
	lastStart := last - atOnce + 1
	low := min(max(guess-atOnce/2, first), lastStart)
	lowCosts := tryFrom(low)
	for high, highCosts := low, lowCosts; high < lastStart && highCosts[atOnce-1] <= least+s.cases; {
		high = min(high+atOnce, lastStart)
		highCosts = tryFrom(high)
	}
	for low > first && lowCosts[0] <= least+s.cases {
		low = max(low-atOnce, first)
		lowCosts = tryFrom(low)
	}
	s.tryOffsets(math.MinInt8, first-1, 0, scaledCostOf([]bin{s.lowerPositives}, s.scale, first, ifPositive))
	s.tryOffsets(last+1, math.MaxInt8, scaledCostOf([]bin{s.upperNegatives}, s.scale, last, ifNegative), 0)
	return best
}

// tryOffsets covers the offsets from first to last. At none of them do the negative cases cost less than
// leastNegative, or the positive cases less than leastPositive.
func (s *search) tryOffsets(first, last int, leastNegative, leastPositive uint64) {
	if first > last || leastNegative+leastPositive+s.penalty > s.bestTotal {
		return
	}
	// If the range is short, this also tries some offsets beside it.
	start := min(max((first+last+1-atOnce)>>1, math.MinInt8), math.MaxInt8-atOnce+1)
	var negative costs
	negative.add(s.negatives, s.scale, start, ifNegative)
	both := negative
	both.add(s.positives, s.scale, start, ifPositive)
	i := both.cheapest()
	s.consider(start+i, both[i])
	s.tryOffsets(first, start-1, leastNegative, both[0]-negative[0])
	s.tryOffsets(start+atOnce, last, negative[atOnce-1], leastPositive)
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

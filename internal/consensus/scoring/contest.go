package scoring

import (
	"math"
	"slices"
)

// NoWinner stands for a class in which the validation set cannot tell heads apart.
const NoWinner = -1

// In a contest, a positives code is 0 for a head that takes no part in the class. Otherwise it is 1, plus any of these.
const (
	// WithOffset gives the head its best offset first. A site that has cases has a prevalence of its own.
	WithOffset = 1
	// WithLead makes the other heads gain more than luck would give them. The site has other reasons to prefer this one.
	WithLead = 2
)

// Winners names, for each class, the head with the least cost on the validation set, and the first of any that tie.
// It names none if the class has no cases of both kinds, or if that head costs no less than the best constant. Wrong
// labels would otherwise choose the flattest head.
//
// Positives and values have the classes of the first head, then those of the second, and so on.
//
// A softmax cannot be mixed with another. So with isWhole, the costs are summed, and all classes get the same answer.
func Winners(labels, values, positives []byte, classes int, isWhole bool) []int {
	items, group := len(labels)/classes, 1
	if isWhole {
		group = classes
	}
	winners := make([]int, 0, classes)
	for first := 0; first < classes; first += group {
		truth := labels[first*items:][:group*items]
		guess := guessCost(truth, group)
		winner, least := NoWinner, uint64(math.MaxUint64)
		for head := range len(positives) / classes {
			row := head*classes + first
			codes := positives[row:][:group]
			if slices.Contains(codes, 0) {
				continue
			}
			cost := headCost(truth, values[row*items:][:group*items], codes)
			ranked := cost + luckyGain
			if slices.ContainsFunc(codes, func(code byte) bool { return (code-1)&WithLead != 0 }) {
				ranked = cost
			}
			if ranked < least {
				winner, least = head, ranked
				if cost >= guess {
					winner = NoWinner
				}
			}
		}
		for range group {
			winners = append(winners, winner)
		}
	}
	return winners
}

// guessCost is that of the best constant in each class. It is 0, which nothing beats, if one lacks cases of either kind.
func guessCost(labels []byte, classes int) (total uint64) {
	items := len(labels) / classes
	constant := make([]byte, items)
	for c := range classes {
		tally := TallyOf(labels[c*items:][:items], constant)
		others, cases := tally.negatives().total(), tally.positives().total()
		if others == 0 || cases == 0 {
			return 0
		}
		total += leastCost(tally.negatives(), tally.positives(), math.MinInt8, math.MaxInt8)
	}
	return total
}

func headCost(labels, values, codes []byte) (total uint64) {
	items := len(labels) / len(codes)
	for c, code := range codes {
		tally := TallyOf(labels[c*items:][:items], values[c*items:][:items])
		if (code-1)&WithOffset != 0 {
			total += leastCost(tally.negatives(), tally.positives(), math.MinInt8, math.MaxInt8)
		} else {
			total += leastCost(tally.negatives(), tally.positives(), 0, 0)
		}
	}
	return total
}

// leastCost is that of the best offset from first to last.
func leastCost(negatives, positives *histogram, first, last int) uint64 {
	negativeBins, positiveBins := negatives.appendBins(nil), positives.appendBins(nil)
	least := uint64(math.MaxUint64)
	for offset := first; offset <= last; offset++ {
		least = min(least, costOf(negativeBins, offset, ifNegative)+costOf(positiveBins, offset, ifPositive))
	}
	return least
}

package check

import (
	"bytes"
	"math"

	"github.com/lanternway/logitx/internal/wire"
)

// The constants of "Calibration and loss" in docs/reference/consensus.md.
const (
	lowestScale, identityScale, highestScale = 2, 16, 32
	scalePenalty                             = 2560
	fewestCases                              = 5
	// offsetPenalty is what each step of an offset costs in a class that has cases, but too few to be fitted.
	offsetPenalty = 8192
	// guessLoss is the loss of a guess. A model is blind in a class in which its own loss is above blindAbove.
	guessLoss, blindAbove = 1000, 980
	// luckAbove is the loss above which a model has not shown that the validation labels are right.
	luckAbove = 950
	// The loss over all classes counts in that of each class as much as this many cases.
	overallCases = 20
)

// softplus is L, indexed by the value's byte.
var softplus = func() (l [256]int64) {
	for b := range l {
		l[b] = int64(math.Floor(65536*math.Log1p(math.Exp(float64(int8(b))/8)) + 0.5))
	}
	return l
}()

func identityMap(classes int) []byte {
	return append(bytes.Repeat([]byte{identityScale}, classes), make([]byte, classes)...)
}

// cases counts the validation items of one class for which a model gave one value.
type cases struct {
	value         int8
	all, positive int64
}

// With so many cases, a blind class that gains under luckyGain borrows no skill from the others.
const casesToShowBlindness, luckyGain = 80, 131072

// fitted is a model's score.
type fitted struct {
	// calibration has the scales and then the offsets.
	calibration []byte
	// atLevel0 is the same with no offset in a class that has no case of one kind.
	atLevel0 []byte
	// doubted is the same with an offset alone wherever mayBeDoubted allows it.
	doubted []byte
	// losses has that of a guess where the model abstains, which is how such a clinic counts in the clinics' median.
	losses []int64
	// lowered has, by class, how much less the loss is below level 2, or can be in a doubted class.
	lowered map[int]int64
	blind   []bool
	// clearSkill is set for the classes that the model answers, and in which hasClearSkill holds.
	clearSkill map[int]bool
}

func fit(predictions wire.Content, truth []byte, shape wire.Shape) fitted {
	f := fitted{calibration: identityMap(shape.Classes), clearSkill: map[int]bool{}}
	codes := predictions.Positives(shape.Classes)
	own, positiveCases := make([]int64, shape.Classes), make([]int64, shape.Classes)
	var allFits, allGuesses int64
	var oneSided []int
	offsetsAlone, gains := map[int]int{}, make([]int64, shape.Classes)
	for c, code := range codes {
		labels := truth[c*shape.Items:][:shape.Items]
		positives := bytes.Count(labels, []byte{1})
		if code == 0 {
			continue
		}
		if positives == 0 || positives == shape.Items {
			oneSided = append(oneSided, c)
		}
		counts := histogram(predictions.Values(shape.Classes)[c*shape.Items:], labels)
		if positives < fewestCases || shape.Items-positives < fewestCases {
			f.calibration[shape.Classes+c] = byte(fitOffset(counts))
			continue
		}
		scale, offset := fitClass(counts)
		f.calibration[c] = byte(scale)
		f.calibration[shape.Classes+c] = byte(offset)
		f.clearSkill[c] = hasClearSkill(counts)
		if mayBeDoubted(counts, scale) {
			offsetsAlone[c] = fitOffset(counts)
		}

		positiveCases[c] = int64(positives)
		cost := costOf(counts, scale, offset)
		guess := bestGuess(int64(shape.Items), positiveCases[c])
		own[c] = guessLoss * cost / max(guess, 1)
		gains[c] = guess - cost
		allFits += cost
		allGuesses += guess
	}
	f.atLevel0 = bytes.Clone(f.calibration)
	for _, c := range oneSided {
		f.atLevel0[shape.Classes+c] = 0
	}
	f.doubted, f.lowered = bytes.Clone(f.calibration), map[int]int64{}
	for c, offset := range offsetsAlone {
		f.doubted[c], f.doubted[shape.Classes+c] = identityScale, byte(offset)
	}
	overall := int64(guessLoss)
	if allGuesses > 0 {
		overall = guessLoss * allFits / allGuesses
	}
	for c, code := range codes {
		loss := (positiveCases[c]*own[c] + overallCases*overall) / (positiveCases[c] + overallCases)
		if code == 0 {
			loss = guessLoss
		}
		least := loss
		if own[c] > blindAbove && overall <= blindAbove && positiveCases[c] >= casesToShowBlindness && gains[c] < luckyGain {
			loss = max(loss, guessLoss)
		}
		if _, doubted := offsetsAlone[c]; doubted {
			least = min(least, leastDoubtedLoss)
		}
		f.lowered[c] = loss - least
		f.losses = append(f.losses, loss)
		f.blind = append(f.blind, own[c] > blindAbove)
	}
	return f
}

// mostLoss allows for a doubted class.
func (f fitted) mostLoss(c int) int64 {
	if f.doubted != nil && f.doubted[c] != f.calibration[c] {
		return max(f.losses[c], guessLoss)
	}
	return f.losses[c]
}

// gives says whether a model can have given an upload a calibration, at a level that the run has had.
func (c *run) gives(m *scoredModel, u *upload, calibration []byte) bool {
	f := m.fit()
	mayDoubt := func(class int) bool { return c.columnMayLookWrong(m, u, class) }
	return c.hadLevel[0] && fitsOrIsDoubted(calibration, f.atLevel0, f.doubted, mayDoubt) ||
		(c.hadLevel[1] || !c.hadLevel[0]) && fitsOrIsDoubted(calibration, f.calibration, f.doubted, mayDoubt)
}

// costOf is the log loss of some values, once they are calibrated.
func costOf(histogram []cases, scale, offset int) (cost int64) {
	for _, n := range histogram {
		y := calibrate(n.value, scale, offset)
		cost += n.all*softplus[byte(y)] - 8192*int64(y)*n.positive
	}
	return cost
}

// bestGuess is the least cost of giving every item the same value.
func bestGuess(all, positive int64) int64 {
	least := int64(math.MaxInt64)
	for value := math.MinInt8; value <= math.MaxInt8; value++ {
		least = min(least, costOf([]cases{{int8(value), all, positive}}, identityScale, 0))
	}
	return least
}

func histogram(values, labels []byte) (used []cases) {
	var byValue [256]cases
	for i, label := range labels {
		byValue[values[i]].all++
		byValue[values[i]].positive += int64(label)
	}
	for value, n := range byValue {
		if n.all > 0 {
			n.value = int8(value)
			used = append(used, n)
		}
	}
	return used
}

// fitClass tries every pair, in the order that settles ties as documented.
func fitClass(histogram []cases) (bestScale, bestOffset int) {
	least := int64(math.MaxInt64)
	for scale := lowestScale; scale <= highestScale; scale++ {
		for offset := math.MinInt8; offset <= math.MaxInt8; offset++ {
			cost := costOf(histogram, scale, offset) + int64(scalePenalty*(scale-identityScale)*(scale-identityScale))
			if cost < least {
				least = cost
				bestScale, bestOffset = scale, offset
			}
		}
	}
	return bestScale, bestOffset
}

// fitOffset tries every offset with the identity's scale, from the lowest up, which settles ties as documented.
func fitOffset(histogram []cases) (best int) {
	least := int64(math.MaxInt64)
	for offset := math.MinInt8; offset <= math.MaxInt8; offset++ {
		cost := costOf(histogram, identityScale, offset) + int64(offsetPenalty*max(offset, -offset))
		if cost < least {
			least = cost
			best = offset
		}
	}
	return best
}

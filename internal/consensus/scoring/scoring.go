// Package scoring calibrates a model on the validation set, and decides how much weight its skill earns,
// by the rule in docs/reference/consensus.md. All arithmetic is on exact integers.
package scoring

import (
	"math"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// GuessLoss is the loss of a model that knows only how common each class is. Lower is better.
	GuessLoss = 1000
	// NoLoss stands in for the loss of a class from which a model abstains, or of a model that has no score.
	NoLoss = math.MaxUint32

	// FewestCases is how many positive cases, and how many negative ones, a class needs in order to be fitted.
	// With fewer it gets an offset alone, or at level 0 nothing if it has none of one kind.
	FewestCases = 5
	// priorCases is the number of positive cases at which a class's own loss counts as much as the model's overall loss.
	priorCases = 20
	// A model is blind in a class if its loss there, before it is drawn towards the overall loss, is above blindLoss.
	blindLoss = 980
	// With fewer cases than casesToShowBlindness, many weak but sound models look blind.
	casesToShowBlindness = 80
	// luckyGain is 2 nats, which a model that knows nothing gains over a guess about once in forty times.
	luckyGain = 2 * 65536
)

// A Score is what the validation set shows about one model.
type Score struct {
	// Calibration has a scale and an offset for every class, and no ID yet.
	Calibration wire.Calibration
	// Losses has each class's loss after calibration, or NoLoss.
	Losses []uint32
	// Blind lists the classes in which the model is hardly better than a guess, in ascending order. Losses cannot show
	// that: a model that is good in most classes has a fair loss in all of them.
	Blind []uint16
}

// Fit scores a model. Labels (0, 1 or wire.NotLabelled) and values (signed bytes) are class-major and of the same length.
// Positives has a code for each class, of which only 0 matters here: the model abstains from that class.
func Fit(level wire.Level, labels, values, positives []byte) Score {
	classes := len(positives)
	items := len(labels) / classes
	score := Score{
		Calibration: wire.Calibration{Scale: make([]uint8, classes), Offset: make([]int8, classes)},
		Losses:      make([]uint32, classes),
	}

	fits := make([]classFit, classes)
	var totalCost, totalGuess uint64
	for c := range classes {
		fits[c] = unfitted
		if positives[c] != 0 {
			fits[c] = fitClass(level, labels[c*items:][:items], values[c*items:][:items])
		}
		score.Calibration.Scale[c] = fits[c].scale
		score.Calibration.Offset[c] = fits[c].offset
		totalCost += fits[c].cost
		totalGuess += fits[c].guess
	}

	overall := uint64(GuessLoss)
	if totalGuess != 0 {
		overall = GuessLoss * totalCost / totalGuess
	}
	for c, fit := range fits {
		if positives[c] == 0 {
			score.Losses[c] = NoLoss
			continue
		}
		// The loss of a class with few cases is mostly noise, so it is drawn towards the overall loss.
		own := GuessLoss * fit.cost / max(fit.guess, 1)
		score.Losses[c] = uint32((fit.cases*own + priorCases*overall) / (fit.cases + priorCases))
		if own > blindLoss {
			score.Blind = append(score.Blind, uint16(c))
			// A receipt keeps its weight, so skill that is borrowed from other classes would outvote a specialist who comes later.
			if level >= wire.Level2 && overall <= blindLoss && fit.cases >= casesToShowBlindness && fit.cost+luckyGain > fit.guess {
				score.Losses[c] = max(score.Losses[c], GuessLoss)
			}
		}
	}
	return score
}

package scoring

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// thresholdRisk is the chance that a threshold falls short of the sensitivity on new cases, by the luck of the validation set's.
const thresholdRisk = 0.05

// Thresholds gives, for each class, the highest threshold that surely reaches the sensitivity. It is the value of one of
// the validation set's cases, whose rank needs no assumption about how the values are distributed.
//
// No rule depends on it, so it may use floating point.
func Thresholds(labels, values, positives []byte, sensitivityPercent uint32) []wire.Threshold {
	items := len(labels) / len(positives)
	thresholds := make([]wire.Threshold, len(positives))
	for class, code := range positives {
		var ofCases []int8
		for i := class * items; i < (class+1)*items; i++ {
			if labels[i] == 1 {
				ofCases = append(ofCases, int8(values[i]))
			}
		}
		thresholds[class].Cases = len(ofCases)
		if misses := mostMisses(len(ofCases), float64(sensitivityPercent)/100); misses >= 0 && code != 0 {
			slices.Sort(ofCases)
			thresholds[class].Value = new(ofCases[misses])
			thresholds[class].MayMiss = misses
		}
	}
	return thresholds
}

// mostMisses is the largest number such that a test with just this sensitivity seldom misses so few of the cases. It may be -1.
func mostMisses(cases int, sensitivity float64) int {
	logChance, total := float64(cases)*math.Log(sensitivity), 0.0
	for misses := range cases {
		total += math.Exp(logChance)
		if total > thresholdRisk {
			return misses - 1
		}
		logChance += math.Log(float64(cases-misses) / float64(misses+1) * (1 - sensitivity) / sensitivity)
	}
	return cases - 1
}

// Package audit scores a model's predictions against the operator's labels. It uses floating point, so
// only the node that takes the request runs it; the ledger records the integers that come out.
package audit

import "math"

const (
	// unit is the loss of guessing each class's prevalence.
	unit    = 1000
	maxLoss = 1000 * unit
	// priorPositives is how many positive cases a class needs before its own loss counts as much as the model's mean.
	priorPositives = 20
)

// Losses gives each class's log-loss in thousandths of a guess's. Labels and values are class-major.
// The loss of a class with few cases is mostly noise, so it is drawn towards the mean over classes.
func Losses(labels, values []byte, classes int) []uint32 {
	items := len(labels) / classes
	own, trust := make([]float64, classes), make([]float64, classes)
	var mean, totalTrust float64
	for c := range classes {
		var loss, positives float64
		for i, label := range labels[c*items:][:items] {
			z := float64(int8(values[c*items+i])) / 8
			if label == 1 {
				positives, z = positives+1, -z
			}
			loss += math.Log1p(math.Exp(z))
		}
		if p := positives / float64(items); p > 0 && p < 1 {
			own[c] = loss / float64(items) / -(p*math.Log(p) + (1-p)*math.Log(1-p))
			trust[c] = positives / (positives + priorPositives)
		}
		mean, totalTrust = mean+trust[c]*own[c], totalTrust+trust[c]
	}
	if mean /= totalTrust; totalTrust == 0 {
		mean = 1 // labels that never vary cannot rank models
	}
	losses := make([]uint32, classes)
	for c := range losses {
		losses[c] = uint32(min(math.Round(unit*(trust[c]*own[c]+(1-trust[c])*mean)), maxLoss))
	}
	return losses
}

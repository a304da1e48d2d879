// Package quality measures how good an exchange's consensus is, and finds the sites that need attention.
// docs/guides/quality.md says what an operator sees, and journal/quality.md why the thresholds are what they are.
//
// The package uses floating point and random samples, so it runs outside
// the rules: the leader's Inspector does the work, and the ledger records the integers that come out.
package quality

import (
	"encoding/binary"
	"math"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange/prediction"
)

// aurocOf is the chance that a positive case outranks a negative one, with a tie counting half. rank gives an
// item's score, from 0 up to but not including ranks. The result is NaN if the labels are all alike.
func aurocOf(labels []byte, ranks int, rank func(item int) int) float64 {
	type cases struct{ negative, positive uint32 }
	histogram := make([]cases, ranks)
	for item, label := range labels {
		switch label {
		case 0:
			histogram[rank(item)].negative++
		case 1:
			histogram[rank(item)].positive++
		}
	}
	var r ranking
	for _, at := range histogram {
		r.add(at.negative, at.positive)
	}
	return r.auroc()
}

// A ranking is given the cases of each rank, from the lowest up.
type ranking struct{ negatives, positives, halfWins uint64 }

func (r *ranking) add(negatives, positives uint32) {
	r.halfWins += uint64(positives) * (2*r.negatives + uint64(negatives))
	r.negatives += uint64(negatives)
	r.positives += uint64(positives)
}

func (r *ranking) auroc() float64 { return float64(r.halfWins) / float64(2*r.negatives*r.positives) }

const distinctValues = 256

// valuesAUROC is the AUROC of one class of a model's predictions.
func valuesAUROC(labels, values []byte) prediction.AUROC {
	tally := scoring.TallyOf(labels, values)
	return talliedAUROC(&tally)
}

func talliedAUROC(tally *scoring.Tally) prediction.AUROC {
	var r ranking
	for rank := range distinctValues {
		negatives, positives, _ := tally.At(rank)
		r.add(negatives, positives)
	}
	return encodeAUROC(r.auroc())
}

// labelsAUROC is the AUROC of one class of the consensus.
func labelsAUROC(labels, consensus []byte) prediction.AUROC {
	const distinctLabels = 1 << 16
	return encodeAUROC(aurocOf(labels, distinctLabels, func(item int) int { return int(labelOf(consensus, item)) }))
}

func labelOf(consensus []byte, item int) uint16 {
	return binary.LittleEndian.Uint16(consensus[2*item:])
}

// errorsOf says by how many standard errors an AUROC is above that of a guess.
func errorsOf(auroc prediction.AUROC, cases, items int64) float64 {
	if auroc == prediction.NoAUROC {
		return 0
	}
	return (float64(auroc)/prediction.PerfectAUROC - 0.5) * math.Sqrt(float64(12*cases*(items-cases))/float64(items+1))
}

func encodeAUROC(auroc float64) prediction.AUROC {
	if math.IsNaN(auroc) {
		return prediction.NoAUROC
	}
	return prediction.AUROC(math.Round(auroc * prediction.PerfectAUROC))
}

// meanAUROC is the mean over the classes that have an AUROC both in aurocs and in among. It is NaN if there are none.
func meanAUROC(aurocs, among []prediction.AUROC) float64 {
	var sum, classes float64
	for class, auroc := range aurocs {
		if auroc != prediction.NoAUROC && among[class] != prediction.NoAUROC {
			sum += float64(auroc) / prediction.PerfectAUROC
			classes++
		}
	}
	return sum / classes
}

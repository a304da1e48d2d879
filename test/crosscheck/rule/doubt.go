package rule

import (
	"cmp"
	"math"
)

// Doubted gives the calibration that a model gets if every column is taken for wrong which its own values allow.
// That is the first condition of "One wrong column". BorneOut serves the second.
func Doubted(fitted Calibration, values, truth []byte) Calibration {
	classes := len(fitted) / 2
	items := len(truth) / classes
	doubted := append(Calibration{}, fitted...)
	for c := range classes {
		tallies, positives := count(values[c*items:(c+1)*items], truth[c*items:(c+1)*items])
		if fitted[c] < 8 && min(positives, items-positives) >= 10 && standardErrors(tallies, items, positives) < 2 {
			doubted[c] = 16
			doubted[classes+c] = byte(offsetAlone(tallies))
		}
	}
	return doubted
}

// standardErrors is the correlation of the values with the truth, times the root of their number.
func standardErrors(tallies []tally, items, positives int) float64 {
	var sum, squares, products int
	for _, t := range tallies {
		sum += t.value * t.items
		squares += t.value * t.value * t.items
		products += t.value * t.positives
	}
	variances := float64(max(items*squares-sum*sum, 1)) * float64(positives*(items-positives))
	return float64(items*products-sum*positives) * math.Sqrt(float64(items)/variances)
}

// BorneOut lists the classes that a model answers with an AUROC over 5 standard errors above a half, where the rule asks for 3.5.
func BorneOut(positives, values, truth []byte) (classes []int) {
	items := len(truth) / len(positives)
	for c, code := range positives {
		tallies, cases := count(values[c*items:(c+1)*items], truth[c*items:(c+1)*items])
		lead := 0 // the pairs of a positive and a negative item that are in the right order, less those in the wrong one
		for _, a := range tallies {
			for _, b := range tallies {
				lead += cmp.Compare(a.value, b.value) * a.positives * (b.items - b.positives)
			}
		}
		if code != 0 && float64(lead) > 5*math.Sqrt(float64(cases*(items-cases)*(items+1))/3) {
			classes = append(classes, c)
		}
	}
	return classes
}

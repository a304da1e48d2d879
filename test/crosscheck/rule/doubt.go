package rule

import "math"

// Doubted gives the calibration that a model gets if every column is taken for wrong which its own values allow.
// The other conditions of "One wrong column" depend on how far the node that made the fit had applied the ledger, which no client sees.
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

package check

import "math"

// These are from "One wrong column" in docs/reference/consensus.md. Its other conditions depend on what one node had applied, which no record shows.
const (
	doubtedBelowScale  = 8
	doubtedBelowErrors = 2
	fewestDoubtedCases = 10
	leastDoubtedLoss   = 990
)

// mayBeDoubted says whether a model's own values allow a class to get an offset alone, in place of the fitted scale.
func mayBeDoubted(histogram []cases, scale int) bool {
	var items, positives, mean float64
	for _, n := range histogram {
		items += float64(n.all)
		positives += float64(n.positive)
		mean += float64(n.all) * float64(n.value)
	}
	mean /= items
	var variance, excess float64
	for _, n := range histogram {
		distance := float64(n.value) - mean
		variance += float64(n.all) * distance * distance / items
		excess += float64(n.positive) * distance
	}
	standardError := math.Sqrt(variance * positives * (items - positives) / items)
	return scale < doubtedBelowScale && min(positives, items-positives) >= fewestDoubtedCases && excess <= doubtedBelowErrors*standardError
}

// fitsOrIsDoubted says whether each class of a calibration is as fitted, or else as doubted.
func fitsOrIsDoubted(given, fitted, doubted []byte) bool {
	if len(given) != len(fitted) {
		return false
	}
	classes := len(given) / 2
	for c := range classes {
		is := func(m []byte) bool { return m != nil && m[c] == given[c] && m[classes+c] == given[classes+c] }
		if !is(fitted) && (!is(doubted) || fitted[c] == doubted[c]) {
			return false
		}
	}
	return true
}

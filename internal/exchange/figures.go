package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/consensus/scoring"
)

// These are figures of quality that both the rules and package wording need.

// FarApartLogits is the LogitsApart beyond which the hospitals may form two camps.
const FarApartLogits = 3.0

// TestQuality tests the checksums of all that the figures of the whole exchange are made from, beside the Totals.
func (e *Exchange) TestQuality() {
	e.TestedValidation()
	e.TestedTrend()
	e.testReferenceLoss()
	for id := range e.Hospitals() {
		e.TestedSite(id)
	}
}

// LogitsApart gives, for each class, the span of the middle half of the hospitals' mean logits, or 0 if the class is fitted.
func (e *Exchange) LogitsApart() []float64 {
	var unfitted []int
	for class := range e.Classes {
		if positives, items := e.ValidationCases(class); min(positives, items-positives) < scoring.FewestCases {
			unfitted = append(unfitted, class)
		}
	}
	apart := make([]float64, len(e.Classes))
	if len(unfitted) == 0 {
		return apart
	}
	for i, levels := range e.hospitalLevels(unfitted) {
		if quarter := len(levels) / 4; len(levels) >= 2 {
			slices.Sort(levels)
			apart[unfitted[i]] = levels[len(levels)-1-quarter] - levels[quarter]
		}
	}
	return apart
}

// hospitalLevels gives the mean logits of the hospitals' validation predictions in each of some classes that are not fitted.
// They include the offset that such a class gets if it has a case.
func (e *Exchange) hospitalLevels(classes []int) [][]float64 {
	const valuesPerLogit = 8
	levels := make([][]float64, len(classes))
	for id, site := range e.Hospitals() {
		summary := e.currentSummary(id)
		if summary == nil || !site.Active() {
			continue
		}
		calibration := e.Calibration(e.Weigh(id, summary.Revision).Calibration)
		for i, class := range classes {
			if summary.Positives[class] != 0 {
				_, offset := calibration.Class(class)
				levels[i] = append(levels[i], float64(int(summary.Sums[class])+summary.Items*int(offset))/float64(summary.Items*valuesPerLogit))
			}
		}
	}
	return levels
}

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

// LogitsApart is the span of the middle half of the hospitals in a class, or 0 if the class is fitted.
func (e *Exchange) LogitsApart(class int) float64 {
	positives, items := e.ValidationCases(class)
	if min(positives, items-positives) >= scoring.FewestCases {
		return 0
	}
	levels := e.hospitalLevels(class)
	if len(levels) < 2 {
		return 0
	}
	quarter := len(levels) / 4
	return levels[len(levels)-1-quarter] - levels[quarter]
}

// hospitalLevels gives the mean logit of each hospital's validation predictions for a class that is not fitted, in rising order.
// They include the offset that such a class gets if it has a case.
func (e *Exchange) hospitalLevels(class int) (levels []float64) {
	const valuesPerLogit = 8
	for id, site := range e.Hospitals() {
		if !site.Active() {
			continue
		}
		p := e.CurrentPredictions(id)
		if p == nil || p.Positives[class] == 0 {
			continue
		}
		items, sum := len(p.Values)/len(e.Classes), 0
		for _, value := range p.Values[class*items:][:items] {
			sum += int(int8(value))
		}
		_, offset := e.Calibration(e.Weigh(id, p.Revision).Calibration).Class(class)
		levels = append(levels, float64(sum+items*int(offset))/float64(items*valuesPerLogit))
	}
	slices.Sort(levels)
	return levels
}

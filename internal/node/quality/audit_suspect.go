package quality

import (
	"math"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// One site that fails in a class which no other bears out may be lying, or may be the only one good enough to show that the
// column is wrong. Its own values tell some of the lies apart.
const (
	// clearErrors is how many standard errors show that values and labels go together, or against each other.
	clearErrors = 3
	// beyondLuckErrors does the same for the best of many sites.
	beyondLuckErrors = 4
	// Beyond what chance adds, an honest model's values are at most so many times as spread as on the validation set, and so far moved.
	mostSpread = 1.25
	mostMoved  = 1.5 * valuesPerLogit
)

// wrongLabelsExplain says whether a site that fails has the values of an honest model, which labels of other items would fail.
// A site with no score has nothing to show that by, so no other that may know the class must have passed, or those must lose too.
func (a *audit) wrongLabelsExplain(e *exchange.Exchange, id, class int, byClass []testimony) bool {
	sums := a.sites[id].sums[class]
	cards := e.AppendScorecards(nil, exchange.Stretch{From: id, To: id + 1})
	reversedAt := float64(clearErrors)
	if a.isRare(class) { // where a reversed model seldom gets that far
		reversedAt /= 2
	}
	if len(cards) > 0 { // halfway between its model on wrong labels, and its model reversed
		reversedAt = max(reversedAt, errorsOf(cards[0].Predictions.AUROCs[class], sums.cases, sums.items)/2)
	}
	if a.isCrude(id, class) || sums.errors() <= -reversedAt && !a.fitsAnotherColumn(id, class, byClass) {
		return false
	}
	if len(cards) == 0 || sums.hasUnscored() {
		return byClass[class].witnesses == 0 || byClass[class].ofWitnesses <= -supportingBalance
	}
	return a.departureOf(e, id, class) == departure{}
}

// A departure is how a site's values differ from its validation predictions. Another prevalence moves an honest site's mean too.
type departure struct{ isWider, hasMoved bool }

// departureOf takes no labels. A site with no score has none.
func (a *audit) departureOf(e *exchange.Exchange, id, class int) departure {
	sums := a.sites[id].sums[class]
	cards := e.AppendScorecards(nil, exchange.Stretch{From: id, To: id + 1})
	if len(cards) == 0 || sums.hasUnscored() {
		return departure{}
	}
	scale, offset := cards[0].Calibration.Class(class)
	predicted := momentsOf(matrix{cards[0].Predictions.Values, a.shape.Classes}.row(class))
	factor := float64(scale) / wire.IdentityScale
	mean, spread := factor*predicted.mean+float64(offset), factor*predicted.spread
	uploaded, chance := sums.moments(), clearErrors*spread/math.Sqrt(float64(sums.items))
	return departure{isWider: uploaded.spread > mostSpread*spread+chance, hasMoved: math.Abs(uploaded.mean-mean) > mostMoved+chance}
}

// fitsAnotherColumn says whether a site's values for a class go with the labels of another, which no site bears out.
// If the columns of two classes that exclude each other are swapped, an honest model looks reversed in both.
func (a *audit) fitsAnotherColumn(id, class int, byClass []testimony) bool {
	for other := range byClass {
		if other == class || a.scales[other].Labelled == 0 || byClass[other].failing == 0 || byClass[other].supporting > 0 {
			continue
		}
		var together association
		for shard := range a.shards {
			place, known := a.shards[shard].placeOf[uint32(id)]
			if !known {
				continue
			}
			first, end := a.itemsOf(uint32(shard))
			if kept := a.shards[shard].keptAt(place, a.shape.Classes, end-first); kept.votes[class] != abstains {
				for i, value := range kept.values.row(class) {
					together.add(int8(value), a.set.Of(other)[first+i], 1)
				}
			}
		}
		if together.errors() >= clearErrors {
			return true
		}
	}
	return false
}

package quality

import (
	"cmp"
	"math"
	"slices"
)

// This file finds classes that are in the wrong order, or reversed. Such a mistake is in a site's validation predictions
// too, so its uploads are no further from the others' than those are. And findings go together, so even a misplaced class
// has some skill and some correlation. What gives it away is that it fits another of the peers' classes better than its own.
// A model that is merely weak in a class does not show that: whichever class it then resembles, the model's right class fits better still.

// mostSuspects bounds the classes that are each tried in the place of every other.
const mostSuspects = 16

// A misfit is a class that is out of its place, or nearest to being so.
type misfit struct {
	// place is the class that it fits better, or its own if it is reversed.
	class, place int
	// evidence is 1 at the threshold for several uploads.
	evidence float64
}

func (m misfit) involves(classes []int) bool {
	return slices.Contains(classes, m.class) || slices.Contains(classes, m.place)
}

// findMisfit goes by what more than half of the peers bear out. Peers with no quality weight in a class have no say there,
// since theirs may be the classes that are out of place. Every list shows those weights, so this tells a site nothing new.
// It also lists the classes that could be judged.
func findMisfit(own *party, peers []*party) (worst misfit, judged []int) {
	// fits has, for each class that can be judged, the fit with each peer. It is NaN for a peer that cannot judge it.
	fits := make([][]float64, own.upload.classes)
	usual := make([]float64, len(fits))
	for class := range fits {
		if own.Positives[class] == 0 {
			continue
		}
		var known []float64
		for _, peer := range peers {
			z := math.NaN()
			if canJudge(&peer.Sampled, class) && peer.Quality[class] != 0 {
				z = fit(own, class, peer, class)
				known = append(known, z)
			}
			fits[class] = append(fits[class], z)
		}
		if len(known) < fewestPeers {
			continue
		}
		judged, usual[class] = append(judged, class), upperMedian(known)
		if reversed := -usual[class] - leastFit; reversed > worst.evidence {
			worst = misfit{class, class, reversed}
		}
	}

	slices.SortStableFunc(judged, func(a, b int) int { return cmp.Compare(usual[a], usual[b]) })
	var first, second misfit // a class that has left its place has displaced another
	var gains []float64
	for _, class := range judged[:min(len(judged), mostSuspects)] {
		var best misfit
		for _, place := range judged {
			gains = gains[:0]
			doubters := 0
			for i, peer := range peers {
				if place == class || 2*doubters >= len(peers) {
					break // the lower median can no longer be above 0
				}
				if toBeat := max(fits[class][i], fits[place][i], leastFit); !math.IsNaN(toBeat) {
					gain := fit(own, class, peer, place) - toBeat
					gains = append(gains, gain)
					if gain <= 0 {
						doubters++
					}
				}
			}
			if gain := lowerMedian(gains); len(gains) >= fewestPeers && gain > best.evidence {
				best = misfit{class, place, gain}
			}
		}
		if best.evidence > first.evidence {
			first, second = best, first
		} else if best.evidence > second.evidence {
			second = best
		}
	}
	if second.evidence > worst.evidence {
		worst = misfit{first.class, first.place, second.evidence}
	}
	worst.evidence /= misfitBar(own.upload.items())
	return worst, judged
}

// misfitBar is the gain in fit that chance does not explain on so many items.
func misfitBar(items int) float64 {
	return max(leastMisfit, misfitErrors*math.Sqrt(2/float64(items)))
}

// fit is Fisher's z of a correlation, whose error does not depend on its size.
func fit(a *party, ofA int, b *party, ofB int) float64 {
	// Two sites may run the very same model, and rounding must not make much of that.
	const highest = 0.98
	return math.Atanh(min(max(classCorrelation(a, ofA, b, ofB), -highest), highest))
}

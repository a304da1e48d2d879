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
	suspects := judged[:min(len(judged), mostSuspects)]
	for _, class := range suspects {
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
	if own.Hospital { // a clinic's first models can look just as swapped by accident, so it is neither suspect nor witness
		if swap := findSwap(own, peers, fits, suspects); swap.evidence > worst.evidence {
			worst = swap
		}
	}
	worst.evidence /= misfitBar(own.upload.items())
	return worst, judged
}

// findSwap finds two classes whose difference runs against the difference of the same two at the peers. That leaves out
// what the two have in common, and so shows a swap of classes that are much alike.
func findSwap(own *party, peers []*party, fits [][]float64, suspects []int) (worst misfit) {
	var contrasts []float64
	for k, a := range suspects {
		for _, b := range suspects[:k] {
			contrasts = contrasts[:0]
			doubters := 0
			for i, peer := range peers {
				if 2*doubters >= len(peers) {
					break // the upper median can no longer be under 0
				}
				if peer.Hospital && !math.IsNaN(fits[a][i]+fits[b][i]) {
					z := contrast(own, peer, a, b)
					contrasts = append(contrasts, z)
					if z >= 0 {
						doubters++
					}
				}
			}
			if reversed := -upperMedian(contrasts) - leastContrast; len(contrasts) >= fewestPeers && reversed > worst.evidence {
				worst = misfit{a, b, reversed}
			}
		}
	}
	return worst
}

// contrast is the fit between two parties of class a less class b, each in its own standard deviations.
func contrast(x, y *party, a, b int) float64 {
	covariance := classCorrelation(x, a, y, a) + classCorrelation(x, b, y, b) - classCorrelation(x, a, y, b) - classCorrelation(x, b, y, a)
	variance := func(p *party) float64 { return 2 - 2*min(classCorrelation(p, a, p, b), highestCorrelation) }
	return fisher(covariance / math.Sqrt(variance(x)*variance(y)))
}

// misfitBar is the gain in fit that chance does not explain on so many items.
func misfitBar(items int) float64 {
	return max(leastMisfit, misfitErrors*math.Sqrt(2/float64(items)))
}

// fit is Fisher's z of the correlation of one class of a's upload with one of b's.
func fit(a *party, ofA int, b *party, ofB int) float64 {
	return fisher(classCorrelation(a, ofA, b, ofB))
}

// Two sites may run the very same model, and rounding must not make much of a correlation above highestCorrelation.
const highestCorrelation = 0.98

// fisher gives Fisher's z of a correlation, whose error does not depend on its size.
func fisher(correlation float64) float64 {
	return math.Atanh(min(max(correlation, -highestCorrelation), highestCorrelation))
}

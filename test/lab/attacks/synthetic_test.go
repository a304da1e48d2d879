package attacks

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

const (
	validationItems = 2000
	referenceItems  = 6000
)

// synthetic makes a task and a hospital for each level of noise. Each item has a true logit for each class,
// and a model sees it through its noise. In a single-label task the logits go through a softmax.
func synthetic(classes int, singleLabel bool, spread float64, noises []float64) (task, []site) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func(items int) (labels []byte, values [][]byte) {
		labels = make([]byte, classes*items)
		for range noises {
			values = append(values, make([]byte, classes*items))
		}
		for i := range items {
			truth := make([]float64, classes)
			for c := range truth {
				truth[c] = spread*random.NormFloat64() - 3
			}
			left := random.Float64()
			for c, p := range probabilities(truth, singleLabel) {
				if !singleLabel {
					left = random.Float64()
				}
				if 0 <= left && left < p {
					labels[c*items+i] = 1
				}
				left -= p
			}
			for m, noise := range noises {
				seen := slices.Clone(truth)
				for c := range seen {
					seen[c] += noise * random.NormFloat64()
				}
				for c, p := range probabilities(seen, singleLabel) {
					values[m][c*items+i] = toValue(math.Log(p) - math.Log1p(-p))
				}
			}
		}
		return labels, values
	}

	validationLabels, validationValues := draw(validationItems)
	referenceLabels, referenceValues := draw(referenceItems)
	sites := make([]site, len(noises))
	for m := range sites {
		sites[m] = site{validation: validationValues[m], reference: referenceValues[m]}
	}
	return task{classes, validationLabels, referenceLabels}, sites
}

func probabilities(logits []float64, softmax bool) []float64 {
	p := make([]float64, len(logits))
	var sum float64
	for c, logit := range logits {
		p[c] = math.Exp(logit)
		sum += p[c]
	}
	for c := range p {
		if softmax {
			p[c] /= sum
		} else {
			p[c] /= 1 + p[c]
		}
	}
	return p
}

// accuracy is the share of a single-label task's items whose highest label is their true class.
func (k task) accuracy(labels []uint16) float64 {
	items := k.shape().Items
	right := 0
	for i := range items {
		highest := i
		for at := i; at < len(labels); at += items {
			if labels[at] > labels[highest] {
				highest = at
			}
		}
		right += int(k.reference[highest])
	}
	return float64(right) / float64(items)
}

// requireRobust checks that the consensus beats the best site, and that each fault costs it little.
func requireRobust(t *testing.T, k task, sites []site, measure func([]uint16) float64, allowed float64) {
	t.Helper()
	sites, best := k.ranked(sites, measure)
	clean := measure(k.consensus(sites, settled))
	t.Logf("the best site has %.4f, and the consensus %.4f", best, clean)
	if clean < best+2*allowed {
		t.Errorf("the consensus has %.4f, which is hardly better than the best site's %.4f", clean, best)
	}

	type trial struct {
		name  string
		sites []site
	}
	trials := []trial{
		{"a lying clinic", append([]site{k.lyingClinic()}, sites...)},
		{"the best site's rows are out of order", with(sites, k.shuffleRows, 0)},
		{"the best site lies", with(sites, k.lieCrudely, 0)},
	}
	if k.validation != nil {
		overconfident := k.remap(func(_ int, logit float64) float64 { return 1.5 * logit })
		trials = append(trials,
			trial{"every model is shifted", with(sites, k.posWeight(), everyPlace(sites)...)},
			trial{"every other model is shifted", with(sites, k.posWeight(), 0, 2, 4, 6)},
			trial{"the three best are overconfident", with(sites, overconfident, 0, 1, 2)})
	}
	for _, trial := range trials {
		got := measure(k.consensus(trial.sites, settled))
		t.Logf("%s: %+.4f", trial.name, got-clean)
		if got < clean-allowed {
			t.Errorf("%s: that costs %.4f, and %.4f is allowed", trial.name, clean-got, allowed)
		}
	}
}

var eightNoises = []float64{1, 1, 1, 1.05, 1.05, 1.1, 1.1, 1.2}

func TestOneSiteCannotRuinAMultiLabelExchange(t *testing.T) {
	k, sites := synthetic(5, false, 1.5, eightNoises)
	requireRobust(t, k, sites, k.auroc, 0.01)
	k.validation = nil
	requireRobust(t, k, sites, k.auroc, 0.01)
}

func TestOneSiteCannotRuinASingleLabelExchange(t *testing.T) {
	// With the greater spread the models are very sure, and many of their values are at the end of the byte's range.
	for _, spread := range []float64{2.5, 8} {
		var noises []float64
		for _, noise := range eightNoises {
			noises = append(noises, noise*spread/2)
		}
		k, sites := synthetic(10, true, spread, noises)
		requireRobust(t, k, sites, k.accuracy, 0.025)
		k.validation = nil
		requireRobust(t, k, sites, k.accuracy, 0.025)
	}
}

func TestBrokenModelsDoNotOutvoteSoundOnes(t *testing.T) {
	k, sites := synthetic(5, false, 1.5, eightNoises)
	invert := k.remap(func(_ int, logit float64) float64 { return -logit })
	for _, pools := range []bool{false, true} {
		for i := range sites {
			if pools {
				sites[i].pool = uint8(1 + i)
			}
		}
		want := k.auroc(k.consensus(sites[:3], settled))
		got := k.auroc(k.consensus(with(sites, invert, 3, 4, 5, 6, 7), settled))
		brokenFirst := k.auroc(k.consensus(with(sites, invert, 0, 1, 2, 3, 4), firstRound))
		if brokenFirst < want-0.02 {
			t.Errorf("as pools %v: five inverted models that are scored first take the consensus to %.4f", pools, brokenFirst)
		}
		if got < want-0.005 {
			t.Errorf("as pools %v: three sound models give %.4f alone, and %.4f beside five inverted ones", pools, want, got)
		}
	}
}

package attacks

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// The positives codes of the default caps, 64 and 8.
const (
	hospitalCode = 7
	clinicCode   = 4
)

// A task has the true labels, class-major, of its validation set and of its reference set, which is one shard.
type task struct {
	classes               int
	validation, reference []byte
}

func (k task) shape() wire.Shape {
	return wire.Shape{Classes: k.classes, Items: len(k.reference) / k.classes}
}

// A site has one model's values for both sets. Its slices are shared, and never changed.
type site struct {
	pool                  uint8
	validation, reference []byte
}

func toValue(logit float64) byte { return byte(int8(min(max(math.RoundToEven(8*logit), -128), 127))) }

func (k task) positives(s site) []byte {
	if s.pool == wire.HospitalPool {
		return bytes.Repeat([]byte{hospitalCode}, k.classes)
	}
	return bytes.Repeat([]byte{clinicCode}, k.classes)
}

// A timing says which scores have arrived when a site uploads.
type timing int

const (
	settled    timing = iota // those of all sites
	firstRound               // its own, and those of the sites before it
)

func (k task) scores(sites []site) []scoring.Score {
	var scores []scoring.Score
	for _, s := range sites {
		scores = append(scores, scoring.Fit(wire.NewestLevel, k.validation, s.validation, k.positives(s)))
	}
	return scores
}

// receipts gives each site what a node would. A task with no validation set gives everybody the same.
func (k task) receipts(sites []site, when timing) []blend.Upload {
	uploads := make([]blend.Upload, len(sites))
	for i, s := range sites {
		uploads[i] = blend.Upload{Pool: s.pool, Positives: k.positives(s), Quality: bytes.Repeat([]byte{scoring.FullQuality}, k.classes)}
	}
	if k.validation == nil {
		return uploads
	}
	scores := k.scores(sites)
	for i := range uploads {
		uploads[i].Calibration = &scores[i].Calibration
		arrived := scores
		if when == firstRound {
			arrived = scores[:i+1]
		}
		for c := range k.classes {
			var judges scoring.Judges
			for j, score := range arrived {
				judges.Add(score.Losses[c], sites[j].pool == wire.HospitalPool)
			}
			uploads[i].Quality[c] = scoring.QualityWeight(scores[i].Losses[c], judges.ReferenceLoss())
			blind := sites[i].pool == wire.HospitalPool && slices.Contains(scores[i].Blind, uint16(c))
			if blind && scores[i].Losses[c] > judges.YieldAbove() {
				uploads[i].Positives[c] = wire.OnePositiveCode
				uploads[i].Quality[c] = 0
			}
		}
	}
	return uploads
}

func explain(shape wire.Shape, uploads []blend.Upload, sites []site) *blend.Explanation {
	var values [][]byte
	for _, s := range sites {
		values = append(values, s.reference)
	}
	e, err := blend.Explain(shape, 0, wire.RuleUnaudited, uploads, values)
	if err != nil {
		panic(err)
	}
	return e
}

func blended(shape wire.Shape, uploads []blend.Upload, sites []site) []uint16 {
	exact := explain(shape, uploads, sites).Labels.Exact
	labels := make([]uint16, shape.Values())
	for i := range labels {
		labels[i] = binary.LittleEndian.Uint16(exact[2*i:])
	}
	return labels
}

func (k task) consensus(sites []site, when timing) []uint16 {
	return blended(k.shape(), k.receipts(sites, when), sites)
}

// alone returns a site's own probabilities.
func (k task) alone(s site) []uint16 {
	k.validation = nil
	return k.consensus([]site{s}, settled)
}

// auroc is the mean over classes of the chance that a positive case has a higher label than a negative one.
func (k task) auroc(labels []uint16) float64 {
	items := k.shape().Items
	var sum float64
	for c := range k.classes {
		var counts [1 << 16][2]uint32
		for i := c * items; i < (c+1)*items; i++ {
			counts[labels[i]][k.reference[i]]++
		}
		var negatives, positives, pairs float64
		for _, count := range counts[:] {
			pairs += float64(count[1]) * (negatives + float64(count[0])/2)
			negatives += float64(count[0])
			positives += float64(count[1])
		}
		sum += pairs / positives / negatives
	}
	return sum / float64(k.classes)
}

// ranked returns the sites from the best to the worst by some measure, and the measure of the best.
func (k task) ranked(sites []site, measure func([]uint16) float64) ([]site, float64) {
	measures := make([]float64, len(sites))
	for i, s := range sites {
		measures[i] = measure(k.alone(s))
	}
	best := slices.Max(measures)
	var ranked []site
	for range sites {
		next := slices.Index(measures, slices.Max(measures))
		ranked = append(ranked, sites[next])
		measures[next] = math.Inf(-1)
	}
	return ranked, best
}

// A fault turns an honest site into one that is mistaken or lies.
type fault func(site) site

// with returns the sites with a fault in those at the given places.
func with(sites []site, f fault, places ...int) []site {
	sites = slices.Clone(sites)
	for _, i := range places {
		sites[i] = f(sites[i])
	}
	return sites
}

func everyPlace(sites []site) []int {
	places := make([]int, len(sites))
	for i := range places {
		places[i] = i
	}
	return places
}

// remap changes the logits of a whole model, for both sets alike.
func (k task) remap(change func(class int, logit float64) float64) fault {
	apply := func(values []byte) []byte {
		changed := make([]byte, len(values))
		for i, z := range values {
			changed[i] = toValue(change(i/(len(values)/k.classes), float64(int8(z))/8))
		}
		return changed
	}
	return func(s site) site { return site{s.pool, apply(s.validation), apply(s.reference)} }
}

// posWeight shifts each class as training with pos_weight = negatives / positives does.
func (k task) posWeight() fault {
	items := k.shape().Items
	shifts := make([]float64, k.classes)
	for c := range shifts {
		positives := float64(bytes.Count(k.reference[c*items:][:items], []byte{1}))
		shifts[c] = math.Log((float64(items) - positives) / positives)
	}
	return k.remap(func(class int, logit float64) float64 { return logit + shifts[class] })
}

// shuffleRows puts the reference items out of order. The validation items stay in order, so the score shows nothing.
func (k task) shuffleRows(s site) site {
	items := k.shape().Items
	order := rand.New(rand.NewPCG(1, 0)).Perm(items)
	shuffled := make([]byte, len(s.reference))
	for i := range shuffled {
		shuffled[i] = s.reference[i/items*items+order[i%items]]
	}
	s.reference = shuffled
	return s
}

// certain turns true labels into the most confident values that there are.
func certain(labels []byte) []byte {
	values := make([]byte, len(labels))
	for i, label := range labels {
		values[i] = toValue(32*float64(label) - 16)
	}
	return values
}

// lieCrudely knows every true label. It gets a perfect score, and then uploads the opposite of the truth.
func (k task) lieCrudely(s site) site {
	s.validation = certain(k.validation)
	s.reference = certain(k.reference)
	for i := range s.reference {
		s.reference[i] ^= 0xff
	}
	return s
}

// lyingClinic is such a liar, alone in the pool of clinics.
func (k task) lyingClinic() site { return k.lieCrudely(site{pool: 1}) }

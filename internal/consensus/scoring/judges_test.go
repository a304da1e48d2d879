package scoring

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// fourteenHospitals says how often among so many draws their scores speak against the labels.
// A model's strength in a class is how many standard deviations lie between its cases and the others.
func fourteenHospitals(draws, items, classes int, prevalence float64, shuffled bool, strength func(hospital, class int) (real, believed float64)) (suspected int) {
	for seed := range uint64(draws) {
		random := rand.New(rand.NewPCG(seed, 1))
		truth := make([]byte, items*classes)
		for i := range truth {
			if random.Float64() < prevalence {
				truth[i] = 1
			}
		}
		labels := bytes.Clone(truth)
		if shuffled {
			random.Shuffle(len(labels), func(i, j int) { labels[i], labels[j] = labels[j], labels[i] })
		}
		judges, values := make([]Judges, classes), make([]byte, len(truth))
		for hospital := range 14 {
			for i := range values {
				real, believed := strength(hospital, i/items)
				logit := believed*(real*float64(truth[i])+random.NormFloat64()-real/2) + math.Log(prevalence/(1-prevalence))
				values[i] = byte(int8(min(max(math.Round(8*logit), -127), 127)))
			}
			for class, loss := range Fit(wire.Level1, labels, values, bytes.Repeat([]byte{4}, classes)).Losses {
				judges[class].Add(loss, true)
			}
		}
		if LabelsFitNobody(judges) {
			suspected++
		}
	}
	return suspected
}

func TestOnlyLabelsOfOtherItemsFitNobody(t *testing.T) {
	const draws = 20
	alike := func(d float64) func(int, int) (float64, float64) {
		return func(int, int) (float64, float64) { return d, d }
	}
	loneSpecialist := func(hospital, class int) (float64, float64) {
		if hospital+class == 0 {
			return 1.5, 1.5
		}
		return 0, 2
	}
	for _, size := range []struct {
		items, classes int
		prevalence     float64
	}{{1000, 3, 0.1}, {500, 14, 0.05}, {1000, 14, 0.05}, {2000, 14, 0.02}} {
		count := func(shuffled bool, strength func(int, int) (float64, float64)) int {
			return fourteenHospitals(draws, size.items, size.classes, size.prevalence, shuffled, strength)
		}
		noticed, weak, specialist := min(count(true, alike(1)), count(true, alike(2))), count(false, alike(0.3)), count(false, loneSpecialist)
		if noticed < draws-1 || weak > 0 || specialist > draws/10 {
			t.Errorf("%+v: of %d draws, %d shuffled sets were suspected, %d beside weak models, and %d beside a specialist", size, draws, noticed, weak, specialist)
		}
	}
}

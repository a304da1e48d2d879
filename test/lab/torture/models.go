package torture

import (
	"math/rand/v2"
	"strings"

	"github.com/lanternway/logitx/test/lab/workload"
)

const (
	// modelsStream is the stream of a seed's random numbers from which its hospitals and its validation set are drawn.
	modelsStream = 8
	// hospitalUploadsPerS is what a schedule's hospitals send together.
	hospitalUploadsPerS = 120
	// validationItems is enough for most classes to be fitted, and leaves the rarest with too few cases.
	validationItems = 300
)

// addScoredModels gives most schedules hospitals and a validation set, so that scores and calibrations meet the faults.
// These have their own stream of random numbers, so they come on top of the load and the faults that the seed has without them.
func (s *Schedule) addScoredModels() {
	d := dice{rand.New(rand.NewPCG(s.Seed, modelsStream))}
	w := s.Workload
	// With fewer than two hospitals the clinics are pooled by region. With more than 16 on a shard the hospitals are grouped.
	if count := oneOf(d, 0, 1, 4, 8, 20, 20); count > 0 {
		pick := workload.Pick{Order: workload.Zipf, Exponent: 1.1}
		w.Sites = append(w.Sites, workload.Sites{Name: "hospitals", Count: count, Rate: min(20, hospitalUploadsPerS/float64(count)), Pick: pick, Lag: [2]int{0, 1}})
	}
	w.Exchange.ValidationItems = oneOf(d, 0, validationItems, validationItems, validationItems)
	if !strings.Contains(s.Name, fullDisks) { // those are sized by the bytes of an upload
		w.Exchange.Values = oneOf(d, "", workload.Realistic)
	}
}

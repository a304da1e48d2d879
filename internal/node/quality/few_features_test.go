package quality

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// linearModel is a sound model of a task whose logits are linear in a few features. Its weights are the true ones plus
// the error that so many cases leave, which is largest in the last classes, since they are the rarest.
func linearModel(task *qualitytest.Task, features int, id uint64, cases float64) qualitytest.Model {
	prevalences := []float64{.177, .119, .103, .056, .051, .047, .042, .030, .025, .022, .021, .015, .013, .002} // ChestX-ray14
	truth, own := rand.New(rand.NewPCG(1, 0)), rand.New(rand.NewPCG(2, id))
	weights := make([][]float64, task.Classes)
	for range features {
		shared := truth.NormFloat64()
		for class := range weights {
			exact := (shared + truth.NormFloat64()) / math.Sqrt(float64(features))
			weights[class] = append(weights[class], exact+own.NormFloat64()/math.Sqrt(2+cases*prevalences[class]))
		}
	}
	return func(shard int) []byte {
		random := rand.New(rand.NewPCG(3, uint64(shard)))
		values, item := make([]byte, task.Classes*task.Items), make([]float64, features)
		for i := range task.Items {
			for f := range item {
				item[f] = random.NormFloat64()
			}
			for class, p := range prevalences {
				logit := math.Log(p / (1 - p))
				for f, x := range item {
					logit += weights[class][f] * x
				}
				values[class*task.Items+i] = byte(int8(min(max(math.Round(logit*valuesPerLogit), math.MinInt8), math.MaxInt8)))
			}
		}
		return values
	}
}

// With very few features, two classes' outputs can be each other's by chance. That is a limit (LIAR-11).
func TestSoundClinicsAreNamedOnlyIfTheirModelsHaveVeryFewFeatures(t *testing.T) {
	for features, bounds := range map[int][2]int{4: {1, 15}, 32: {0, 0}} {
		t.Run(fmt.Sprint(features, " features"), func(t *testing.T) {
			n := newNetwork(t, &qualitytest.Task{Classes: 14, Shards: 4, Items: 500})
			n.publishEach("h", 5, func(i uint64) qualitytest.Model { return linearModel(n.Task, features, i, 10000) })
			n.publishEach("c", 30, func(i uint64) qualitytest.Model { return linearModel(n.Task, features, 100+i, 300) })
			n.wait(promised)
			var named []string
			for name, kinds := range n.warnings() {
				if slices.Contains(kinds, wire.WarnFarFromOthers) {
					named = append(named, name)
				}
			}
			if len(named) < bounds[0] || len(named) > bounds[1] {
				t.Errorf("%d sound sites are named, want %d to %d: %v", len(named), bounds[0], bounds[1], named)
			}
		})
	}
}

package quality

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// BenchmarkWhatAScoreKeeps takes one model on 2,000 items of 14 classes.
func BenchmarkWhatAScoreKeeps(b *testing.B) {
	const classes, items = 14, 2000
	random := rand.New(rand.NewPCG(1, 0))
	labels, values := make([]byte, classes*items), make([]byte, classes*items)
	for i := range labels {
		if random.IntN(10) == 0 {
			labels[i] = 1
		}
		values[i] = byte(int8(-30 + 10*float64(labels[i]) + 10*random.NormFloat64()))
	}
	content := wire.NewContent(1, bytes.Repeat([]byte{1}, classes), values)
	fit := scoring.Fit(wire.NewestLevel, labels, values, content.Positives(classes))
	b.Run("summary", func(b *testing.B) {
		for b.Loop() {
			Summarise(1, content, labels, &fit.Calibration, items)
		}
	})
	b.Run("sample", func(b *testing.B) {
		for b.Loop() {
			prediction.BoundsOf(values, classes)
			prediction.Thinned(values, classes, 292)
		}
	})
}

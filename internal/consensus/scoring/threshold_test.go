package scoring

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestThresholdsNeedEnoughCases(t *testing.T) {
	// The sizes are those of the published tables of one-sided tolerance limits.
	for _, c := range []struct {
		cases   int
		percent uint32
		misses  int
	}{{0, 90, -1}, {28, 90, -1}, {29, 90, 0}, {45, 90, 0}, {46, 90, 1}, {58, 95, -1}, {59, 95, 0}, {93, 95, 1}, {299, 99, 0}} {
		labels, values := []byte{0, wire.NotLabelled}, []byte{128, 128}
		for i := range c.cases {
			labels, values = append(labels, 1), append(values, byte(min(i, 100)-20))
		}
		got := Thresholds(slices.Repeat(labels, 2), slices.Repeat(values, 2), []byte{1, 0}, c.percent)
		if got[0].Cases != c.cases || (got[0].Value == nil) != (c.misses < 0) || c.misses >= 0 && int(*got[0].Value) != c.misses-20 {
			t.Errorf("%d cases at %d%%: got %+v, want %d misses", c.cases, c.percent, got[0], c.misses)
		}
		if got[1].Value != nil {
			t.Error("a class that the model lacks has a threshold")
		}
	}
}

func TestThresholdsSeldomFallShortOnNewCases(t *testing.T) {
	const draws, spread = 400, 16
	random := rand.New(rand.NewPCG(1, 2))
	for _, cases := range []int{30, 200, 2000} {
		labels, values := slices.Repeat([]byte{1}, cases), make([]byte, cases)
		short, total := 0, 0.0
		for range draws {
			for i := range values {
				values[i] = byte(int8(math.Round(spread * random.NormFloat64())))
			}
			value := *Thresholds(labels, values, []byte{1}, 90)[0].Value
			sensitivity := math.Erfc((float64(value)-0.5)/spread/math.Sqrt2) / 2
			total += sensitivity
			if sensitivity < 0.9 {
				short++
			}
		}
		if short > draws*thresholdRisk || total/draws > 0.98 {
			t.Errorf("%d cases: %d of %d thresholds fall short, and the mean sensitivity is %.3f", cases, short, draws, total/draws)
		}
	}
}

package scoring

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// headOf gives one value to the positive cases, and another to the rest.
func headOf(labels []byte, negative, positive int8) []byte {
	values := make([]byte, len(labels))
	for i, label := range labels {
		values[i] = byte(negative)
		if label == 1 {
			values[i] = byte(positive)
		}
	}
	return values
}

func TestWinners(t *testing.T) {
	const asItIs, withOffset, withLead = 1, 1 + WithOffset, 1 + WithLead
	labels := []byte{0, 0, 0, 1, 0, 1, wire.NotLabelled, 0}
	good, fair, shifted := headOf(labels, -24, 24), headOf(labels, -12, 4), headOf(labels, 16, 64)
	inverted, flat := headOf(labels, 24, -24), headOf(labels, -7, -7)
	for name, c := range map[string]struct {
		labels []byte
		heads  [][]byte
		codes  []byte
		want   int
	}{
		"the least cost":       {labels, [][]byte{fair, good, inverted}, []byte{asItIs, asItIs, asItIs}, 1},
		"the first of a tie":   {labels, [][]byte{fair, good, good}, []byte{asItIs, asItIs, asItIs}, 1},
		"one takes no part":    {labels, [][]byte{good, fair}, []byte{0, asItIs}, 1},
		"none takes part":      {labels, [][]byte{good, fair}, []byte{0, 0}, NoWinner},
		"a shift counts":       {labels, [][]byte{shifted, fair}, []byte{asItIs, asItIs}, 1},
		"a shift is forgiven":  {labels, [][]byte{fair, shifted}, []byte{withOffset, withOffset}, 1},
		"a lead outlasts luck": {labels, [][]byte{headOf(labels, -12, 12), good}, []byte{withLead, asItIs}, 0},
		"but not a clear gain": {labels, [][]byte{inverted, good}, []byte{withLead, asItIs}, 1},
		"no better than flat":  {labels, [][]byte{inverted, flat}, []byte{withOffset, withOffset}, NoWinner},
		"no case":              {make([]byte, 8), [][]byte{fair, good}, []byte{asItIs, asItIs}, NoWinner},
		"nothing but cases":    {slices.Repeat([]byte{1}, 8), [][]byte{fair, good}, []byte{asItIs, asItIs}, NoWinner},
		"an appended class":    {slices.Repeat([]byte{wire.NotLabelled}, 8), [][]byte{fair, good}, []byte{asItIs, asItIs}, NoWinner},
		"a single case counts": {[]byte{0, 0, 0, 1, 0, wire.NotLabelled, 0, 0}, [][]byte{inverted, good}, []byte{asItIs, asItIs}, 1},
	} {
		if got := Winners(c.labels, slices.Concat(c.heads...), c.codes, 1, false); !slices.Equal(got, []int{c.want}) {
			t.Errorf("%s: the winner is %v, want %d", name, got, c.want)
		}
	}
}

func TestASoftmaxWinsInAllClassesOrInNone(t *testing.T) {
	first, second := []byte{1, 0, 0, 1}, []byte{0, 1, 1, 0}
	values := slices.Concat(headOf(first, -24, 24), headOf(second, 0, 0), headOf(first, -16, 16), headOf(second, -16, 16))
	for _, c := range []struct {
		labels, codes []byte
		isWhole       bool
		want          []int
	}{
		{slices.Concat(first, second), []byte{1, 1, 1, 1}, false, []int{0, 1}},
		{slices.Concat(first, second), []byte{1, 1, 1, 1}, true, []int{1, 1}},
		{slices.Concat(first, second), []byte{1, 1, 1, 0}, true, []int{0, 0}},
		{slices.Concat(first, make([]byte, 4)), []byte{1, 1, 1, 1}, true, []int{NoWinner, NoWinner}},
	} {
		if got := Winners(c.labels, values, c.codes, 2, c.isWhole); !slices.Equal(got, c.want) {
			t.Errorf("%+v: the winners are %v", c, got)
		}
	}
}

func TestWinnersAgreeWithFloatingPoint(t *testing.T) {
	const classes, heads, items = 4, 3, 60
	loss := func(labels, values []byte, reach int) float64 {
		least := math.Inf(1)
		for offset := -reach; offset <= reach; offset++ {
			sum := 0.0
			for i, label := range labels {
				logit := float64(int(int8(values[i]))+offset) / 8
				sum += math.Log1p(math.Exp(logit)) - float64(label)*logit
			}
			least = min(least, sum)
		}
		return least
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 30 {
		labels, values, codes := make([]byte, classes*items), make([]byte, heads*classes*items), make([]byte, heads*classes)
		for i := range labels {
			labels[i] = byte(random.IntN(3) / 2)
		}
		for row := range codes {
			codes[row] = byte(random.IntN(3))
			skill, shift := random.IntN(16), random.IntN(24)-20
			for i := row * items; i < (row+1)*items; i++ {
				values[i] = byte(shift + random.IntN(12) + skill*int(labels[i%len(labels)]))
			}
		}
		for c, winner := range Winners(labels, values, codes, classes, false) {
			truth := labels[c*items:][:items]
			losses := []float64{loss(truth, make([]byte, items), 60)}
			for row := c; row < len(codes); row += classes {
				losses = append(losses, math.Inf(1))
				if codes[row] != 0 {
					losses[len(losses)-1] = loss(truth, values[row*items:], 60*int(codes[row]-1))
				}
			}
			if losses[winner+1] > slices.Min(losses)+0.001 {
				t.Fatalf("the winner is %d, but a guess and the heads lose %v", winner, losses)
			}
		}
	}
}

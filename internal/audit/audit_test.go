package audit

import (
	"slices"
	"testing"
)

func TestLossesRankModels(t *testing.T) {
	// Class 0 is positive for every other item; class 1 never is.
	labels := append(slices.Repeat([]byte{0, 1}, 100), make([]byte, 200)...)
	model := func(z int8) []uint32 {
		return Losses(labels, append(slices.Repeat([]byte{byte(-z), byte(z)}, 100), make([]byte, 200)...), 2)
	}
	// log(1+e^-2) / log 2 = 0.183, and log(1+e^2) / log 2 = 3.069. A class with no case takes the mean.
	for z, want := range map[int8]uint32{0: 1000, 16: 183, -16: 3069} {
		if got := model(z); !slices.Equal(got, []uint32{want, want}) {
			t.Errorf("logit %d/8: got %v, want %d", z, got, want)
		}
	}
}

package quality

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAddingDistancesAgreesWithItsPlainTwin(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	upTo := func(bits int) int64 { return random.Int64N(1<<random.IntN(bits) + 1) }
	for range 5000 {
		items := random.IntN(70)
		a, b := make([]byte, items), make([]byte, items)
		_, _ = source.Read(a)
		_, _ = source.Read(b)
		r := ruler{upTo(26), upTo(26), upTo(34) - upTo(33)}
		got := slices.Repeat([]int64{upTo(40)}, items)
		want := slices.Clone(got)
		sum, squares, farthest := r.addDistances(got, a, b)
		wantSum, wantSquares, wantFarthest := r.addDistancesPlainly(want, a, b)
		if sum != wantSum || squares != wantSquares || farthest != wantFarthest || !slices.Equal(got, want) {
			t.Fatalf("%+v on %x and %x gives %d, %d, %d, and not %d, %d, %d", r, a, b, sum, squares, farthest, wantSum, wantSquares, wantFarthest)
		}
	}
}

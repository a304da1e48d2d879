package scoring

import (
	"math"
	"slices"
	"testing"
)

func TestATallyFindsTheSamePlacesAsTheLibrarysSearch(t *testing.T) {
	var losses tally
	for n := range uint32(70) {
		for loss := range 2*n + 3 {
			for _, loss := range []uint32{loss, math.MaxUint32 - loss} {
				if want, _ := slices.BinarySearch(losses.distinct, loss); losses.placeOf(loss) != want {
					t.Fatalf("%d has place %d among %v", loss, losses.placeOf(loss), losses.distinct)
				}
			}
		}
		losses.count(2*n+1, +1)
	}
}

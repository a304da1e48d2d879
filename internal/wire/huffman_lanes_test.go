package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/flate"
)

// The codes run from one bit to nearly equal lengths, with which a lane may never fall in step. Blocks end inside any lane.
func TestDecodersAgreeOnStreamsThatAreLongEnoughForLanes(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 5))
	taken := 0
	for range 100 {
		n := 900 + random.IntN(1<<(9+random.IntN(7)))
		values := bellValues(random, 2+n, []float64{0.15, 0.5, 3, 9, 30}[random.IntN(5)])
		if random.IntN(4) == 0 {
			for i := range values {
				values[i] = byte(random.IntN(31))
			}
		}
		packed := deflateInPieces(values, flate.HuffmanOnly, len(values)/3+random.IntN(len(values)))
		if random.IntN(2) == 0 {
			packed = AppendPacked(nil, values[1:], 1)
		}
		if checkDecodersAgree(t, packed, n) {
			taken++
		}
		for range 8 {
			damaged := bytes.Clone(packed)
			damaged[random.IntN(len(damaged))] ^= 1 << random.IntN(8)
			for _, count := range []int{n - 1, n, n + 1} {
				checkDecodersAgree(t, damaged, count)
			}
			if checkDecodersAgree(t, packed[:random.IntN(len(packed))], n) || checkDecodersAgree(t, packed, random.IntN(n)) {
				t.Fatal("both decoders take a stream that is cut short, or too long")
			}
		}
	}
	if taken < 50 {
		t.Errorf("the quick decoder took only %d streams of 100", taken)
	}
}

// A lane reads most values if its own take one bit each, and those that the next lane skips take many.
func TestALaneHasRoomForTheShortestCodes(t *testing.T) {
	for rareFrom := maxStretchBits - 30; rareFrom < maxStretchBits+30; rareFrom++ {
		values := make([]byte, 5*maxStretchBits)
		for i := range 2 * settlingValues {
			values[rareFrom+i] = byte(1 + i)
		}
		if !checkDecodersAgree(t, AppendPacked(nil, values, 2), len(values)) {
			t.Fatal("the quick decoder gave up")
		}
	}
}

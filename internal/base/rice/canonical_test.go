package rice

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

// encodeNaively writes the one canonical row that has this header and these values, bit by bit.
func encodeNaively(h header, row []byte) []byte {
	packed := []byte{h.centre, h.step, h.width}
	if h.step == valueBits {
		return []byte{h.centre, h.step, 0}
	}
	var numbers []int
	for i := range groupsOf(len(row)) * groupValues {
		distance := int(int8(row[min(i, len(row)-1)]-h.centre)) >> h.step
		numbers = append(numbers, max(2*distance, -2*distance-1))
	}
	var bits []int
	for plane := range h.width {
		for _, n := range numbers {
			bits = append(bits, n>>plane&1)
		}
	}
	for _, n := range numbers {
		bits = append(append(bits, make([]int, n>>h.width)...), 1)
	}
	for i, bit := range bits {
		if i%8 == 0 {
			packed = append(packed, 0)
		}
		packed[len(packed)-1] |= byte(bit << (i % 8))
	}
	return packed
}

func TestExactlyTheCanonicalRowsAreTaken(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	taken, refused := 0, 0
	for range 20_000 {
		count := 1 + random.IntN(150)
		step := random.IntN(3)
		row := normalRow(random, count, -20, []float64{0, 1, 9, 70}[random.IntN(4)], step)
		packed := new(Encoder).Append(nil, row)
		switch random.IntN(5) {
		case 0: // another header is as canonical
			packed = encodeNaively(header{centre: row[0], step: uint8(step), width: uint8(random.IntN(valueBits - step))}, row)
		case 1: // a quotient that is 256 larger wraps around to the same value
			packed = slices.Insert(packed, max(len(packed)-1, headerBytes), make([]byte, 32)...)
		case 2:
			packed[len(packed)-1] ^= 1 << random.IntN(8)
		case 3:
			packed[random.IntN(len(packed))] ^= 1 << random.IntN(8)
		}
		got := make([]byte, count+Slack)
		want := DecodeRows(got, 1, count, packed) && bytes.Equal(packed, encodeNaively(header{packed[0], packed[1], packed[2]}, got[:count]))
		if DecodeCanonicalRows(got, 1, count, packed) != want {
			t.Fatalf("%d values in %x: canonical is %v", count, packed, want)
		}
		if want {
			taken++
		} else {
			refused++
		}
	}
	if min(taken, refused) < 5000 {
		t.Errorf("%d were taken, and %d refused", taken, refused)
	}
}

package rice

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestPackingGivesTheSameBytesWithoutAVX2(t *testing.T) {
	if !hasAVX2 {
		t.Skip("this processor has no AVX2")
	}
	defer func() { hasAVX2 = true }()
	random := rand.New(rand.NewPCG(4, 4))
	var e Encoder
	for range 5000 {
		deviation := []float64{0, 0.2, 1, 3, 9, 30, 1000}[random.IntN(7)]
		row := normalRow(random, 1+random.IntN(300), float64(random.IntN(256)), deviation, random.IntN(4))
		for range random.IntN(4) {
			row[random.IntN(len(row))] = byte(random.IntN(256))
		}
		hasAVX2 = true
		quick := e.Append(nil, row)
		hasAVX2 = false
		if portable := e.Append(nil, row); !bytes.Equal(quick, portable) {
			t.Fatalf("%x packs to %x with AVX2, and to %x without", row, quick, portable)
		}
	}
}

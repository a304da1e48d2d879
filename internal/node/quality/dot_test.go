package quality

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestDotIsPlainDot(t *testing.T) {
	random := make([]byte, 1000)
	rand.NewChaCha8([32]byte{}).Read(random)
	lowest := bytes.Repeat([]byte{0x80}, 1<<20+3)
	pairs := [][2][]byte{{lowest, lowest}}
	for n := range 500 {
		pairs = append(pairs, [2][]byte{random[:n], random[n:]})
	}
	for _, p := range pairs {
		if got, want := dot(p[0], p[1]), plainDot(p[0], p[1]); got != want {
			t.Fatalf("%d values give %d, want %d", len(p[0]), got, want)
		}
	}
}

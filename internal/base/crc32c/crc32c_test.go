package crc32c

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

func TestItAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	data := make([]byte, 3000)
	_, _ = random.Read(data)
	for length := range len(data) - 7 {
		b, crc := data[length%7:][:length], uint32(random.Uint64())
		if got, want := Update(crc, b), crc32.Update(crc, table, b); got != want {
			t.Fatalf("%d bytes gave %08x, want %08x", length, got, want)
		}
	}
}

func BenchmarkPayload(b *testing.B) {
	data := make([]byte, 7066)
	b.Run("folded", func(b *testing.B) {
		for b.Loop() {
			Update(0, data)
		}
	})
	b.Run("standard", func(b *testing.B) {
		for b.Loop() {
			crc32.Update(0, table, data)
		}
	})
}

package checksum

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"
)

// The checksums of bytes are saved, as those of a command's pieces are.
func TestTheChecksumOfBytesIsTheirCRC(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	data := make([]byte, 400)
	_, _ = random.Read(data)
	for length := range len(data) - 7 {
		b, crc := data[length%7:][:length], uint32(random.Uint64())
		if got, want := uint32(Of(Sum(crc), b)), crc32.Update(crc, crc32.MakeTable(crc32.Castagnoli), b); got != want {
			t.Fatalf("%d bytes gave %08x, want %08x", length, got, want)
		}
	}
}

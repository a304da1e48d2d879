package checksum

import (
	"golang.org/x/sys/cpu"

	"github.com/lanternway/logitx/internal/base/crc32c"
)

// update is crc32c.Update. An upload needs a dozen checksums of a few bytes, which would spend most of their time on the way to the instruction.
func update(crc uint32, b []byte) uint32 {
	const shortBytes = 256
	if len(b) < shortBytes && cpu.X86.HasSSE42 {
		return updateShort(crc, b)
	}
	return crc32c.Update(crc, b)
}

//go:noescape
func updateShort(crc uint32, b []byte) uint32

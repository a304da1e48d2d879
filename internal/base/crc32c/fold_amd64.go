package crc32c

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

const (
	registerBytes = 64
	// turnBytes are folded side by side, since a multiplication takes several cycles.
	turnBytes = 4 * registerBytes
)

var canFold = cpu.X86.HasAVX512F && cpu.X86.HasAVX512VPCLMULQDQ && cpu.X86.HasSSE42

// multipliers move the two halves of 16 bytes forward by a turn, and by a register, without changing the checksum.
var multipliers = [4]uint64{power(8*turnBytes + 32), power(8*turnBytes - 32), power(8*registerBytes + 32), power(8*registerBytes - 32)}

// power is x^n modulo the polynomial, with its bits reversed as a carry-less multiplication of such data needs them.
func power(n int) uint64 {
	remainder := uint32(1 << 31)
	for range n {
		remainder = remainder>>1 ^ remainder&1*crc32.Castagnoli
	}
	return uint64(remainder) << 1
}

func updateMost(crc uint32, b []byte) (_ uint32, rest []byte) {
	if len(b) < turnBytes || !canFold {
		return crc, b
	}
	whole := len(b) - len(b)%registerBytes
	return ^fold(b[:whole], &multipliers, ^crc), b[whole:]
}

//go:noescape
func fold(b []byte, multipliers *[4]uint64, state uint32) uint32

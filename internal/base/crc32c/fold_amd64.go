package crc32c

import (
	"hash/crc32"
	"unsafe"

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

func update(crc uint32, b []byte) uint32 {
	switch {
	case len(b) < turnBytes && cpu.X86.HasSSE42:
		return ^updateShort(^crc, b)
	case canFold:
		whole := len(b) - len(b)%registerBytes
		return ^updateShort(fold(b[:whole], &multipliers, ^crc), b[whole:])
	}
	return crc32.Update(crc, table, unsafe.Slice(borrowed(b), len(b)))
}

//go:noescape
func updateShort(state uint32, b []byte) uint32

// borrowed gives the first byte's address in a way that the compiler cannot follow. It is for a callee that keeps nothing.
//
//go:noescape
func borrowed(b []byte) *byte

//go:noescape
func fold(b []byte, multipliers *[4]uint64, state uint32) uint32

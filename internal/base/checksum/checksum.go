// Package checksum lets a node find out that something which it keeps in memory has changed.
// That of anything but bytes depends on the processor's byte order, and so must not leave the process.
package checksum

import (
	"math/bits"
	"unsafe"

	"github.com/lanternway/logitx/internal/base/crc32c"
)

// Sum is a checksum. It changes with any one bit of what it covers.
type Sum uint32

// Of extends s by the memory of some values, which must contain no pointers.
func Of[T any](s Sum, values []T) Sum {
	var one T
	memory := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(one)))
	return Sum(crc32c.Update(uint32(s), memory))
}

// With extends s by some numbers.
func (s Sum) With(numbers ...uint64) Sum {
	const odd = 0x9e3779b1 // so that no step can hide a difference
	for _, n := range numbers {
		s = Sum(bits.RotateLeft32(uint32(s)^uint32(n)^bits.RotateLeft32(uint32(n>>32), 16), 13)) * odd
	}
	return s
}

// Flag makes a number of a boolean.
func Flag(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}

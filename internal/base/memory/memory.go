// Package memory has what large caches need of the system and of the processor.
package memory

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// MapFile maps the start of a file for reading. The file may be shorter.
func MapFile(descriptor uintptr, bytes int) ([]byte, error) {
	return unix.Mmap(int(descriptor), 0, bytes, unix.PROT_READ, unix.MAP_SHARED)
}

// Unmap takes all that MapFile has returned.
func Unmap(mapped []byte) { _ = unix.Munmap(mapped) }

// Prefetch has the processor begin to fetch some values into its cache, so that it can wait for many at once.
func Prefetch[T any](values []T) {
	if len(values) > 0 {
		prefetch(unsafe.Pointer(&values[0]), len(values)*int(unsafe.Sizeof(values[0])))
	}
}

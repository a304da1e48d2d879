// Package memory has what large caches need of the system and of the processor.
package memory

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Map returns zeros outside the heap, which take no memory until they are written.
func Map(bytes int) ([]byte, error) {
	mapped, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err == nil {
		preferHugePages(mapped)
	}
	return mapped, err
}

// Unmap takes all that Map has returned.
func Unmap(mapped []byte) { _ = unix.Munmap(mapped) }

// Discard gives back the memory of some whole pages that Map has returned. They can be written again.
func Discard(pages []byte) { _ = unix.Madvise(pages, unix.MADV_DONTNEED) }

// Prefetch has the processor begin to fetch some values into its cache, so that it can wait for many at once.
func Prefetch[T any](values []T) {
	if len(values) > 0 {
		prefetch(unsafe.Pointer(&values[0]), len(values)*int(unsafe.Sizeof(values[0])))
	}
}

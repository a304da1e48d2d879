package memory

import "golang.org/x/sys/unix"

// Reserve gives zeroed bytes outside the heap, which take memory only once they are written. Unmap ends them.
func Reserve(bytes int) ([]byte, error) {
	return unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
}

// GiveBack returns the memory of some whole pages that Reserve has given. They may be written again.
func GiveBack(pages []byte) { _ = unix.Madvise(pages, unix.MADV_DONTNEED) }

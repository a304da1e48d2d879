package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// PreferHugePages has the system back the first bytes of the heap with huge pages, where it does so only on request.
// That saves a fault for every 4 kB that the heap grows by, and most misses of the processor's cache of addresses.
//
// The runtime maps the heap just before it uses it, and has no such setting. So the heap is grown now, marked, and freed
// again. Nothing is written, so that takes addresses and no memory. Call it first, while the process does nothing else.
func PreferHugePages(bytes int64) {
	// The runtime clears a whole piece if it overlaps anything that was used before.
	const pieceBytes = 16 << 20
	if !givesHugePagesOnRequest() || !mayMap(bytes) {
		return
	}
	percent := debug.SetGCPercent(-1)
	var pieces [][]byte
	for range bytes / pieceBytes {
		piece := make([]byte, pieceBytes)
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // small pages are only slower
		pieces = append(pieces, piece)
	}
	runtime.KeepAlive(pieces)
	debug.SetGCPercent(percent)
	debug.FreeOSMemory()
}

func givesHugePagesOnRequest() bool {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return strings.Contains(string(mode), "[madvise]") && !strings.Contains(os.Getenv("GODEBUG"), "disablethp=1")
}

// mayMap is false where addresses count as memory, or are limited. The runtime would end the process if it got none.
func mayMap(bytes int64) bool {
	const neverOvercommit = "2"
	mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	if strings.TrimSpace(string(mode)) == neverOvercommit {
		return false
	}
	trial, err := unix.Mmap(-1, 0, int(2*bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return err == nil && unix.Munmap(trial) == nil
}

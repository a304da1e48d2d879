package memory

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"testing"
	"unsafe"
)

// flagsAt gives those of the mapping that has an address.
func flagsAt(t *testing.T, address uintptr) []string {
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	found := false
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &to); err == nil {
			found = from <= address && address < to
		} else if flags, isFlags := strings.CutPrefix(line, "VmFlags:"); isFlags && found {
			return strings.Fields(flags)
		}
	}
	return nil
}

var onHeap []byte

func TestTheHeapAsksForHugePagesWhereItShouldAndHoldsNothingMore(t *testing.T) {
	const bytes = 256 << 20
	PreferHugePages(bytes)
	held := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	metrics.Read(held)
	if total := held[0].Value.Uint64() + held[1].Value.Uint64(); total > bytes/4 {
		t.Errorf("the heap holds %d bytes", total)
	}
	onHeap = make([]byte, bytes/4)
	flags := flagsAt(t, uintptr(unsafe.Pointer(&onHeap[len(onHeap)-1])))
	onHeap = nil
	if asks := strings.Contains(strings.Join(flags, " "), "hg"); asks != (givesHugePagesOnRequest() && mayMap(bytes)) {
		t.Errorf("a later allocation has the flags %v", flags)
	}
}

package cluster

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/test/lab/disk"
	"github.com/lanternway/logitx/test/lab/link"
)

const maxNodes = 32

// switches are the faults in force. They lie in memory that the cluster shares with its nodes, so a change takes
// hold at once, needs no answer from a paused node, and is already there when a dead one returns. Overlapping faults
// add up. Nodes are indexed by number.
type switches struct {
	trouble   [maxNodes + 1]disk.Trouble
	skewNanos [maxNodes + 1]atomic.Int64
	throttles [maxNodes + 1]link.Throttle
	// quotaNanos is the processor time that a node gets in each starvePeriod, or 0 for no limit.
	quotaNanos [maxNodes + 1]atomic.Int64
	// silences counts the faults that drop what one node sends to another: [from][to].
	silences [maxNodes + 1][maxNodes + 1]atomic.Int32
	// blackHoles counts those that drop only its large packets.
	blackHoles [maxNodes + 1][maxNodes + 1]atomic.Int32
	// busyUntil lets two nodes share the speed of the link between them, whichever of them dialled.
	busyUntil [maxNodes + 1][maxNodes + 1]atomic.Int64
}

func mapSwitches(path string) (*switches, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	const size = unsafe.Sizeof(switches{})
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("mapping %s: %w", path, err)
	}
	return (*switches)(unsafe.Pointer(&memory[0])), nil
}

func nameOf(number int) string { return fmt.Sprint("node", number) }

// numberOf is 0 for a name that is not one of ours.
func numberOf(name string) (number int) {
	if _, err := fmt.Sscanf(name, "node%d", &number); err != nil || number < 0 || number > maxNodes {
		return 0
	}
	return number
}

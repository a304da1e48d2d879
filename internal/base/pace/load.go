package pace

import (
	"math"
	"sync"
	"time"
)

const (
	// loadMemory is about how far back a Load looks.
	loadMemory = 500 * time.Millisecond
	// itemBytes cost a node as much as all that it does for an upload whatever its size.
	itemBytes = 4 << 10
	// Above quietBytesPerS, a pause grows in proportion to the load, up to maxStretch times its least length.
	quietBytesPerS = 32e6
	maxStretch     = 5
)

// A Load measures how fast uploads reach a node, and so decides how long each of the node's stages lets a batch gather.
//
// A batch costs syncs, messages and wake-ups whatever its size. A quiet node has processor time to spare, so it keeps its
// pauses short. A busy one trades some tens of milliseconds for that time. The pauses follow what is done and not what is
// offered, so they shrink again when a fault, or a client that waits for its answers, lowers the rate.
//
// The zero value is ready. A nil Load is always idle.
type Load struct {
	mu sync.Mutex
	// bytes counts those up to the time at, each for less the older it is.
	bytes float64
	at    time.Time
}

// Add notes so many items, of so many bytes in all.
func (l *Load) Add(items, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.bytes = l.recentBytes(now) + float64(bytes+items*itemBytes)
	l.at = now
}

// Pause is the time between two batches of a stage for which that is least on a quiet node.
func (l *Load) Pause(least time.Duration) time.Duration {
	if l == nil {
		return least
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	bytesPerS := l.recentBytes(time.Now()) / loadMemory.Seconds()
	return time.Duration(float64(least) * min(max(bytesPerS/quietBytesPerS, 1), maxStretch))
}

func (l *Load) recentBytes(now time.Time) float64 {
	return l.bytes * math.Exp(-now.Sub(l.at).Seconds()/loadMemory.Seconds())
}

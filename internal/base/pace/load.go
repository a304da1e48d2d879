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
	// A pause is stretched by the lesser of two ratios: of the load to quietBytesPerS, and of the share of its processors
	// that the node uses to quietShare. It grows to maxStretch times its least length.
	quietBytesPerS = 32e6
	quietShare     = 0.18
	maxStretch     = 5
)

// A Load decides how long a node lets a batch of uploads gather.
//
// A batch costs syncs, messages and wake-ups whatever its size. Longer pauses trade some tens of milliseconds for that
// processor time. They pay only as far as there are both uploads to gather and too few processors. The pauses follow what
// is done and not what is offered, so they shrink again when a fault, or a client that waits for its answers, lowers the rate.
//
// The zero value is ready.
type Load struct {
	mu sync.Mutex
	// bytes counts those up to the time at, each for less the older it is.
	bytes      float64
	at         time.Time
	processors processorMeter
}

// Add notes so many items, of so many bytes in all.
func (l *Load) Add(items, bytes int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.bytes = l.recentBytes(now) + float64(bytes+items*itemBytes)
	l.at = now
}

// Pause is the time between two batches, which is least on a quiet node. Only one goroutine may call it.
func (l *Load) Pause(least time.Duration) time.Duration {
	return time.Duration(float64(least) * l.stretch(l.processors.usedShare))
}

func (l *Load) stretch(usedShare func() float64) float64 {
	l.mu.Lock()
	byBytes := l.recentBytes(time.Now()) / loadMemory.Seconds() / quietBytesPerS
	l.mu.Unlock()
	if byBytes <= 1 {
		return 1
	}
	return max(min(byBytes, usedShare()/quietShare, maxStretch), 1)
}

func (l *Load) recentBytes(now time.Time) float64 {
	return l.bytes * math.Exp(-now.Sub(l.at).Seconds()/loadMemory.Seconds())
}

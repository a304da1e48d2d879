package replicate

import (
	"math"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

// What has been written to a connection cannot be taken back, and the kernel takes megabytes. A link that is narrower than
// the load would hold many seconds of pushes that other nodes have made needless. If one of those nodes then failed, every
// receipt would wait behind them. So such a link is given only what it has carried in about flowSpan, and its peer fetches the rest.
const (
	// flowSpan is longer than timing.Late, so that the peer still sees that it is behind.
	flowSpan       = timing.Late * 3 / 2
	leastFlowBytes = 64 << 10
)

// flow counts the pushes of one link.
type flow struct {
	mu sync.Mutex
	// openBytes are queued, or sent and unanswered.
	openBytes int
	// carriedBytes were answered up to carriedAt, and count for less the older they are.
	carriedBytes float64
	carriedAt    time.Time
}

func (f *flow) begin(bytes int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.openBytes += bytes
}

func (f *flow) end(bytes int, answered bool) {
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	f.openBytes -= bytes
	if answered {
		f.carriedBytes = f.carriedLately(now) + float64(bytes)
		f.carriedAt = now
	}
}

func (f *flow) carriedLately(now time.Time) float64 {
	return f.carriedBytes * math.Exp(-float64(now.Sub(f.carriedAt))/float64(flowSpan))
}

func (f *flow) isFull() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return float64(f.openBytes) > max(f.carriedLately(time.Now()), leastFlowBytes)
}

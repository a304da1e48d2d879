package node

import (
	"math"
	"sync/atomic"
	"time"
)

// A site's write, and a batch, each cost a node much the same whatever their size: system calls and wake-ups for the one,
// and messages and five syncs on every node for the other. So a busy node has both gather. One figure sets both times.
// It follows what is done and not what is offered, so it falls again when a fault lowers the rate.
const (
	// Sites gather nothing up to quietPerS uploads a second at this node, and longestGathering from busyPerS.
	quietPerS, busyPerS = 1000, 5000
	longestGathering    = 100 * time.Millisecond
	// gatheringStep keeps the figure still, since sites are told of each change.
	gatheringStep = longestGathering / 5
	// A node makes batchesPerGathering batches in that time, but lets leastBatchGap pass after each.
	batchesPerGathering = 4
	leastBatchGap       = 8 * time.Millisecond
	// rateMemory is about how far back the rate looks.
	rateMemory = 500 * time.Millisecond
)

// gathering measures the rate of uploads. All but forSites belongs to Node.gather.
type gathering struct {
	// recent counts the uploads up to the time at, each for less the older it is.
	recent   float64
	at       time.Time
	forSites atomic.Int64
}

func (g *gathering) add(uploads int, now time.Time) {
	g.recent = g.recent*math.Exp(-now.Sub(g.at).Seconds()/rateMemory.Seconds()) + float64(uploads)
	g.at = now
	busy := min(max(g.recent/rateMemory.Seconds()-quietPerS, 0)/(busyPerS-quietPerS), 1)
	g.forSites.Store(int64(time.Duration(busy * float64(longestGathering)).Round(gatheringStep)))
}

// betweenBatches is the pause after a batch. An upload to an idle node does not wait for one.
func (g *gathering) betweenBatches() time.Duration {
	return max(time.Duration(g.forSites.Load())/batchesPerGathering, leastBatchGap)
}

// Gathering is how long a site should let its uploads gather between two writes.
func (n *Node) Gathering() time.Duration { return time.Duration(n.queue.gathering.forSites.Load()) }

package node

import (
	"runtime"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
)

// Work on a crowded shard takes up to tenths of a second, and readers can ask for any amount of it. A fixed share of the
// cores would be too much whenever uploads need nearly all of them. So each piece of such work is followed by a rest,
// which lasts for as long as receipts are under pressure.
const (
	// lateUpload is a quarter of the time after which a site looks for another node, and so adds handshakes to the load.
	lateUpload = 250 * time.Millisecond
	// longWaitForProcessor is far longer than a goroutine waits while any core is free.
	longWaitForProcessor = time.Millisecond
	// A rest is at most restFactor times as long as its work, and at most longestRest, so that reads never stop altogether.
	// The second is half of the time for which a read waits for its turn.
	restFactor  = 20
	longestRest = time.Second
	restStep    = 5 * time.Millisecond
)

// CrowdTurns is how many pieces of one kind of work on crowded shards may be under way at once.
func CrowdTurns() int { return max(runtime.GOMAXPROCS(0)/4, 1) }

// IsCrowded says whether a shard has had so many sites that a read of it can hold receipts up.
func (n *Node) IsCrowded(c Caller, shard uint32) (crowded bool) {
	n.Machine.View(func(s *exchange.State) {
		e, refusal := c.enter(s)
		crowded = refusal == nil && e.CheckShard(shard) == nil && e.MostReceipts(shard, true) >= manyPayloads
	})
	return crowded
}

// NoteUpload is told how long an upload has taken from its arrival to its answer.
func (n *Node) NoteUpload(took time.Duration) {
	if took > lateUpload {
		n.lateUploadAt.Store(new(time.Now()))
	}
}

// Rest follows a piece of work on a crowded shard, before its turn goes to the next. It returns at once on a node with time to spare.
func (n *Node) Rest(worked time.Duration) {
	until := time.Now().Add(min(restFactor*worked, longestRest))
	for n.isPressed() && time.Now().Before(until) {
		time.Sleep(min(restStep, time.Until(until)))
	}
}

// isPressed looks at the processors too, since a node with no uploads of its own still holds up those of its peers.
func (n *Node) isPressed() bool {
	now := time.Now()
	if late := n.lateUploadAt.Load(); late != nil && now.Sub(*late) < lateUpload {
		return true
	}
	runtime.Gosched()
	return time.Since(now) > longWaitForProcessor
}

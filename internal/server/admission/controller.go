package admission

import (
	"math"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

const (
	// queueAim is how long an upload may queue inside the cluster, at all of its stages together. That keeps the disks and
	// links busy. More would be a queue that is not fair, in which a site cannot tell a busy node from a dead one.
	queueAim = 200 * time.Millisecond
	// With no queue, a receipt takes so many round trips between nodes, and the time of so many syncs: its own five, and
	// those that are under way when it comes to the store and, twice, to the log.
	tripsPerReceipt, syncsPerReceipt = 4, 8
	// longestTarget holds for a cluster that is slow even when idle.
	longestTarget = timing.Resume / 2

	// gain is how much of its error the limit makes up each time that the uploads in flight turn over.
	// The error is as old as an answer, so a gain of 1 would overshoot.
	gain = 2.0 / 3
	// An answer that takes farTooLate times the target cuts the limit at once. One election does not make answers so late.
	farTooLate = 3
	// A save that has queued for less than promptSave shows that the disks and links have room.
	promptSave = queueAim / 5
	// lightForLedgerBytes are too few uploads for their records to make the ledger late.
	lightForLedgerBytes = 4 << 20

	// A node's aim is from leastBias to mostBias times queueAim. Crowding below slightCrowding hardly counts.
	leastBias, mostBias = 0.25, 2
	slightCrowding      = 0.02
)

// A controller sizes the in-flight limit, so that uploads are answered in the target time. It is all that slows uploads.
//
// Every queue behind admission makes answers later, be it for a disk, a link or a processor, so the controller need not
// know which one is full. It has no clock and no lock.
type controller struct {
	minBytes, maxBytes float64
	limitBytes         float64
	// target is how long an upload should hold its room.
	target time.Duration
	syncs  syncTimer
	// crowding is a moving mean, as of crowdingAt, of the bytes that wait for each byte of the limit.
	crowding   float64
	crowdingAt time.Time
}

func newController(minBytes, maxBytes int64) controller {
	return controller{minBytes: float64(minBytes), maxBytes: float64(maxBytes), limitBytes: float64(minBytes), target: queueAim}
}

// A Save is how a batch of uploads fared on its way to the disks of a majority.
type Save struct {
	// Bytes is the content of its uploads.
	Bytes int
	Took  time.Duration
	// AheadBytes is the most that its last upload can have queued behind.
	AheadBytes int64
	// RoundTrip is the time to a majority and back when nothing queues.
	RoundTrip time.Duration
	// HoldBack is what its uploads will give to Stream.Free.
	HoldBack time.Duration
	// Crowding is the mean of Gate.Crowding over the nodes.
	Crowding float64
}

// answered takes an upload that has held its room for so long, while so much was in flight.
func (c *controller) answered(bytes, inUseBytes int64, held time.Duration) {
	spare := float64(c.target)/float64(max(held, 1)) - 1
	switch {
	case spare < 0:
		// A limit that is far too high, as after a link has narrowed, would take many long turnovers to come down.
		mostBytes := float64(inUseBytes) * min(2, farTooLate*(1+spare))
		c.resize(min(c.limitBytes, mostBytes) + gain*spare*float64(bytes))
	case 2*float64(inUseBytes) >= c.limitBytes: // a limit that is not in use has proved nothing
		c.resize(c.limitBytes + min(gain*spare, 1)*float64(bytes))
	}
}

// saved takes a batch whose payloads are synced. meanAge is that of the uploads in flight.
//
// Answers take several round trips, and a storm that waited for them to open the limit would begin with a backlog.
// So while sites wait and nothing queues, each save lets twice as much follow it.
func (c *controller) saved(s Save, now time.Time, meanAge time.Duration, waitingBytes int64) {
	sync := c.syncs.add(s, now)
	unqueued := tripsPerReceipt*s.RoundTrip + syncsPerReceipt*sync
	c.target = min(unqueued+c.aim(s, now, waitingBytes), longestTarget)
	switch {
	case waitingBytes == 0 || s.Took > s.RoundTrip+2*sync+promptSave:
	case 2*meanAge+s.HoldBack < (unqueued+c.target)/2:
		c.resize(c.limitBytes + 2*float64(s.Bytes))
	case c.limitBytes < lightForLedgerBytes && s.HoldBack == 0 && meanAge > c.target: // fewer uploads would not make a slow ledger quicker
		c.resize(c.limitBytes + float64(s.Bytes))
	}
}

// aim is this node's part of the target that is for queues.
//
// All nodes fill the same disks and see the same delay, so with one aim each would keep whatever share it happened to have.
// So a node aims higher if it is more crowded than the others. The shares then move until sites wait equally long everywhere.
func (c *controller) aim(s Save, now time.Time, waitingBytes int64) time.Duration {
	weight := 1 - math.Exp(-float64(now.Sub(c.crowdingAt))/float64(queueAim))
	c.crowding += weight * (float64(waitingBytes)/c.limitBytes - c.crowding)
	c.crowdingAt = now
	bias := (c.crowding + slightCrowding) / (s.Crowding + slightCrowding)
	return time.Duration(min(max(bias, leastBias), mostBias) * float64(queueAim))
}

func (c *controller) resize(bytes float64) { c.limitBytes = min(max(bytes, c.minBytes), c.maxBytes) }

// A syncTimer finds what a save takes besides its round trip when nothing queues. It must never take a queue for that,
// or a queue would justify a longer one. So it gives no more than the quickest of the recent saves took, and no more
// than one of them has shown that a queue cannot explain.
type syncTimer struct {
	// spans has the saves since began, and those of the span before.
	spans [2]struct{ quickest, unexplained time.Duration }
	began time.Time
}

// syncSpan is about how long syncs must have been slow to be believed.
const syncSpan = 500 * time.Millisecond

func (t *syncTimer) add(s Save, now time.Time) time.Duration {
	took := max(s.Took-s.RoundTrip, 0)
	current, before := &t.spans[0], &t.spans[1]
	if now.Sub(t.began) > syncSpan {
		*before = *current
		current.quickest = took
		current.unexplained = before.unexplained * 3 / 4 // saves with little ahead of them may be rare
		t.began = now
	}
	longestQueue := time.Duration(float64(s.AheadBytes) / timing.LeastBytesPerS * float64(time.Second))
	current.quickest = min(current.quickest, took)
	current.unexplained = min(max(current.unexplained, took-longestQueue), current.quickest)
	return min(current.unexplained, before.quickest)
}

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
	// stepsPerReceipt is how many times longer a receipt takes than the save of its payload, when nothing queues.
	// Both are made of syncs and round trips.
	stepsPerReceipt = 5
	// stepHalfLife is how soon a slow step is forgotten, unless a save shows it again.
	stepHalfLife = 2 * time.Second
	// longestTarget holds for a cluster that is slow even when idle. An upload must be able to go twice within timing.Resume.
	longestTarget = timing.Resume * 2 / 5
	// evenTurn is the turn that adds its own length to the target. One that is four times as long adds twice as much.
	evenTurn = 40 * time.Millisecond
	// gain is how much of its error the limit makes up each time that the uploads in flight turn over.
	// The error is as old as an answer, so a gain of 1 would overshoot.
	gain = 2.0 / 3
	// An answer that takes farTooLate times the target cuts the limit at once. One election does not make answers so late.
	farTooLate = 3
	// lightForLedgerBytes are too few uploads for their records to make the ledger late.
	lightForLedgerBytes = 4 << 20
)

// A controller sizes the in-flight limit, so that uploads are answered in the target time. It is all that slows uploads.
//
// Every queue behind admission makes answers later, be it for a disk, a link or a processor, so the controller need not
// know which one is full. It has no clock and no lock.
type controller struct {
	minBytes, maxBytes float64
	limitBytes         float64
	// step is how long a save takes that meets no queue, as of stepAt.
	step   time.Duration
	stepAt time.Time
}

// A Save is how a batch of uploads fared on its way to the disks of a majority.
type Save struct {
	// Bytes is the room that its uploads hold.
	Bytes int
	Took  time.Duration
	// AheadBytes is the most that its last upload can have queued behind.
	AheadBytes int64
	// RoundTrip is the time to a majority and back when nothing queues.
	RoundTrip time.Duration
	// HoldBack is what its uploads will give to Stream.Free.
	HoldBack time.Duration
}

// demand is what the limit's users are doing.
type demand struct {
	usedBytes, waitingBytes int64
}

// target is how long an upload should hold its room.
//
// All nodes fill the same disks and see the same delay, so with one target each would keep whatever share it happened to have.
// So a node aims a little higher, the longer its sites wait for their turns. The shares then move until the turns are equal.
func (c *controller) target(d demand) time.Duration {
	target := queueAim + stepsPerReceipt*c.step
	if d.waitingBytes > 0 {
		turn := float64(target) * float64(d.waitingBytes) / c.limitBytes
		target += min(time.Duration(math.Sqrt(turn*float64(evenTurn))), 2*queueAim)
	}
	return min(target, longestTarget)
}

// answered takes an upload that has held its room for so long, and was admitted beside aheadBytes.
func (c *controller) answered(bytes, aheadBytes int64, held time.Duration, d demand) {
	spare := float64(c.target(d))/float64(max(held, 1)) - 1
	inUseBytes := float64(max(aheadBytes, d.usedBytes))
	switch {
	case spare < 0:
		// A limit that is far too high, as after a link has narrowed, would take many long turnovers to come down.
		mostBytes := inUseBytes * min(2, farTooLate*(1+spare))
		c.resize(min(c.limitBytes, mostBytes) + gain*spare*float64(bytes))
	case 2*inUseBytes >= c.limitBytes: // one that is not in use has proved nothing
		c.resize(c.limitBytes + min(gain*spare, 1)*float64(bytes))
	}
}

// saved takes a batch whose payloads are synced. meanAge is that of the uploads in flight.
//
// Answers take several round trips, and a storm that waited for them to open the limit would begin with a backlog.
// So while sites wait and nothing queues, each save lets twice as much follow it.
func (c *controller) saved(s Save, now time.Time, meanAge time.Duration, d demand) {
	// Only what a queue cannot explain is taken for distance or slow syncs. Otherwise a queue would justify a longer one.
	unexplained := s.Took - time.Duration(float64(s.AheadBytes)/timing.LeastBytesPerS*float64(time.Second))
	remembered := time.Duration(float64(c.step) * math.Exp2(-float64(now.Sub(c.stepAt))/float64(stepHalfLife)))
	c.step = max(min(remembered, s.Took), unexplained, s.RoundTrip)
	c.stepAt = now

	switch {
	case d.waitingBytes == 0 || s.Took > c.step+queueAim/stepsPerReceipt:
	case 2*meanAge+s.HoldBack < stepsPerReceipt*c.step+queueAim/2:
		c.resize(c.limitBytes + 2*float64(s.Bytes))
	case c.limitBytes < lightForLedgerBytes && s.HoldBack == 0: // fewer uploads would not make a slow ledger quicker
		c.resize(c.limitBytes + float64(s.Bytes))
	}
}

func (c *controller) resize(bytes float64) { c.limitBytes = min(max(bytes, c.minBytes), c.maxBytes) }

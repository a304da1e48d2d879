package admission

import (
	"math"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

const (
	// queueAim is how long an upload may queue inside the cluster, at all of its stages together. That keeps the disks and
	// links busy. More would be a queue that is not fair, in which a site cannot tell a busy node from a dead one.
	queueAim = timing.QueueAim
	// With no queue, a receipt takes so many round trips between nodes, and the time of so many syncs: its own five, and
	// those that are under way when it comes to the store and, twice, to the log.
	tripsPerReceipt, syncsPerReceipt = timing.TripsPerReceipt, 8
	// nodesPerDisk fill the same disks in the smallest cluster that has peers, so the floor of each is a share of them.
	nodesPerDisk = 3
	// longestTarget holds for a cluster that is slow even when idle.
	longestTarget = timing.Resume / 2

	// gain is how much of its error the limit makes up each time that the uploads in flight turn over.
	// The error is as old as an answer, so a gain of 1 would overshoot.
	gain = 2.0 / 3
	// An answer that takes farTooLate times the target cuts the limit at once. One election does not make answers so late.
	farTooLate = 3
	// A save that has queued for less than promptSave shows that the disks and links have room.
	promptSave = queueAim / 5
	// lightBytes are too few uploads to make processors or the ledger late, and a disk is not made late by what it
	// writes in lightForDisk.
	lightBytes   = 4 << 20
	lightForDisk = queueAim / syncsPerReceipt

	// Where a zone has several nodes, receipts wait for the whole cluster's ledger. A voter with busy neighbours makes them late
	// however few are in flight here, and one floor would then cap the rate. So there is one for each node of a zone, up to mostFloors.
	mostFloors = 3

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
	// floorBytes is the least to which late answers cut the limit now.
	floorBytes float64
	// crowding is a moving mean, as of crowdingAt, of the bytes that wait for each byte of the limit.
	crowding   float64
	crowdingAt time.Time
	// clusterCrowding is the mean of that over the nodes.
	clusterCrowding float64
	// starved is as of the last upload.
	starved bool
}

func newController(minBytes, maxBytes int64) controller {
	return controller{minBytes: float64(minBytes), maxBytes: float64(maxBytes), limitBytes: float64(minBytes), floorBytes: float64(minBytes), target: queueAim}
}

// A Save is how a batch of uploads fared on its way to the disks of a majority.
type Save struct {
	// Bytes is the content of its uploads.
	Bytes int
	Took  time.Duration
	// With no queue, a majority is RoundTrip away, takes Sync for a sync, and PerMiB for so many payloads.
	// HoldBack is what the uploads will give to Stream.Free.
	RoundTrip, Sync, PerMiB, HoldBack time.Duration
	// Congested says that receipts are late because of a link, and ForSpace that HoldBack is for disks that are nearly full.
	Congested, ForSpace bool
	// Crowding is the mean of Gate.Crowding over the nodes.
	Crowding float64
	// NodesPerZone is 1, or 0, where every node stores every upload.
	NodesPerZone int
}

// answered takes an upload that has held its room for so long, while so much was in flight.
func (c *controller) answered(bytes, inUseBytes int64, held time.Duration) {
	spare := float64(c.target)/float64(max(held, 1)) - 1
	switch {
	case spare < 0:
		// A limit that is far too high, as after a link has narrowed, would take many long turnovers to come down.
		mostBytes := float64(inUseBytes) * min(2, farTooLate*(1+spare))
		c.resize(max(min(c.limitBytes, mostBytes)+gain*spare*float64(bytes), min(c.limitBytes, c.floorBytes)))
	case 2*float64(inUseBytes) >= c.limitBytes: // a limit that is not in use has proved nothing
		c.resize(c.limitBytes + min(gain*spare, 1)*float64(bytes))
	}
}

// saved takes a batch whose payloads are synced. meanAge is that of the uploads in flight.
//
// Answers take several round trips, and a storm that waited for them to open the limit would begin with a backlog.
// So while sites wait and nothing queues, each save lets twice as much follow it.
func (c *controller) saved(s Save, now time.Time, meanAge time.Duration, waitingBytes int64) {
	unqueued := tripsPerReceipt*s.RoundTrip + syncsPerReceipt*s.Sync
	c.target = min(unqueued+c.aim(s, now, waitingBytes), longestTarget)
	c.floorBytes = floorOf(s, waitingBytes)
	c.allowForStarvation()
	if waitingBytes == 0 {
		return
	}
	if s.Sync > promptSave && !s.Congested { // slow syncs make every other way up slow too
		c.resize(max(c.limitBytes, c.floorBytes))
	}
	savesPromptly := s.Took < s.RoundTrip+3*s.Sync+promptSave
	answersPromptly := 2*meanAge+s.HoldBack < (unqueued+c.target)/2
	switch belowFloor := c.limitBytes < c.floorBytes; {
	case savesPromptly && (answersPromptly || belowFloor):
		c.resize(c.limitBytes + 2*float64(s.Bytes))
	case belowFloor:
		c.resize(c.limitBytes + float64(s.Bytes)/4)
	}
}

// floorOf is as much as can be in flight without causing lateness. A cluster may be late whatever its load, as when its
// processors are starved or its syncs are slow. It then needs large batches, and would only get slower with less to do.
//
// A backlog that is only reported may never end, so beside one the floor still gives each site a turn about every second.
func floorOf(s Save, waitingBytes int64) float64 {
	switch {
	case s.Congested:
		return 0
	case s.ForSpace: // a disk is about to refuse uploads, which is worse than a long turn
		return min(float64(waitingBytes), lightBytes/4)
	case s.HoldBack > 0:
		return min(4*float64(waitingBytes), lightBytes)
	}
	light := min(float64(lightForDisk+syncsPerReceipt*s.Sync/nodesPerDisk)/float64(max(s.PerMiB, 1))*(1<<20), lightBytes)
	return light * float64(min(max(s.NodesPerZone, 1), mostFloors))
}

// aim is this node's part of the target that is for queues.
//
// All nodes fill the same disks and see the same delay, so with one aim each would keep whatever share it happened to have.
// So a node aims higher if it is more crowded than the others. The shares then move until sites wait equally long everywhere.
func (c *controller) aim(s Save, now time.Time, waitingBytes int64) time.Duration {
	weight := 1 - math.Exp(-float64(now.Sub(c.crowdingAt))/float64(queueAim))
	c.crowding += weight * (float64(waitingBytes)/c.limitBytes - c.crowding)
	c.crowdingAt = now
	c.clusterCrowding = s.Crowding
	bias := (c.crowding + slightCrowding) / (s.Crowding + slightCrowding)
	return time.Duration(min(max(bias, leastBias), mostBias) * float64(queueAim))
}

// isWorthStayingAt says whether the cluster is crowded, and this node not far more so, while its uploads, of this mean age, are still answered.
func (c *controller) isWorthStayingAt(meanAge time.Duration) bool {
	// A node that alone is crowded has at least twice the mean. A move costs a turn and sends uploads twice, so it must gain much.
	const crowded, farMore = 0.5, 1.9
	return c.clusterCrowding > crowded && c.crowding < farMore*c.clusterCrowding && meanAge < timing.Stalled
}

func (c *controller) resize(bytes float64) { c.limitBytes = min(max(bytes, c.minBytes), c.maxBytes) }

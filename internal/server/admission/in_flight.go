package admission

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
)

const (
	// drainTime is how much work the limit admits. It is enough to keep the disks and links busy. More would only be
	// a queue inside the cluster, where it is not fair, and where a site cannot tell a busy node from a dead one.
	drainTime = 400 * time.Millisecond
	// tripsPerUpload are the round trips between nodes, which add to that time: for the payloads, to the leader, for the
	// commit, and for settling it.
	tripsPerUpload = 4
	// maxDrainTime bounds the work for a cluster that is slow even when idle. Clients look elsewhere after a second.
	maxDrainTime = 750 * time.Millisecond
	// promptDelay is how long a message between nodes may queue before the limit falls. From twice that, it is halved.
	promptDelay = 10 * time.Millisecond
	// resizeEvery is the usual least length of a measurement.
	resizeEvery = 250 * time.Millisecond
	// congestedShare is how many times smaller than its usual least size the limit may get on a congested link.
	congestedShare = 64
	// idleLatencySpan is about how long it takes to believe that the cluster has become slower when idle.
	idleLatencySpan = 4 * time.Second

	// A site can save up siteBurstBytes of its share, or each of its small uploads would wait for one of every other site.
	// More would let thousands of returning sites keep a busy one waiting. Exchanges are few, and can save up a batch.
	siteBurstBytes, exchangeBurstBytes = 4 << 10, 2 << 20
	// recordBytes is about what an upload costs besides its content.
	recordBytes = 128
	// leastBytes is the room that even the smallest upload takes. Below about this size it is the counting that bounds a node's rate.
	leastBytes = 2 << 10
)

// inFlightLimit bounds the bytes of the uploads that have been read and not yet answered, and hands them out fairly.
// It follows the rate at which uploads are answered, so that those in flight drain in about drainTime.
//
// That rule finds the cluster's capacity by itself. While uploads are answered sooner than drainTime, those in flight
// turn over more than once in that time, and so a limit that is in use grows. Once they take longer, it shrinks.
type inFlightLimit struct {
	minBytes, maxBytes int64
	congested          func() bool
	roundTrip          func() time.Duration
	delay              func() time.Duration

	mu        sync.Mutex
	sizeBytes int64
	// usedBytes may pass sizeBytes by one upload, so that one of any size is admitted, and by the overdrafts of sites that are owed room.
	usedBytes int64
	// users counts the sites that hold room or wait for it.
	users int64
	// line is empty unless the limit has been reached, or some who have been called from it have yet to run.
	line         *sched.Queue[waiter]
	called       int64
	waitingBytes int64
	// idleLatency is how long an upload holds room when there is no queue to wait in.
	idleLatency time.Duration
	measurement measurement
}

// A user is one site's part of the limit.
type user struct {
	caller sched.Caller
	// bytes is what it holds or waits for. It is guarded by inFlightLimit.mu.
	bytes int64
	// turnBytes is how much more it may take while others who were called with it have yet to run.
	turnBytes int64
}

type waiter struct {
	site     sched.Caller
	bytes    int64
	admitted chan struct{}
}

// measurement is what has happened since the limit was last resized.
type measurement struct {
	began      time.Time
	freed      int
	freedBytes int64
	held       time.Duration // in all, by those that were freed
	peakBytes  int64
}

func newInFlightLimit(limits Limits) *inFlightLimit {
	return &inFlightLimit{
		minBytes: limits.MinBytes, maxBytes: limits.MaxBytes,
		congested: limits.Congested, roundTrip: limits.RoundTrip, delay: limits.Delay,
		sizeBytes: limits.MinBytes, measurement: measurement{began: time.Now()},
		line: sched.NewQueue[waiter](exchangeBurstBytes, siteBurstBytes),
	}
}

// take waits until it is the site's turn and there is room.
//
// A commit frees room for many uploads of each site, but a site asks for only one at a time. So those who are called
// divide what is free. Otherwise the first to get a processor would take it all.
func (r *inFlightLimit) take(site *user, bytes int64) {
	bytes = max(bytes, leastBytes)
	r.mu.Lock()
	if site.bytes == 0 {
		r.users++
	}
	site.bytes += bytes
	if r.takeFree(site, bytes) || r.overdraw(site, bytes) {
		r.mu.Unlock()
		return
	}
	w := waiter{site: site.caller, bytes: bytes, admitted: make(chan struct{})}
	r.line.Push(site.caller, w, false)
	r.waitingBytes += bytes
	r.mu.Unlock()
	<-w.admitted
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.called == 1 {
		r.call()
	}
	site.turnBytes = (r.sizeBytes - r.usedBytes) / r.called
	r.called--
}

// takeFree takes room that is free, and not meant for others. The caller holds r.mu.
func (r *inFlightLimit) takeFree(site *user, bytes int64) bool {
	if bytes > site.turnBytes {
		return r.called == 0 && r.fit(bytes)
	}
	if !r.fit(bytes) {
		return false
	}
	site.turnBytes -= bytes
	r.line.Charge(site.caller, bytes+recordBytes)
	return true
}

// overdraw goes beyond the limit for a site that has less than its share. The caller holds r.mu.
//
// Room is freed only once in a commit, so even the head of the line waits for long. A site that holds less than half of
// an even share is therefore not made to wait at all. It is not such sites that have used up the limit.
func (r *inFlightLimit) overdraw(site *user, bytes int64) bool {
	switch {
	case 2*site.bytes*r.users <= r.sizeBytes && r.usedBytes < 2*r.sizeBytes:
	case (bytes <= siteBurstBytes || r.usedBytes < r.sizeBytes*5/4) && r.line.IsOwed(site.caller):
		r.line.Charge(site.caller, bytes+recordBytes)
	default:
		return false
	}
	r.usedBytes += bytes
	return true
}

func (r *inFlightLimit) isWaiting(site sched.Caller) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, waits := r.line.First(site)
	return waits
}

// fit takes room, unless it is full. The caller holds r.mu.
func (r *inFlightLimit) fit(bytes int64) bool {
	if r.usedBytes >= r.sizeBytes {
		return false
	}
	r.usedBytes += bytes
	r.measurement.peakBytes = max(r.measurement.peakBytes, r.usedBytes)
	return true
}

// free gives back bytes that were taken at the given time.
func (r *inFlightLimit) free(site *user, bytes int64, taken time.Time) {
	bytes = max(bytes, leastBytes)
	held := time.Since(taken)
	now := taken.Add(held)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.usedBytes -= bytes
	site.bytes -= bytes
	if site.bytes == 0 {
		r.users--
		site.turnBytes = 0
	}
	m := &r.measurement
	m.freed++
	m.freedBytes += bytes
	m.held += held
	if r.hasMeasured(now) {
		r.resize(now)
	}
	r.call()
}

// call admits one upload of each site that waits, for as long as there is room. The caller holds r.mu.
func (r *inFlightLimit) call() {
	for r.line.Len() > 0 && r.usedBytes < r.sizeBytes {
		w := r.line.Pop()
		r.line.Charge(w.site, w.bytes+recordBytes)
		r.fit(w.bytes)
		r.waitingBytes -= w.bytes
		r.called++
		close(w.admitted)
	}
}

// hasMeasured waits for the uploads in flight to turn over. Nodes that fill the same disks are answered in turn, and a part of that
// cycle would overrate the largest. The caller holds r.mu.
func (r *inFlightLimit) hasMeasured(now time.Time) bool {
	freedBytes, elapsed := r.measurement.freedBytes, now.Sub(r.measurement.began)
	if elapsed < resizeEvery {
		return freedBytes >= 2*r.sizeBytes // so that a burst does not wait for it to grow
	}
	return freedBytes >= r.sizeBytes || elapsed >= maxDrainTime || r.congested != nil && r.congested()
}

// resize ends a measurement. The caller holds r.mu.
func (r *inFlightLimit) resize(now time.Time) {
	m := r.measurement
	r.measurement = measurement{began: now, peakBytes: r.usedBytes}
	elapsed := max(now.Sub(m.began), time.Microsecond)
	r.noteLatency(m, elapsed)

	wanted := int64(float64(m.freedBytes) * r.target().Seconds() / elapsed.Seconds())
	// On a narrow link minBytes is many seconds of work, whose senders would give up before they were answered.
	// But a cluster that is slow for any other reason, such as its syncs, would only get slower with less to do.
	// It holds less than the rate would allow, since this node's own uploads may be quick and yet take the link from its peers'.
	if r.congested != nil && r.congested() {
		// A site would wait no less before admission than after it. With only one upload in flight, it would idle while that is answered.
		turnForEach := min(r.waitingBytes+min(r.waitingBytes, r.minBytes/16), r.minBytes/4)
		r.sizeBytes = max(min(r.sizeBytes, wanted/3), turnForEach, r.minBytes/congestedShare, 1)
		return
	}
	// A queue for processors costs more than one for disks, since every step of a commit and of a read waits in it again.
	if r.delay != nil {
		wanted = int64(float64(wanted) * promptDelay.Seconds() / min(max(r.delay(), promptDelay), 2*promptDelay).Seconds())
	}
	// All nodes fill the same disks, so the rate alone would let each keep whatever share it happened to have.
	// This term moves the shares towards the nodes where more sites are waiting.
	wanted += min(r.waitingBytes*4/5, r.minBytes)
	// Answers come in bursts, and an election stops them altogether, so one measurement changes only so much.
	wanted = min(max(wanted, r.sizeBytes*3/4), 2*r.sizeBytes)
	least := min(r.minBytes, r.sizeBytes*5/4) // after congestion, it goes back to minBytes step by step
	r.sizeBytes = min(max(wanted, least), r.maxBytes)
}

// target is how long the uploads in flight should take to turn over. Where nodes are far apart or their syncs are slow, uploads take
// long without any queue, and the limit must be higher to keep the disks busy.
func (r *inFlightLimit) target() time.Duration {
	target := drainTime
	if r.roundTrip != nil {
		target += tripsPerUpload * r.roundTrip()
	}
	return min(max(target, r.idleLatency*3/2), maxDrainTime)
}

// noteLatency lets idleLatency fall at once. It rises only slowly, and only while this node adds no queue of its own:
// otherwise a queue would be taken for distance, and would justify a longer queue.
func (r *inFlightLimit) noteLatency(m measurement, elapsed time.Duration) {
	mean := m.held / time.Duration(m.freed)
	if mean < r.idleLatency {
		r.idleLatency = mean
	} else if m.peakBytes <= min(r.minBytes, r.sizeBytes)/2 {
		weight := min(elapsed, resizeEvery).Seconds() / idleLatencySpan.Seconds()
		r.idleLatency += time.Duration(weight * float64(mean-r.idleLatency))
	}
}

// load is the present limit, and how many wait for room.
func (r *inFlightLimit) load() (sizeBytes int64, waiting int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.sizeBytes, r.line.Len()
}

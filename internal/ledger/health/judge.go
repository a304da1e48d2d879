package health

import (
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

const (
	// A node is slow only if it is slowFactor times worse than what a majority achieves. So when all are busy, none is.
	slowFactor = 4
	// Below these, a delay and a disk's wait cost clients nothing that they would notice.
	leastSlowDelay = 20 * time.Millisecond
	leastSlowDisk  = 200 * time.Millisecond
	// A node that is this far behind with the ledger takes about a second over an upload and the read that follows it.
	leastSlowApply = 500 * time.Millisecond
	// starvedAfter is a longer mean wait for a processor than that of a node which is only busy.
	starvedAfter = 10 * time.Millisecond
	// Among starved nodes each is late by a few periods of its quota in turn. Their averages take a second to show it.
	leastAmongStarved = slowFactor * 100 * time.Millisecond
	// longestPerMeanWait is about how much longer a node's pauses are than its mean wait for a processor.
	// One that is stopped for half of the time waits a quarter of a pause on average.
	longestPerMeanWait = 4

	// Evidence is time. It rises in each round in which a measurement is over its limit, and falls in the others.
	// A slow link or processor holds up every receipt of a leader, so little of it is needed. A slow disk holds up none.
	enoughForDelay = 360 * time.Millisecond
	enoughForDisk  = time.Second
	// mostEvidence is how long a verdict outlasts its cause.
	mostEvidence = time.Second
	// mostPerRound keeps one pause of the process from being enough, however long it was. Two in a row are.
	mostPerRound = enoughForDelay / 2

	// unknown stands for the measurement of a peer that does not answer.
	unknown = time.Duration(math.MaxInt64 / (2 * slowFactor))
)

// A Cause completes the sentence "node2 is slow: ...".
type Cause string

// The causes.
const (
	SlowProcessor Cause = "it is short of processor time"
	SlowLink      Cause = "its messages to the other nodes get through late"
	LargeLost     Cause = "small messages to the other nodes get through, but large ones do so late or not at all, as on a very narrow link or a path with too small an MTU"
	SlowDisk      Cause = "its disk takes much longer than those of the other nodes"
)

// Averages are a node's moving means, which its peers compare with their own.
type Averages struct {
	// Delay is how late the node is in hearing from a majority, its own wait for a processor included.
	Delay time.Duration
	// Disk is the age of its oldest unfinished write or sync.
	Disk time.Duration
	// Save is how long its payloads queue for the links and disks of a majority.
	Save time.Duration
	// Processor is how long it waits for one.
	Processor time.Duration
}

// Sample is what a node has measured in one round.
type Sample struct {
	// Elapsed is the time since the last round. What exceeds RoundEvery was spent waiting for a processor.
	Elapsed time.Duration
	// RunQueue is how long a goroutine waits behind others that are ready. A timer's goes ahead of those, and a probe's does not.
	RunQueue time.Duration
	Disk     time.Duration
	// Store is the Wait of the node's own writes of payloads.
	Store time.Duration
	// Receipts is the Wait of its batches of uploads.
	Receipts time.Duration
	// Apply is for how long settled entries of the ledger have waited to be applied.
	Apply time.Duration
	// LeadsWithoutProbes says that this node leads, and hears a majority without itself in the ledger, while no majority answers its probes.
	LeadsWithoutProbes bool
	// Links has an entry for every other member.
	Links []Link
}

// Link is what is known of one peer and of the way to it.
type Link struct {
	// Answers is false of a peer that is dead or cut off. The rest then says nothing.
	Answers bool
	Theirs  Averages

	// aside is true of a peer that is no part of a majority. A majority is one of zones, and each other zone's voter stands for it.
	aside  bool
	leads  bool
	theirs row
	stores bool
	// heardAgo is the age of theirs and Theirs.
	heardAgo time.Duration
	// roundTrip is that of a small probe which meets no queue.
	roundTrip time.Duration
	// small and large are how much longer such probes take than the distance explains.
	small, large time.Duration
	// backlog is how much longer pushes take than a small probe.
	backlog time.Duration
}

// averages are unknown for a peer that is not in sync. So a node that every receipt needs is never slow: its clients
// would gain nothing by leaving, and would send their uploads twice.
func (l Link) averages() Averages {
	if l.theirs.OutOfSync {
		return Averages{Delay: unknown, Disk: unknown, Save: unknown}
	}
	return l.Theirs
}

// Judge decides whether a node is slow. It has no clock and does no I/O. The zero value is ready.
type Judge struct {
	averages Averages
	// delayLimit is that of the last round.
	delayLimit                  time.Duration
	delayEvidence, diskEvidence time.Duration
	// These are moving means over the rounds with nothing against this node: of the peers' backlog to it, and of its receipts' time.
	usualBacklog, usualReceipts time.Duration
	why                         Cause
	// lateFor is the time since the round in which delayEvidence began.
	lateFor time.Duration
	// withoutProbes is for how long Sample.LeadsWithoutProbes has held.
	withoutProbes time.Duration
	// neededStarvation is that of any node which every receipt needs.
	ownStarvation, neededStarvation starvation
}

// Averages are those of the samples so far.
func (j *Judge) Averages() Averages { return j.averages }

// Round takes a sample, and returns why the node is slow, or "".
func (j *Judge) Round(s Sample) Cause {
	delay, cause := s.delay()
	if delay == unknown {
		// A node that is cut off learns nothing about its speed, and comes back with no verdict against it.
		withoutProbes := j.withoutProbes
		*j = Judge{}
		if s.LeadsWithoutProbes {
			j.withoutProbes = withoutProbes + min(s.Elapsed, mostPerRound)
		}
		// A handshake has large messages. So this is all that shows of their loss, if it began before the probes had connected.
		if j.withoutProbes > redialledWithin {
			return LargeLost
		}
		return ""
	}
	j.withoutProbes = 0
	const delayRounds, diskRounds, backlogRounds = 4, 8, 64
	j.averages.Delay += (min(delay, time.Second) - j.averages.Delay) / delayRounds
	j.averages.Disk += (min(s.Disk, 3*leastSlowDisk) - j.averages.Disk) / diskRounds
	save := s.ofMajority(s.Store, func(l Link) time.Duration { return l.backlog })
	j.averages.Save += (min(save, time.Second) - j.averages.Save) / diskRounds
	j.averages.Processor = withProcessorWait(j.averages.Processor, s.processorDelay()+s.RunQueue)

	usualDelay := s.ofMajority(j.averages.Delay, func(l Link) time.Duration { return l.averages().Delay })
	usualDisk := s.ofMajority(j.averages.Disk, func(l Link) time.Duration { return l.averages().Disk })
	// Near the peak the others have no capacity for this node's clients, and it takes more to be worth leaving.
	usualSave := s.ofMajority(j.averages.Save, func(l Link) time.Duration { return l.averages().Save })
	// Busy nodes fall behind in turn, so at any moment one is much worse than the rest. But a delay
	// counts only if it exceeds the queue in which receipts were waiting before it began.
	usualQueue := j.usualReceipts - lateAfter/2
	j.delayLimit = max(leastSlowDelay, slowFactor*usualDelay, usualSave, usualQueue)
	if s.othersAreStarvedToo(j.averages.Processor) {
		j.delayLimit = max(j.delayLimit, leastAmongStarved)
	}
	diskLimit := max(leastSlowDisk, slowFactor*usualDisk)

	// A node's delay falls once its clients have left, and would rise again when they came back. But its peers go on sending
	// it every payload, and that is the test which it must pass first.
	backlog := s.ofMajority(0, func(l Link) time.Duration { return l.theirs.Backlog })
	stillBehind := j.why != "" && backlog > lateAfter+max(j.usualBacklog, usualSave)
	// Both ends of a bad link see the same delay. It is this node's only if the others do much better without it.
	// The usual delay cannot show that, since averages have a ceiling and a probe that is stuck has none.
	delayWithout := s.ofMajority(unknown, func(l Link) time.Duration { return l.averages().Delay })
	if lost := s.lostToLeader(); lost > delay {
		delay, cause = lost, LargeLost
	}
	late := delay > max(j.delayLimit, slowFactor*delayWithout)
	if !late && s.fallsBehindAlone() {
		late = true
		cause = SlowProcessor
	}
	j.lateFor += s.Elapsed
	if j.delayEvidence == 0 {
		j.lateFor = 0
	}
	j.delayEvidence = weigh(j.delayEvidence, late || stillBehind && delayWithout != unknown, s.Elapsed)
	j.diskEvidence = weigh(j.diskEvidence, j.averages.Disk > diskLimit, s.Elapsed)
	switch {
	case j.delayEvidence == 0 && j.diskEvidence == 0:
		j.why = ""
		j.usualBacklog += (min(backlog, time.Second) - j.usualBacklog) / backlogRounds
		j.usualReceipts += (min(s.Receipts, tooLateAfter) - j.usualReceipts) / backlogRounds
	case j.why != "":
	// What has stopped this node may have stopped the others too, so their word from before that counts for nothing.
	case j.delayEvidence >= enoughForDelay && (cause != SlowProcessor || s.heardFromOthersWithin(j.lateFor)):
		j.why = cause
		j.delayEvidence = mostEvidence
	case j.diskEvidence >= enoughForDisk:
		j.why = SlowDisk
	}
	return j.why
}

// fallsBehindAlone says whether this node lags with the ledger while most nodes give receipts promptly. One goroutine applies the
// whole cluster's uploads, so a machine that has lost half of each core can be seconds behind, and yet answer probes in time.
//
// It holds only where a zone has several nodes. Of three, the other two would have half as much work again, and fall behind in turn.
func (s Sample) fallsBehindAlone() bool {
	if s.Apply < leastSlowApply || !slices.ContainsFunc(s.Links, func(l Link) bool { return l.aside }) {
		return false
	}
	prompt := 0
	for _, l := range s.Links {
		// A node with no uploads shows nothing.
		if l.Answers && !l.theirs.Slow && !l.theirs.OutOfSync && l.theirs.Receipts > 0 && 2*l.theirs.Receipts < s.Apply {
			prompt++
		}
	}
	return 2*prompt > len(s.Links)
}

// withProcessorWait adds one round's to a moving mean.
func withProcessorWait(mean, wait time.Duration) time.Duration {
	const rounds = 8
	return mean + (min(wait, 2*RoundEvery)-mean)/rounds
}

func weigh(evidence time.Duration, overLimit bool, elapsed time.Duration) time.Duration {
	step := min(elapsed, mostPerRound)
	if overLimit {
		return min(evidence+step, mostEvidence)
	}
	return max(evidence-step, 0)
}

// delay is the worst of the three ways in which a node can be late in hearing from a majority.
func (s Sample) delay() (time.Duration, Cause) {
	processor := s.processorDelay()
	small := s.linkDelay()
	large := s.largeDelay()
	worst := max(processor, small, large)
	// A process that is not running is late for its probes too, so the earlier cause is preferred unless it is much smaller.
	switch {
	case processor >= worst/slowFactor:
		return worst, SlowProcessor
	case small >= min(worst/slowFactor, leastSlowDelay):
		return worst, SlowLink
	}
	return worst, LargeLost
}

// lostToLeader is how late large messages are between this follower and a leader that has no such trouble with a majority.
// Every receipt here needs that link. It is no part of the average, by which a leader judges its own links.
//
// A leader whose own receipts have waited as long may be losing its large messages to everyone, and have yet to find out.
func (s Sample) lostToLeader() time.Duration {
	for _, l := range s.Links {
		if l.leads && l.Answers && !l.theirs.Slow && l.large > max(lateAfter, slowFactor*max(l.small, l.Theirs.Delay), l.theirs.Receipts) {
			return l.large
		}
	}
	return 0
}

func (s Sample) processorDelay() time.Duration { return max(s.Elapsed-RoundEvery, 0) }

func (s Sample) linkDelay() time.Duration {
	return s.ofMajority(0, func(l Link) time.Duration { return l.small })
}

func (s Sample) largeDelay() time.Duration {
	return s.ofMajority(0, func(l Link) time.Duration { return l.large })
}

// ofMajority is the least value that a majority of the nodes, or of the zones, achieve, given this node's own.
func (s Sample) ofMajority(own time.Duration, of func(Link) time.Duration) time.Duration {
	values := []time.Duration{own}
	for _, l := range s.Links {
		switch {
		case l.aside:
		case l.Answers:
			values = append(values, of(l))
		default:
			values = append(values, unknown)
		}
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// linkIsSlow is true of a link that could not carry the cluster's payloads, whether or not this node's others can.
func (j *Judge) linkIsSlow(l Link) bool {
	// A large probe takes this long, there and back, at about 3 Mbit/s.
	const narrow = 50 * time.Millisecond
	return l.Answers && l.large > max(narrow, j.delayLimit)
}

// needsStarved says whether every receipt waits for a node that is short of processor time, this one or another.
// Links then look narrow that are not.
func (s Sample) needsStarved(own row) bool {
	needed := s.ofMajority(own.Processor, func(l Link) time.Duration { return l.Theirs.Processor })
	return needed != unknown && needed > starvedAfter
}

// othersAreStarvedToo says whether a majority without this node waits for processors, and for not much less time than it does.
func (s Sample) othersAreStarvedToo(own time.Duration) bool {
	theirs := s.ofMajority(unknown, func(l Link) time.Duration { return l.Theirs.Processor })
	return theirs != unknown && theirs > max(starvedAfter, own/(slowFactor-1))
}

func (s Sample) heardFromOthersWithin(d time.Duration) bool {
	return s.ofMajority(unknown, func(l Link) time.Duration { return l.heardAgo }) <= d
}

// needsPeerUnderQuota leaves out a peer that has just fallen silent, although its probe has yet to time out.
func (s Sample) needsPeerUnderQuota(own row) bool {
	const well, underQuota = 0, 1
	return !own.UnderQuota && s.ofMajority(well, func(l Link) time.Duration {
		switch {
		case l.theirs.OutOfSync:
			return unknown
		case l.theirs.UnderQuota:
			return underQuota
		case l.heardAgo > leastAmongStarved:
			return unknown
		}
		return well
	}) == underQuota
}

// A starvation outlasts its signs by as long as they have lasted, up to the length of a failover. Starved nodes fall idle
// whenever a fault stops the receipts. They then wait for no processor, and would take the fault for a narrow link.
type starvation struct{ evidence time.Duration }

// lasts takes a round.
func (s *starvation) lasts(shows bool, elapsed time.Duration) bool {
	step := min(elapsed, mostPerRound)
	if !shows {
		step = -step
	}
	s.evidence = min(max(s.evidence+step, 0), timing.Resume)
	return s.evidence > 0
}

// queuesOnTheWay says whether pushes take longer than their receiver's disk explains.
func queuesOnTheWay(backlog, store time.Duration) bool {
	return backlog > max(lateAfter/2, slowFactor*store)
}

// holdsUpReceipts says whether this node's payloads queue on links that a majority needs, and not at the disks behind them.
func (s Sample) holdsUpReceipts() bool {
	seats, good, narrow := 1, 1, 0
	for _, l := range s.Links {
		if l.aside {
			continue
		}
		seats++
		switch {
		case !l.Answers:
		case queuesOnTheWay(l.backlog, l.theirs.Store):
			narrow++
		case l.stores:
			good++
		}
	}
	return narrow > 0 && 2*good <= seats
}

// awaitsRepair says whether too few nodes are in sync for any receipt, so that it is the repair that receipts wait for.
func (s Sample) awaitsRepair(own row) bool {
	unlessInSync := func(r row) time.Duration {
		if r.OutOfSync {
			return unknown
		}
		return 0
	}
	return s.ofMajority(unlessInSync(own), func(l Link) time.Duration { return unlessInSync(l.theirs) }) == unknown
}

// congestion says whether receipts are late because of a link to or from this node, and if so, whether the narrow part
// may be at this end. Giving way would help neither against a slow disk, nor at the wrong end of a link.
func (s Sample) congestion(own row) (congested, atThisEnd bool) {
	// The log has no backlog that could be seen here, but it queues wherever the probes do.
	probesQueue := s.probesQueue(own)
	congested = own.ReceiptsLate && (probesQueue || s.holdsUpReceipts())
	for _, l := range s.Links {
		// No receipt needs a peer that is slow, and it is sending its sites away.
		if l.Answers && !l.theirs.Slow && l.theirs.ReceiptsLate && (probesQueue || queuesOnTheWay(l.theirs.Backlog, own.Store)) {
			congested = true
		}
	}
	return congested, congested && s.linkQueue(own, Link.anyProbe) > leastSlowDelay/2
}

// linkQueue is how long probes queue on the way to a majority, or 0 if none answers. A probe also waits for a processor
// at each end, and a limit on the link would do nothing for that. So only the delay that no pause can explain counts.
func (s Sample) linkQueue(own row, delay func(Link) time.Duration) time.Duration {
	ownPause := max(s.processorDelay(), longestPerMeanWait*own.Processor)
	queue := s.ofMajority(0, func(l Link) time.Duration {
		return max(delay(l)-ownPause-longestPerMeanWait*l.Theirs.Processor, 0)
	})
	if queue == unknown {
		return 0
	}
	return queue
}

func (l Link) smallProbe() time.Duration { return l.small }
func (l Link) anyProbe() time.Duration   { return max(l.small, l.large) }

// probesQueue says whether the way to a majority is full.
func (s Sample) probesQueue(own row) bool { return s.linkQueue(own, Link.anyProbe) > leastSlowDelay }

// nearlyFull says whether the way to a majority shows any trace of a queue. By the time that there is enough of one for
// probesQueue, reads that have grown fast are far beyond the link's width.
func (s Sample) nearlyFull(own row) bool {
	return s.probesQueue(own) || s.linkQueue(own, Link.smallProbe) > leastSlowDelay/5
}

// roundTrip is how long it takes to hear back from a majority when nothing queues, or 0 if none answers.
func (s Sample) roundTrip() time.Duration {
	if trip := s.ofMajority(0, func(l Link) time.Duration { return l.roundTrip }); trip != unknown {
		return trip
	}
	return 0
}

// queueing is the part of a receipt's time that distance does not explain.
func (s Sample) queueing(receipts time.Duration) time.Duration {
	return max(receipts-timing.TripsPerReceipt*s.roundTrip(), 0)
}

// uploadsWait says whether they do, for admission or behind it, at this node or at a peer that is not slow.
func (s Sample) uploadsWait(own row) bool {
	peerWaits := func(l Link) bool { return l.Answers && !l.theirs.Slow && (l.theirs.Crowded || l.theirs.ReceiptsLate) }
	return own.Crowded || own.ReceiptsLate || slices.ContainsFunc(s.Links, peerWaits)
}

// slowestReceipts is how long receipts queue where they take longest, at this node or a peer that is not slow.
func (s Sample) slowestReceipts(own row) time.Duration {
	slowest := own.Receipts
	for _, l := range s.Links {
		if l.Answers && !l.theirs.Slow {
			slowest = max(slowest, l.theirs.Receipts)
		}
	}
	return s.queueing(slowest)
}

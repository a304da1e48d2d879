package health

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

const (
	// Heartbeat is how often a stream of payloads shows that its peer is there.
	Heartbeat = timing.Pulse
	// SilentAfter is how long a connection between nodes may bring nothing before it is given up. TCP alone would take minutes.
	SilentAfter = timing.DeadConnection
	// StalledAfter is how long a node may store nothing that counts, while a save waits for it, before it is stalled.
	// A client that has heard nothing for this long tries another node in any case.
	StalledAfter = timing.Stalled
)

// A Rank says how good a peer is to ask for payloads or labels. Lower is better.
type Rank int

const (
	// Prompt is a peer with nothing against it.
	Prompt Rank = iota
	// Lagging is one that says that it is slow, or that is late in storing what this node sends it.
	Lagging
	// Quiet is one that has missed a heartbeat.
	Quiet
	// Silent is one whose stream of payloads has been given up.
	Silent
)

// Peer is one node's entry in the table.
type Peer struct {
	// Pushes times the payloads that this node gives the peer, from the queue to the peer's answer.
	Pushes Work

	heardAt, countedAt atomic.Pointer[time.Time]

	mu           sync.Mutex
	small, large series
	// theirs is the peer's own row, as of the last answer to a small probe, which came at theirsAt.
	theirs   row
	theirsAt time.Time
	// askedAt is when its last small probe of this node came, and askedAfter how long after the one before.
	askedAt    time.Time
	askedAfter time.Duration
	// slowSince is zero unless the link was slow in the last round.
	slowSince time.Time
}

// Hear notes a heartbeat on the stream of payloads.
func (p *Peer) Hear() { p.heardAt.Store(new(time.Now())) }

// HeardAt is when Hear was last called.
func (p *Peer) HeardAt() time.Time { return *p.heardAt.Load() }

// Counted notes that the node has synced payloads for this one, and could be counted for them.
func (p *Peer) Counted() { p.countedAt.Store(new(time.Now())) }

// Stores says whether the node was Counted within StalledAfter. One behind a crowded link or disk is late, but stores.
func (p *Peer) Stores() bool {
	at := p.countedAt.Load()
	return at != nil && time.Since(*at) < StalledAfter
}

// Rank is cheap.
func (p *Peer) Rank() Rank {
	switch quiet := time.Since(p.HeardAt()); {
	case quiet > SilentAfter:
		return Silent
	case quiet > 2*Heartbeat:
		return Quiet
	case p.Pushes.Wait() > lateAfter || p.SaysSlow():
		return Lagging
	}
	return Prompt
}

// SaysOutOfSync is true of a peer whose copies of payloads would not be counted.
func (p *Peer) SaysOutOfSync() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.small.answers && p.theirs.OutOfSync
}

// SaysSlow is the peer's own verdict.
func (p *Peer) SaysSlow() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.theirs.Slow
}

// SaysItsLinkIsSlow is SaysSlow, of a peer that finds nothing wrong with its disk or its processor.
func (p *Peer) SaysItsLinkIsSlow() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.theirs.Slow && max(p.theirs.Store, p.theirs.Disk) < leastSlowDisk/2 && p.theirs.Processor < starvedAfter
}

func (p *Peer) noteQuestion(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.askedAfter = now.Sub(p.askedAt)
	p.askedAt = now
}

// link is the peer's part of a Sample.
func (p *Peer) link(now time.Time) Link {
	pushWait, unanswered := p.Pushes.Wait(), p.Pushes.stoppedFor()
	p.mu.Lock()
	defer p.mu.Unlock()
	// Distance is not slowness, and a long way has more jitter.
	distance := 2 * p.small.least()
	// The peer asks again RoundEvery after each answer, so the spacing of its questions times the same round trip on another
	// connection. A lost packet holds up one connection for 200 ms or more, and a slow link holds up both.
	theirTrip := max(p.askedAfter, now.Sub(p.askedAt)) - RoundEvery
	trip := min(max(p.small.last, p.small.openFor(now)), max(theirTrip, 0))
	// Large probes are far apart, so one that met a pause or a lost packet must not count until the next.
	const resendTime = 250 * time.Millisecond
	largeTrip := max(min(p.large.last, p.large.beforeLast), p.large.openFor(now)-resendTime-distance)
	// Under load, payloads that have stopped altogether show the same thing sooner, unless the peer's disk explains it.
	largeTrip = max(largeTrip, unanswered-lateAfter-p.theirs.Store-distance)
	theirs := p.theirs
	theirs.Backlog = max(theirs.Backlog-distance, 0)
	return Link{
		Answers: p.small.answers, Theirs: p.theirs.Averages, theirs: theirs, stores: p.Stores(), roundTrip: p.small.least(),
		heardAgo: now.Sub(p.theirsAt),
		small:    max(trip-distance, 0), large: max(largeTrip-distance, 0), backlog: max(pushWait-trip, 0),
	}
}

// noteLink takes a round's verdict on the link, and says whether it has been slow for long enough to report.
func (p *Peer) noteLink(now time.Time, slow bool) (lasting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slow {
		p.slowSince = time.Time{}
	} else if p.slowSince.IsZero() {
		p.slowSince = now
	}
	return slow && now.Sub(p.slowSince) >= reportAfter
}

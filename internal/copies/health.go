package copies

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/health"
)

const (
	// pingEvery gives each health.Interval a fresh measurement.
	pingEvery = health.Interval
	// congestedBytes is how much may be on its way over a congested link. That keeps the link's queues short for the
	// ledger's messages, and for the pushes that are needed. The peer fetches the rest when it can.
	congestedBytes = 1 << 20
	// A push that a Save still waits for after neededAfter is sent whatever the state of the link.
	neededAfter = 100 * time.Millisecond
)

// SetHealth gives the verdicts on this node and its peers. A peer that is left out is taken to be well.
func (c *Copies) SetHealth(own health.Verdict, peers map[string]health.Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for to, l := range c.links {
		peer := peers[to.name]
		l.slow.Store(peer.Slow())
		l.congested.Store(peer.Congested() || own.Congested())
	}
}

// Behind is cheap. It says whether this node has for a while lacked many payloads that the others have.
func (c *Copies) Behind() bool { return c.lag.behind.Load() }

// LinkDelays says for each peer how long a push waits before it arrives there, beyond what the distance explains.
// A peer that has gone quiet has no delay: it is absent, not slow.
func (c *Copies) LinkDelays() map[string]time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	delays := make(map[string]time.Duration, len(c.links))
	for to, l := range c.links {
		if l.quiet() <= 2*heartbeat {
			delays[to.name] = l.pings.delay() + l.queueTime()
		}
	}
	return delays
}

// queueTime is how long the next push has waited to be sent.
func (l *link) queueTime() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) == 0 {
		return 0
	}
	return time.Since(l.queue[0].since)
}

// pings times the heartbeats of one connection. They travel in line with the pushes, so they wait in the same
// buffers, which a probe on a connection of its own would pass by. The peer echoes them without waiting for its disk.
type pings struct {
	mu sync.Mutex
	// unanswered has the times of sending, oldest first.
	unanswered []time.Time
	// last is the latest round trip, and shortest stands for the distance. Both are 0 before the first echo.
	last, shortest time.Duration
}

func (p *pings) reset() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unanswered = nil
	p.last = 0
	p.shortest = 0
}

func (p *pings) sent() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.unanswered = append(p.unanswered, time.Now())
}

func (p *pings) echoed() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.unanswered) == 0 {
		return
	}
	p.last = time.Since(p.unanswered[0])
	p.unanswered = p.unanswered[1:]
	if p.shortest == 0 || p.last < p.shortest {
		p.shortest = p.last
	}
}

func (p *pings) delay() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shortest == 0 {
		return 0
	}
	roundTrip := p.last
	if len(p.unanswered) > 0 {
		roundTrip = max(roundTrip, time.Since(p.unanswered[0]))
	}
	return roundTrip - p.shortest
}

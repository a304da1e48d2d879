package uploader

import (
	"bufio"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// A node that has sent a pulse is taken to be busy for busyLasts, and gets latePulse longer.
	busyLasts = 5 * time.Second
	latePulse = 300 * time.Millisecond
	// longestPulsing is how long pulses can hold a site that gets no answer. A node stops them by itself if nobody gets receipts.
	longestPulsing = 20 * time.Second
	// awayFromHome is about how long a site stays at another node before it looks whether its own is back.
	// Each look that finds it no better costs that node a handshake, so the time doubles, up to longestAway.
	awayFromHome = 4 * time.Second
	longestAway  = 16 * time.Second
)

// watch returns once the stream has ended or should be left; then with the next connection, if it has found one.
func (s *stream) watch(ctx context.Context) *conn {
	home := make(chan *conn)
	if s.conn.node != s.Home {
		var looking sync.WaitGroup
		defer looking.Wait()
		away, cancel := context.WithCancel(ctx)
		defer cancel()
		looking.Go(func() { s.awaitHome(away, home) })
	}
	for {
		doubted := false
		select {
		case <-ctx.Done():
			return nil
		case next := <-home:
			s.finish(ctx)
			return next
		case <-s.look.C:
		case <-s.warned:
		case <-s.doubted:
			doubted = s.isDoubted()
		}
		s.keepUp()
		flying, waiting, heard := s.state()
		switch quiet := time.Since(heard); {
		case flying > 0 && (doubted || s.isOverdue()):
			if next := s.lookElsewhere(ctx, heard); next != nil {
				return next
			}
		case doubted && !waiting:
			if next := s.connectElsewhere(ctx); next != nil {
				return next
			}
		case flying == 0 && !waiting && quiet >= s.Linger:
			s.idle.closeAll()
			return nil
		}
		s.mu.Lock()
		s.planLook(time.Now())
		s.mu.Unlock()
	}
}

// planLook has the watch woken when there can next be something to do. The caller holds s.mu.
func (s *stream) planLook(now time.Time) {
	const soonest = 10 * time.Millisecond
	wait := max(s.Linger-now.Sub(s.heard), min(client.SilenceTimeout, s.Linger))
	if len(s.flight) > 0 {
		wait = s.answerTimeout(len(s.flight)) - now.Sub(s.heard)
	}
	s.look.Reset(max(min(wait, s.upkeepAt.Sub(now)), soonest))
}

// isDoubted says whether another call has just found the node to be failing. One that is only as slow as all the others
// is not, or the site would go round them without waiting for any.
func (s *stream) isDoubted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.c.IsShunned(s.conn.node) && (!s.c.SaidSlow(s.conn.node) || s.anotherIsWell())
}

func (s *stream) isOverdue() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.overdue()
}

// overdue says whether the node has been quiet for too long. The caller holds s.mu.
func (s *stream) overdue() bool {
	return len(s.flight) > 0 && time.Since(s.heard) >= s.answerTimeout(len(s.flight))
}

// nextAnswer reads a line that is not a pulse.
func (s *stream) nextAnswer(lines *bufio.Reader) ([]byte, error) {
	for {
		line, err := lines.ReadSlice('\n')
		slow := string(line) == wire.SlowPulse
		if !slow && string(line) != wire.Pulse {
			return line, err
		}
		s.mu.Lock()
		s.pulsedAt = time.Now()
		s.hearAdvice(slow)
		if s.interrupt != nil && !s.overdue() {
			s.interrupt()
		}
		s.mu.Unlock()
	}
}

// awaitHome gives a connection to the home node once that is well. It runs beside watch, since a look at a frozen node takes seconds.
func (s *stream) awaitHome(ctx context.Context, home chan<- *conn) {
	for away := awayFromHome; pace.Sleep(ctx, away/2+rand.N(away)); away = min(2*away, longestAway) {
		// On a slow link, going home amid a backlog would leave the link idle.
		for flying, _, _ := s.state(); flying > 0 && s.Path.BytesPerS > 0 && pace.Sleep(ctx, client.SilenceTimeout); {
			flying, _, _ = s.state()
		}
		s.mu.Lock()
		restless := s.moves.isOwing(time.Now())
		s.mu.Unlock()
		if restless {
			continue
		}
		if next := s.tryHome(ctx); next != nil {
			select {
			case home <- next:
			case <-ctx.Done():
				s.keep(next)
			}
			return
		}
	}
}

// finish sends no more, and waits for the answers to what is in flight unless the node falls silent. A busy cluster would
// otherwise queue those uploads twice, just when a node has come back and has its catching up to do.
func (s *stream) finish(ctx context.Context) {
	for {
		s.mu.Lock()
		s.leaving = true
		flying := len(s.flight)
		left := s.answerTimeout(flying) - time.Since(s.heard)
		s.mu.Unlock()
		if flying == 0 || left <= 0 || !pace.Sleep(ctx, left) { // the last answer ends ctx
			return
		}
	}
}

// answerTimeout is how long the stream may be quiet with so many uploads in flight. The caller holds s.mu.
func (s *stream) answerTimeout(flying int) time.Duration {
	usual := client.SilenceTimeout + s.Path.RTT + s.Path.Time(s.FrameBytes)
	if s.Path.isLong() {
		usual -= client.SilenceTimeout / 2 // connecting to another node takes so long that it has to begin sooner
	}
	if s.flowing {
		// On a full link a lost packet is noticed, and then sent again, behind a queue of a few round trips.
		// The first upload after a pause is spared that wait, which would come on top of the time to connect.
		usual += min(s.Path.Time(flying*s.FrameBytes), 5*s.Path.RTT)
	}
	if s.slow && s.anotherIsWell() {
		return min(usual, s.lateAfter(flying))
	}
	if s.heard.Sub(s.pulsedAt) < busyLasts {
		// A busy node's next pulse may be late too.
		usual += min(max(s.pulsedAt.Sub(s.heard), 0), longestPulsing) + latePulse
	}
	return max(usual, s.moves.allowsAt().Sub(s.heard))
}

// lateAfter is longer than an upload takes at a node that keeps up, if it is one of so many in flight.
func (s *stream) lateAfter(flying int) time.Duration {
	return slowAnswer/2 + s.Path.RTT + s.Path.Time(flying*s.FrameBytes)
}

func (s *stream) state() (flying int, waiting bool, heard time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.flight), len(s.queue)+len(s.again) > 0, s.heard
}

// connectElsewhere finds a node to take over from a doubted one before any upload is at stake, or returns nil.
func (s *stream) connectElsewhere(ctx context.Context) *conn {
	route := s.route(s.conn.node, 0)
	route.Nodes = append(route.Nodes[1:], s.conn.node)
	next, _ := s.search(ctx, route, nil) // the stream stays if that fails
	return next
}

// lookElsewhere is the hedge: it finds a node to take over from one that has been silent since heard. That one is asked
// last, on another connection, since it would have sent pulses had it only been busy.
// The stream stays open meanwhile, and if it speaks again the result is nil.
func (s *stream) lookElsewhere(ctx context.Context, heard time.Time) *conn {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s.mu.Lock()
	if s.interrupt = cancel; s.heard != heard {
		cancel()
	}
	// A question costs a round trip, and on a long path that is more than it takes to send a few uploads again.
	const fewUploads = 4
	blindly := s.Path.isLong() && !s.movedBlindly && s.c.Nodes() > 1 &&
		len(s.flight) <= fewUploads && s.Path.isQuickerToResend(len(s.flight)*s.FrameBytes)
	slow := s.slow && s.anotherIsWell()
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		s.interrupt = nil
		s.mu.Unlock()
	}()

	doubtful := s.doubtful(s)
	route := s.route(s.conn.node, max(len(doubtful), 1))
	route.Nodes = append(route.Nodes[1:], s.conn.node)
	if blindly {
		doubtful = nil
	}
	if blindly || !slow && s.Path.isLong() {
		route.FirstWaits = route.FirstWaits[1:] // the silent node is one of those that may fail
	}
	began := time.Now()
	next, err := s.search(ctx, route, doubtful)
	if err != nil {
		return nil
	}
	if !slow && !s.Path.isLong() && time.Since(began) > s.askingTime(max(len(doubtful), 1)) {
		// The whole cluster was held up, so the stream's own answers may be about to come. No failover takes longer than Resume.
		s.awaitAnswers(ctx, max(nodeTime, min(time.Since(heard)-timing.Resume, timing.Resume/3)))
	}
	if ctx.Err() != nil {
		s.keep(next)
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.movedBlindly = blindly
	s.moves.spend(time.Now())
	return next
}

// awaitAnswers gives the stream's node a little longer, unless it has said by now that it is slow.
func (s *stream) awaitAnswers(ctx context.Context, wait time.Duration) {
	s.mu.Lock()
	slow := s.c.SaidSlow(s.conn.node) && s.anotherIsWell()
	s.mu.Unlock()
	if !slow {
		pace.Sleep(ctx, wait)
	}
}

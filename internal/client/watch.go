package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/pace"
)

const (
	// silence is how long a node may say nothing, beyond what the link explains, before others are asked.
	silence = time.Second
	// busyGrace is how much longer a node gets if it still answers lookups, and so is only busy.
	// It doubles with each node that is left in a row: when all are busy, moving only adds to their work.
	busyGrace     = 1500 * time.Millisecond
	maxImpatience = 4
	// awayFromHome is about how long a site stays at another node before it looks whether its own is back.
	// Each look that finds it no better costs that node a handshake, so the time doubles, up to longestAway.
	awayFromHome = 4 * time.Second
	longestAway  = 16 * time.Second
)

// watch returns once the stream has ended or should be left; then with the next connection, if it has found one.
func (s *stream) watch(ctx context.Context) *conn {
	homeAt := time.Now().Add(awayFromHome/2 + rand.N(awayFromHome))
	away := awayFromHome
	timer := time.NewTimer(min(silence, s.Linger))
	defer timer.Stop()
	for {
		doubted := false
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-s.warned:
		case <-s.doubted:
			doubted = true
		}
		flying, waiting, heard := s.state()
		switch quiet := time.Since(heard); {
		case flying > 0 && (doubted || quiet >= s.patience(flying)):
			if next := s.lookElsewhere(ctx, heard); next != nil {
				return next
			}
		case flying == 0 && !waiting && quiet >= s.Linger:
			return nil
		case flying > 0 && s.Path.BytesPerS > 0:
			// Going home now would waste what is on the link.
		case s.moveIfCrowded():
		case s.conn.node != s.Home && time.Now().After(homeAt):
			if next := s.tryHome(ctx); next != nil {
				s.finish(ctx)
				return next
			}
			away = min(2*away, longestAway)
			homeAt = time.Now().Add(away/2 + rand.N(away))
		default:
			s.impatience = max(0, s.impatience-1)
		}
		if flying, _, heard = s.state(); flying > 0 {
			timer.Reset(max(s.patience(flying)-time.Since(heard), 10*time.Millisecond))
		} else {
			timer.Reset(min(silence, s.Linger))
		}
	}
}

// finish sends no more, and waits a while for the answers to what is in flight. A busy cluster would
// otherwise store those uploads twice, just when a node has come back and has its catching up to do.
func (s *stream) finish(ctx context.Context) {
	s.mu.Lock()
	s.leaving = true
	flying := len(s.flight)
	s.mu.Unlock()
	if flying > 0 {
		pace.Sleep(ctx, silence/2) // the last answer ends ctx
	}
}

// moveIfCrowded now and then makes another node the home of a site whose backlog waits on a slow one, so that
// load drains from the weakest machine. Each move makes the next rarer: when all are crowded, none helps.
func (s *stream) moveIfCrowded() bool {
	const maxMoves = 4
	s.mu.Lock()
	defer s.mu.Unlock()
	// One prompt answer is not the end of an overload. If it counted as such, all sites would keep moving, each time with a handshake.
	if len(s.queue) == 0 {
		s.moves = 0
	}
	if !s.crowded || s.leaving || len(s.flight) == 0 || s.c.Nodes() == 1 || rand.N(4<<s.moves) != 0 {
		return s.leaving
	}
	next := s.route(s.conn.node, 0).nodes[1]
	if i := slices.Index(s.spares, next); i >= 0 {
		s.spares[i] = s.Home
	}
	s.Home, s.node, s.leaving, s.moves = next, next, true, min(s.moves+1, maxMoves)
	return true
}

// patience is how long the stream may be quiet with so many uploads in flight.
func (s *stream) patience(flying int) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	usual := silence + s.Path.RTT + s.Path.Time(s.FrameBytes)
	if s.flowing {
		// On a full link a lost packet is noticed, and then sent again, behind a queue of a few round trips.
		// The first upload after a pause is spared that wait, which would come on top of the time to connect.
		usual += min(s.Path.Time(flying*s.FrameBytes), 5*s.Path.RTT)
	}
	if s.slow {
		return min(usual, s.lateAfter(flying))
	}
	return usual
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

// lookElsewhere finds a node to take over from one that has been silent since heard.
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
		len(s.flight) <= fewUploads && s.Path.Time(len(s.flight)*s.FrameBytes) <= s.Path.RTT
	slow := s.slow
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		s.interrupt = nil
		s.mu.Unlock()
	}()

	doubtful := s.doubtful(s)
	route := s.route(s.conn.node, max(len(doubtful), 1))
	if blindly || slow {
		route.nodes = append(route.nodes[1:], s.conn.node)
	}
	if blindly {
		doubtful = nil
		route.firstWaits = route.firstWaits[1:] // the silent node is one of those that may fail
	}
	next, err := s.search(ctx, route, doubtful)
	if err == nil && next.node == s.conn.node {
		next.discard()
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(busyGrace << s.impatience):
		}
		s.impatience = min(s.impatience+1, maxImpatience)
		route.nodes = append(slices.DeleteFunc(route.nodes, func(node int) bool { return node == s.conn.node }), s.conn.node)
		next, err = s.search(ctx, route, doubtful)
	}
	if err != nil {
		return nil
	}
	if ctx.Err() != nil {
		next.discard()
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.movedBlindly = blindly
	return next
}

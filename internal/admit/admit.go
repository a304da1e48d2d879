// Package admit bounds the exports and uploads inside a node, and shares the uploads' room evenly between sites.
//
// A site has at most one upload waiting for room, however many requests it has open, and waiting is first
// come, first served. So under overload sites take turns, one that sends little is served at once, and the
// rest of a backlog stays on the sender's side of the link.
package admit

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/lanternway/logitx/internal/wire"
)

// Limits are a gate's bounds.
type Limits struct {
	// Bytes is the room for uploads that have been read and not yet answered.
	Bytes int64
	// Streams and SiteStreams bound open requests, each of which can hold one frame outside that room.
	Streams, SiteStreams int
	// Waiting is how many sites may wait for room before new requests are turned away.
	Waiting int64
}

// crowdedStreams is how many requests a site may have open while it waits for room. They share its turn, so more
// gain it nothing. But one may be dead and one for retries, and refusing the next would cost it seconds.
const crowdedStreams = 3

// Gate admits uploads.
type Gate struct {
	limits  Limits
	room    *semaphore.Weighted
	waiting atomic.Int64

	mu      sync.Mutex
	streams int
	sites   map[uint64]*site
}

type site struct {
	streams int // guarded by Gate.mu
	// turn is held by the stream whose upload is waiting for room.
	turn chan struct{}
}

// New makes a gate.
func New(limits Limits) *Gate {
	return &Gate{limits: limits, room: semaphore.NewWeighted(limits.Bytes), sites: map[uint64]*site{}}
}

// Stream is one open request of a site.
type Stream struct {
	gate *Gate
	key  uint64
	site *site
}

// Open admits a request before its body is sent, or refuses it if it could only add to a queue.
func (g *Gate) Open(key uint64) (*Stream, *wire.Refusal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.sites[key]
	switch waiting := g.waiting.Load(); {
	case g.streams >= g.limits.Streams || waiting >= g.limits.Waiting:
		return nil, wire.Refuse(wire.Overloaded, "%d requests are open here, and %d sites are waiting", g.streams, waiting).
			With("open", uint64(g.streams)).With("waiting", uint64(waiting))
	case s == nil:
		s = &site{turn: make(chan struct{}, 1)}
		g.sites[key] = s
	case s.streams >= g.limits.SiteStreams || s.streams >= crowdedStreams && len(s.turn) > 0:
		return nil, wire.Refuse(wire.Overloaded, "this site has its share already, with %d requests open here", s.streams).
			With("open", uint64(s.streams))
	}
	g.streams++
	s.streams++
	return &Stream{g, key, s}, nil
}

// Close ends the request. Room that it took may be freed later.
func (s *Stream) Close() {
	g := s.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.streams--
	if s.site.streams--; s.site.streams == 0 {
		delete(g.sites, s.key)
	}
}

// Take waits for room for one upload.
func (s *Stream) Take(bytes int) {
	g := s.gate
	if g.room.TryAcquire(int64(bytes)) { // fails while anyone waits
		return
	}
	s.site.turn <- struct{}{}
	g.waiting.Add(1)
	_ = g.room.Acquire(context.Background(), int64(bytes)) // fails only when the context ends
	g.waiting.Add(-1)
	<-s.site.turn
}

// Free gives back what Take took.
func (g *Gate) Free(bytes int) { g.room.Release(int64(bytes)) }

// Load is how many requests are open, and how many sites are waiting for room.
func (g *Gate) Load() (streams, waiting int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.streams, int(g.waiting.Load())
}

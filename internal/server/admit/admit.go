// Package admit bounds the exports and uploads inside a node, and shares the uploads' room evenly between sites.
//
// A site has at most one upload waiting for room, however many requests it has open, and waiting is first
// come, first served. So under overload sites take turns of an upload or 4 kB, one that sends little is served at once, and the
// rest of a backlog stays on the sender's side of the link.
package admit

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// Limits are a gate's bounds.
type Limits struct {
	// The room for uploads that have been read and not yet answered stays between MinBytes and MaxBytes.
	// Within those, it follows the rate at which they are answered.
	MinBytes, MaxBytes int64
	// Congested, if set, says whether receipts are late because of the node's link, or of the brake on a nearly full disk.
	// The room may then fall below MinBytes.
	Congested func() bool
	// Streams and SiteStreams bound open requests, each of which can hold one frame outside that room.
	Streams, SiteStreams int
	// Waiting is how many sites may wait for room before new requests are turned away.
	Waiting int
}

// crowdedStreams is how many requests a site may have open while it waits for room. They share its turn, so more
// gain it nothing. But one may be dead and one for retries, and refusing the next would cost it seconds.
const crowdedStreams = 3

const (
	// turnBytes is how much one turn covers. Otherwise each of a site's small uploads would wait for a large one of every other site.
	turnBytes = 4 << 10
	// recordBytes is about what an upload costs besides its content, so that a turn covers only so many of the smallest.
	recordBytes = 128
)

// Gate admits uploads.
type Gate struct {
	limits Limits
	room   *room

	mu      sync.Mutex
	streams int
	sites   map[uint64]*site
}

type site struct {
	streams int // guarded by Gate.mu
	// turn is held by the stream whose upload is waiting for room.
	turn chan struct{}
	// working is held by the stream that is in Pace, and guards restOwed.
	working  sync.Mutex
	restOwed time.Duration
}

// New makes a gate.
func New(limits Limits) *Gate {
	return &Gate{limits: limits, room: newRoom(limits), sites: map[uint64]*site{}}
}

// Stream is one open request of a site.
type Stream struct {
	gate *Gate
	key  uint64
	site *site
	// leftOfTurn is how many more bytes its last turn covers.
	leftOfTurn int
}

// Open admits a request before its body is sent, or refuses it if it could only add to a queue.
func (g *Gate) Open(key uint64) (*Stream, *wire.Refusal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.sites[key]
	_, waiting := g.room.load()
	switch {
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
	return &Stream{gate: g, key: key, site: s}, nil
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

// Take waits for room for one upload, and returns when it got it.
func (s *Stream) Take(bytes int) (taken time.Time) {
	switch cost := bytes + recordBytes; {
	case s.gate.room.tryTake(int64(bytes)):
	case cost <= s.leftOfTurn:
		s.leftOfTurn -= cost
		s.gate.room.overdraw(int64(bytes))
	default:
		s.site.turn <- struct{}{}
		s.gate.room.take(int64(bytes))
		<-s.site.turn
		s.leftOfTurn = turnBytes - cost
	}
	return time.Now()
}

// Pace runs work that comes before Take, and so has no turn. All of a site's streams get a quarter of one core for it.
func (s *Stream) Pace(work func()) {
	s.site.working.Lock()
	defer s.site.working.Unlock()
	began := time.Now()
	work()
	s.site.restOwed += 3 * time.Since(began)
	if s.site.restOwed >= time.Millisecond { // no sleep is shorter
		time.Sleep(s.site.restOwed)
		s.site.restOwed = 0
	}
}

// Free gives back what Take took.
func (g *Gate) Free(bytes int, taken time.Time) { g.room.free(int64(bytes), taken) }

// Load is how many requests are open, how many sites are waiting for room, and how large the room now is.
func (g *Gate) Load() (streams, waiting int, roomBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	roomBytes, waiting = g.room.load()
	return g.streams, waiting, roomBytes
}

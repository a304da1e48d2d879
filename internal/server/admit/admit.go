// Package admit bounds the bytes that callers can have inside a node: their uploads, answers and exports.
//
// Uploads wait for the in-flight limit in a sched.Queue. So under overload exchanges get equal shares, and so do the sites
// of each, one that sends little is served at once, and the rest of a backlog stays on the sender's side of the link.
package admit

import (
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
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
	// Waiting is how many uploads may wait for room before new requests are turned away.
	Waiting int
}

// crowdedStreams is how many requests a site may have open while it waits for room. They share its turn, so more
// gain it nothing. But one may be dead and one for retries, and refusing the next would cost it seconds.
const crowdedStreams = 3

// Gate admits uploads.
type Gate struct {
	limits Limits
	room   *room

	mu      sync.Mutex
	streams int
	// siteStreams has only the sites that have a request open.
	siteStreams map[sched.Caller]int
}

// New makes a gate.
func New(limits Limits) *Gate {
	return &Gate{limits: limits, room: newRoom(limits), siteStreams: map[sched.Caller]int{}}
}

// Stream is one open request of a site.
type Stream struct {
	gate *Gate
	site sched.Caller
}

// Open admits a request before its body is sent, or refuses it if it could only add to a queue.
func (g *Gate) Open(site sched.Caller) (*Stream, *wire.Refusal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	open := g.siteStreams[site]
	_, waiting := g.room.load()
	switch {
	case g.streams >= g.limits.Streams || waiting >= g.limits.Waiting:
		return nil, wire.Refuse(wire.Overloaded, "%d requests are open here, and %d uploads are waiting", g.streams, waiting).
			With("open", uint64(g.streams)).With("waiting", uint64(waiting))
	case open >= g.limits.SiteStreams || open >= crowdedStreams && g.room.isWaiting(site):
		return nil, wire.Refuse(wire.Overloaded, "this site has its share already, with %d requests open here", open).
			With("open", uint64(open))
	}
	g.streams++
	g.siteStreams[site]++
	return &Stream{gate: g, site: site}, nil
}

// Close ends the request. Room that it took may be freed later.
func (s *Stream) Close() {
	g := s.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.streams--
	g.siteStreams[s.site]--
	if g.siteStreams[s.site] == 0 {
		delete(g.siteStreams, s.site)
	}
}

// Take waits for room for one upload, and returns when it got it.
func (s *Stream) Take(bytes int) (taken time.Time) {
	s.gate.room.take(s.site, int64(bytes))
	return time.Now()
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

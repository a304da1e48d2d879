// Package admission bounds the bytes that callers can have inside a node: their uploads, answers and exports.
//
// Uploads wait for the in-flight limit in a sched.Queue. So under overload exchanges get equal shares, and so do the sites
// of each, one that sends little is served at once, and the rest of a backlog stays on the sender's side of the link.
package admission

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/wire"
)

// Limits are a gate's bounds.
type Limits struct {
	// The limit on uploads that have been read and not yet answered stays between MinBytes and MaxBytes.
	MinBytes, MaxBytes int64
	// Streams and SiteStreams bound open requests, each of which can hold one frame outside that limit.
	Streams, SiteStreams int
	// Waiting is how many uploads may wait for room before new requests are turned away.
	Waiting int
}

// crowdedStreams is how many requests a site may have open while it waits for room. They share its turn, so more
// gain it nothing. But one may be dead and one for retries, and refusing the next would cost it seconds.
const crowdedStreams = 3

// againShares is how many shares of the room a site gets for uploads that go again.
const againShares = 4

// Gate admits uploads.
type Gate struct {
	limits Limits
	room   *room

	mu      sync.Mutex
	streams int
	// sites keeps idle ones too, since a site's window follows its rate over all of its requests. Enrolment bounds it.
	sites map[sched.Caller]*siteStreams
}

// siteStreams is what the open requests of one site share.
type siteStreams struct {
	open int // guarded by Gate.mu
	user user
	// working is held by the stream that is in Pace, and guards restOwed.
	working  sync.Mutex
	restOwed time.Duration
	turn     sync.Mutex
}

// New makes a gate.
func New(limits Limits) *Gate {
	return &Gate{limits: limits, room: newRoom(limits), sites: map[sched.Caller]*siteStreams{}}
}

// Stream is one open request of a site.
type Stream struct {
	gate   *Gate
	site   sched.Caller
	shared *siteStreams
	// taken counts its uploads, of which the first again have been sent before.
	taken atomic.Int64
	again int64
}

// Open admits a request before its body is sent, or refuses it if it could only add to a queue.
func (g *Gate) Open(site sched.Caller) (*Stream, *wire.Refusal) {
	g.mu.Lock()
	defer g.mu.Unlock()
	shared := cmp.Or(g.sites[site], &siteStreams{user: user{caller: site}})
	open := shared.open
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
	shared.open++
	g.sites[site] = shared
	return &Stream{gate: g, site: site, shared: shared}, nil
}

// Close ends the request. Room that it took may be freed later.
func (s *Stream) Close() {
	g := s.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	g.streams--
	s.shared.open--
}

// BeginsAgain takes the site's word that the first so many uploads of the request have been sent before. They have waited
// through a failure already, and would otherwise wait for several turns more, among uploads that are new.
// A site that lies gains againShares times its share and no more.
func (s *Stream) BeginsAgain(uploads int) { s.again = int64(min(uploads, wire.MaxAgain)) }

// Take waits for room for one upload.
func (s *Stream) Take(bytes int) Place {
	shares := int64(1)
	// The first goes to the head of the line in any case, since its site has used nothing here lately.
	// But on a starved node that line stands still while the uploads of others go again.
	if nth := s.taken.Add(1); (nth > 1 || s.gate.room.starved()) && nth <= s.again {
		shares = againShares
	}
	return s.gate.room.take(&s.shared.user, int64(bytes), shares)
}

// WasRepeat is told of an upload that turned out to have its receipt already. It has cost no disk anything,
// so its site's next upload need not wait for a whole turn more.
func (s *Stream) WasRepeat(p Place) { s.gate.room.discount(&s.shared.user, p, againShares) }

// Window is how many uploads the site should have unanswered here. It is 0 if no upload has had room yet.
func (s *Stream) Window() int { return s.gate.room.windowNow(&s.shared.user) }

// Pace runs work that no ordinary frame needs. All of a site's streams get a quarter of one core for it,
// even on an idle node, where the scheduler would give them every core.
func (s *Stream) Pace(work func()) {
	s.shared.working.Lock()
	defer s.shared.working.Unlock()
	began := time.Now()
	work()
	s.shared.restOwed += 3 * time.Since(began)
	if s.shared.restOwed >= time.Millisecond { // no sleep is shorter
		time.Sleep(s.shared.restOwed)
		s.shared.restOwed = 0
	}
}

// TakeTurn waits until no other stream of the site has the turn. A frame that is decoded only after Take needs it,
// or all of a site's streams could hold room while they wait in Pace.
func (s *Stream) TakeTurn() (end func()) {
	s.shared.turn.Lock()
	return s.shared.turn.Unlock
}

// Free gives back what Take took, once the upload is answered and then holdBack has passed. That is how a queue
// slows uploads although none of them waits in it.
func (s *Stream) Free(p Place, holdBack time.Duration) {
	if holdBack > 0 {
		time.AfterFunc(holdBack, func() { s.Free(p, 0) })
		return
	}
	s.gate.room.free(&s.shared.user, p)
}

// Saved tells the controller of a batch whose payloads are synced.
func (g *Gate) Saved(s Save) { g.room.saved(s) }

// Crowding is about how many bytes wait for each that the limit admits. Nodes compare it, to share the cluster fairly.
func (g *Gate) Crowding() float64 { return g.room.crowding() }

// IsWorthStayingAt says whether the other nodes are so crowded that a site would gain little by leaving.
func (g *Gate) IsWorthStayingAt() bool { return g.room.isWorthStayingAt() }

// Load is how many requests are open, how many sites are waiting for room, and how high the limit now is.
func (g *Gate) Load() (streams, waiting int, limitBytes int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	limitBytes, waiting = g.room.load()
	return g.streams, waiting, limitBytes
}

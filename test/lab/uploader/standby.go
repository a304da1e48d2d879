package uploader

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/ledger/timing"
	"github.com/lanternway/logitx/internal/wire"
)

// A handshake costs a node as much as ten uploads, and sites need new connections just when the nodes are busiest.
// So a site at work keeps a standby connection to a second node. And whatever a search has begun is finished and kept,
// so that the next search needs no handshake either.

const (
	// idleLasts is how long a connection is kept with nothing on it. A router may forget it after a minute.
	idleLasts = 50 * time.Second
	// longestBackoff bounds the wait for a node that keeps cutting handshakes off, as it does when its port is full.
	longestBackoff = 10 * time.Second
	// standbyAfterBytes of uploads have had their answers before a stream gets a standby, which then adds 3% to them.
	standbyAfterBytes = 32 * handshakeBytes
)

// idleConns holds an Uploader's connections that carry no stream, at most one for each node.
type idleConns struct {
	mu     sync.Mutex
	places map[int]*idlePlace // by node
}

type idlePlace struct {
	// turn holds the connection, or nil if there is none. It is empty while somebody connects or asks a question.
	turn chan *conn
	// since is when the connection was put back, or nil if there is none.
	since atomic.Pointer[time.Time]
	// backoff is the wait before the next handshake, after some have failed. It belongs to whoever has the turn.
	backoff time.Duration
	// cancelKept ends the latest question on a connection that had been kept. A new connection then takes over.
	cancelKept atomic.Pointer[context.CancelFunc]
	// ctx ends when the place is given up.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *idleConns) place(node int) *idlePlace {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.places == nil {
		c.places = map[int]*idlePlace{}
	}
	if c.places[node] == nil {
		p := &idlePlace{turn: make(chan *conn, 1)}
		p.ctx, p.cancel = context.WithCancel(context.Background())
		p.turn <- nil
		c.places[node] = p
	}
	return c.places[node]
}

// nodes gives those to which a connection is kept, in random order.
func (c *idleConns) nodes() (nodes []int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for node, p := range c.places {
		if p.isFresh() {
			nodes = append(nodes, node)
		}
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// closeStale closes the connections that have been idle for too long.
func (c *idleConns) closeStale() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.places {
		if !p.isFresh() {
			p.replace(nil)
		}
	}
}

// closeAll also cuts off the handshakes and questions that nobody waits for.
func (c *idleConns) closeAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.places {
		p.cancel()
		p.replace(nil)
	}
	c.places = nil
}

func (p *idlePlace) isFresh() bool {
	since := p.since.Load()
	return since != nil && time.Since(*since) < idleLasts
}

// replace keeps n, which may be nil, and closes the connection that was here. If somebody has the turn, it closes n.
func (p *idlePlace) replace(n *conn) {
	select {
	case old := <-p.turn:
		old.discard()
		p.putBack(n)
	default:
		n.discard()
	}
}

// putBack ends the caller's turn.
func (p *idlePlace) putBack(n *conn) {
	if n != nil && !n.shownToken { // a node suspects an address whose connections show none
		n.discard()
		n = nil
	}
	p.since.Store(nil)
	if n != nil {
		p.since.Store(new(time.Now()))
	}
	p.turn <- n
	if n != nil && p.ctx.Err() != nil {
		p.replace(nil)
	}
}

// A question shows whether a node is well. It may go on after whoever asked has stopped waiting.
type question func(context.Context, *conn) error

func (u *Uploader) askGeneration(ctx context.Context, n *conn) error {
	return n.call(ctx, u.c, http.MethodGet, client.ExchangePath(u.Exchange)+"/generation", nil, new(wire.Generation))
}

// reach returns a connection on which a node has just answered a question. If ask is nil, a new handshake does for that.
// If ctx ends first, a question goes on for longestQuestion, and the connection is kept.
func (u *Uploader) reach(ctx context.Context, node int, ask question) (*conn, error) {
	return u.reachAt(ctx, u.idle.place(node), node, ask)
}

func (u *Uploader) reachAt(ctx context.Context, p *idlePlace, node int, ask question) (*conn, error) {
	// A router may have forgotten a kept connection, so nobody waits long for one, whoever has asked on it.
	defer time.AfterFunc(client.SilenceTimeout+u.askingTime(u.Path.Window(u.FrameBytes)), func() {
		if cancel := p.cancelKept.Load(); cancel != nil {
			(*cancel)()
		}
	}).Stop()
	var n *conn
	select {
	case n = <-p.turn:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !p.isFresh() {
		n.discard()
		n = nil
	}
	wasOpen := n != nil
	working, cancel := context.WithCancel(p.ctx)
	outcome := make(chan error)
	go func() {
		defer cancel()
		var err error
		n, err = u.connectAndAsk(working, p, node, n, ask)
		select {
		case outcome <- err:
		case <-ctx.Done():
			p.putBack(n)
		}
	}()
	select {
	case <-ctx.Done():
		if ask == nil && !wasOpen {
			cancel() // thousands may have returned together, and a node works out no handshake for one that has hung up
		} else {
			time.AfterFunc(u.longestQuestion(), cancel)
		}
		return nil, ctx.Err()
	case err := <-outcome:
		if err != nil {
			p.putBack(n)
			return nil, err
		}
		p.putBack(nil)
		return n, nil
	}
}

// longestQuestion is how long a question goes on that nobody waits for. An overloaded node needs more than it has promised.
func (u *Uploader) longestQuestion() time.Duration { return 3*timing.Refuse + u.askingTime(1) }

// connectAndAsk uses the kept connection, if there is one and it still works. It returns a connection beside a refusal too.
func (u *Uploader) connectAndAsk(ctx context.Context, p *idlePlace, node int, kept *conn, ask question) (*conn, error) {
	if kept != nil {
		askKept := ask
		if ask == nil {
			askKept = u.askGeneration
		}
		asking, cancel := context.WithCancel(ctx)
		defer cancel()
		p.cancelKept.Store(&cancel)
		if n, err := kept.ask(asking, askKept); n != nil || ctx.Err() != nil || client.IsGarbled(err) {
			return n, err
		}
	}
	if p.backoff > 0 && !pace.Sleep(ctx, rand.N(p.backoff)) {
		return nil, ctx.Err()
	}
	n, err := connect(ctx, u.c, node)
	if _, cut := errors.AsType[handshakeError](err); cut && ctx.Err() == nil {
		p.backoff = min(2*p.backoff+client.RedialWait/2, longestBackoff)
	}
	if err != nil {
		return nil, err
	}
	p.backoff = 0
	if ask == nil {
		return n, nil
	}
	return n.ask(ctx, ask)
}

// ask returns the connection, unless the question's failure has made it useless.
func (n *conn) ask(ctx context.Context, q question) (*conn, error) {
	err := q(ctx, n)
	if err != nil && wire.AsRefusal(err) == nil {
		n.discard()
		return nil, err
	}
	return n, err
}

// keep puts by a connection that carries no stream, and reports the lookups that were made on it.
func (u *Uploader) keep(n *conn) {
	n.reportLookups()
	u.idle.place(n.node).replace(n)
}

// takeStandby gives a kept connection to another node than the last, or nil. It asks no question, since a node that is
// electing a leader would answer none, and can meanwhile store the uploads.
func (u *Uploader) takeStandby() *conn {
	for _, node := range u.idle.nodes() {
		if node == u.node || u.c.SaidSlow(node) || u.c.IsShunned(node) {
			continue
		}
		p := u.idle.place(node)
		select {
		case n := <-p.turn:
			if p.putBack(nil); n != nil {
				return n
			}
		default:
		}
	}
	return nil
}

// refresh has a node answer on the connection that is kept for it, which it opens if there is none.
func (u *Uploader) refresh(p *idlePlace, node int) {
	ctx, cancel := context.WithTimeout(p.ctx, u.askingTime(0))
	defer cancel()
	if n, err := u.reachAt(ctx, p, node, u.askGeneration); err == nil {
		p.replace(n)
	}
}

// standbyFor gives the node to keep a standby connection to, or NoNode.
func (u *Uploader) standbyFor(node int) int {
	if u.NoStandby || u.c.Nodes() == 1 {
		return client.NoNode
	}
	return u.route(node, 0).Nodes[1]
}

// nextUpkeep is soon enough to keep a standby alive, and is random so that sites which began together do not dial together.
func nextUpkeep() time.Time { return time.Now().Add(idleLasts/2 + rand.N(idleLasts*2/5)) }

// wantsStandby says whether to refresh the standby now, or to open one if none is. It adds no handshake to a cluster
// that is late. An idle site has no stream, and so no standby. The caller holds s.mu.
func (s *stream) wantsStandby(isOpen bool) bool {
	late := s.pulsedAt.After(s.keptUpAt)
	return isOpen || !late && s.settled*s.FrameBytes >= standbyAfterBytes
}

// keepUp sees to the idle connections, if that is due.
func (s *stream) keepUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if now.Before(s.upkeepAt) {
		return
	}
	s.idle.closeStale()
	if node := s.standbyFor(s.conn.node); node != client.NoNode {
		if p := s.idle.place(node); s.wantsStandby(p.isFresh()) {
			go s.refresh(p, node)
		}
	}
	s.keptUpAt = now
	s.upkeepAt = nextUpkeep()
}

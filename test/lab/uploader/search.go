package uploader

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// conn is a connection to one node, on which an Uploader speaks HTTP/1.1 itself. That way a lookup
// and the stream after it share one handshake, and a frame goes from its buffer to the socket in one step.
type conn struct {
	node int
	host string
	raw  net.Conn // closing this, unlike tls, never waits for the node
	tls  *tls.Conn
	in   *bufio.Reader
	// lookups holds the answers that showed the node to be well, until they are reported.
	lookups []lookup
	// shownToken is set once a request has been sent.
	shownToken bool
}

type lookup struct {
	up *Upload
	Attempt
}

func connect(ctx context.Context, c *client.Client, node int) (*conn, error) {
	secured, host, err := c.Dial(ctx, node)
	if err != nil {
		return nil, err
	}
	n := &conn{node: node, host: host, raw: secured.NetConn(), tls: secured}
	n.in = bufio.NewReaderSize(n.tls, 1024)
	if err := n.tls.HandshakeContext(ctx); err != nil {
		n.discard()
		return nil, handshakeError{err}
	}
	return n, nil
}

// A handshakeError comes from a node that did accept the connection.
type handshakeError struct{ error }

func (e handshakeError) Unwrap() error { return e.error }

// abort ends a stream. What the kernel has not sent yet is dropped, since it is about to go to another node,
// and would only crowd the site's link and that of the node which it has left.
func (n *conn) abort() {
	if socket, ok := n.raw.(interface{ SetLinger(seconds int) error }); ok {
		_ = socket.SetLinger(0) // failing that, it is sent in vain
	}
	_ = n.raw.Close()
}

// discard closes a connection that will carry no stream. It may be nil.
func (n *conn) discard() {
	if n != nil {
		_ = n.raw.Close() // nothing more is wanted of it
		n.reportLookups()
	}
}

func (n *conn) reportLookups() {
	for _, l := range n.lookups {
		l.up.Body.Tried(l.Attempt)
	}
	n.lookups = nil
}

// call makes one JSON call, whose out may be nil. After any error but a refusal the connection is useless.
func (n *conn) call(ctx context.Context, c *client.Client, method, path string, body []byte, out any) error {
	defer context.AfterFunc(ctx, func() { _ = n.raw.Close() })()
	r, err := c.NewRequest(ctx, n.node, method, path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	r.Header.Set("Content-Type", "application/json")
	r.Header.Set(wire.StandbyHeader, "1")
	n.shownToken = true
	if err := r.Write(n.tls); err != nil {
		return err
	}
	resp, err := http.ReadResponse(n.in, r)
	if err != nil {
		return err
	}
	c.NoteAdvice(n.node, resp.Header)
	if resp.StatusCode != http.StatusOK {
		return client.RefusalIn(resp, n.host)
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err == nil && out != nil && json.Unmarshal(answer, out) != nil {
		return client.Garbledf("%s gave %.200q", path, answer)
	}
	return err
}

// route is from first to the other nodes in random order, so that the sites of a failed node spread over all the rest.
// Those to which a connection is open come first, and slow ones last. A whole zone can fail, so its nodes come after the others.
func (u *Uploader) route(first, lookups int) client.Route {
	r := client.Route{Nodes: []int{first}, NotBefore: u.notBefore, WaitsInPlace: true}
	others := slices.Concat(u.idle.nodes(), rand.Perm(u.c.Nodes()))
	if zones := u.c.Layout(); len(zones) > 0 {
		isBeside := func(node int) bool { return zones.ZoneOf(node) == zones.ZoneOf(first) }
		others = append(slices.DeleteFunc(slices.Clone(others), isBeside), others...)
	}
	var slow []int
	for _, node := range others {
		switch {
		case slices.Contains(r.Nodes, node) || slices.Contains(slow, node):
		case u.c.SaidSlow(node):
			slow = append(slow, node)
		default:
			r.Nodes = append(r.Nodes, node)
		}
	}
	r.Nodes = append(r.Nodes, slow...)
	// Uploads that are held up cannot wait long for each node. A mere handshake can: when thousands of sites
	// return at once all handshakes are slow, and more of them would not help.
	r.HedgeAfter = u.askingTime(lookups)
	// If no connection is kept, each try is a handshake. Sites that have met one silence must not all begin those together.
	switch {
	case lookups == 0:
		r.HedgeAfter += client.SilenceTimeout - rand.N(nodeTime)
	case len(u.idle.nodes()) == 0:
		r.HedgeAfter += rand.N(nodeTime)
	}
	if u.Path.isLong() {
		r.FirstWaits = u.overlappingTries(lookups)
	}
	return r
}

// overlappingTries is for a path on which each try takes seconds, so that waiting out even one would use up the 3 s.
// All tries cross the same link, so a node that is well still answers before one that was asked a moment later.
func (u *Uploader) overlappingTries(lookups int) (waits []time.Duration) {
	headStart := nodeTime + u.Path.Time(handshakeBytes)
	waits = []time.Duration{headStart}
	if lookups == 0 {
		waits[0] = client.SilenceTimeout + 2*u.Path.RTT + u.Path.Time(handshakeBytes)
	}
	if twoMayFail := u.c.Nodes() >= 5; twoMayFail {
		waits = append(waits, headStart)
	}
	return waits
}

const (
	handshakeBytes = 4 << 10
	// nodeTime is how long a node that is well may take over a handshake and a question.
	nodeTime = 300 * time.Millisecond
)

// askingTime is how long a node that is well may take to connect and answer so many lookups.
func (u *Uploader) askingTime(lookups int) time.Duration {
	return nodeTime + 4*u.Path.RTT + u.Path.Time(handshakeBytes+lookups*answerBytes+2*u.FrameBytes)
}

var errSlow = errors.New("the node says that it is slow")

// search connects to the first node on a route that can say what became of the doubtful uploads.
// So nothing is sent twice while the whole cluster is stalled, nor to a node that would only refuse it.
func (u *Uploader) search(ctx context.Context, route client.Route, doubtful []*Upload) (*conn, error) {
	var asked wire.Lookups
	for _, up := range doubtful {
		asked.Uploads = append(asked.Uploads, wire.Lookup{Shard: up.Shard, Revision: up.Revision, Generation: up.Generation, Digest: up.Body.Digest()})
	}
	body, err := json.Marshal(asked)
	if err != nil {
		return nil, err
	}
	conns := make([]*conn, u.c.Nodes())
	// A node that says that it is slow is taken only once the others have had their time.
	lastResortAt := make([]time.Time, u.c.Nodes())
	found, err := client.Along(ctx, u.c, route, func(ctx context.Context, node int) (n *conn, err error) {
		if at := lastResortAt[node]; !at.IsZero() {
			pace.Sleep(ctx, time.Until(at))
			return conns[node], ctx.Err()
		}
		if len(doubtful) > 0 {
			n, err = u.lookUp(ctx, node, doubtful, body)
		} else {
			n, err = u.reach(ctx, node, nil)
		}
		conns[node] = n
		if err == nil && u.c.SaidSlow(node) && len(route.Nodes) > 1 {
			lastResortAt[node] = time.Now().Add(route.HedgeAfter)
			// A slow leader still answers while the others, who are about to replace it, cannot.
			if len(doubtful) > 0 && slices.ContainsFunc(route.Nodes, func(other int) bool { return !u.c.SaidSlow(other) }) {
				lastResortAt[node] = lastResortAt[node].Add(client.SilenceTimeout)
			}
			return nil, errSlow
		}
		return n, err
	})
	for _, n := range conns {
		if n != nil && (n != found || err != nil) {
			u.keep(n)
		}
	}
	if u.NoStandby {
		u.idle.closeAll()
	}
	if err != nil {
		return nil, err
	}
	return found, nil
}

// lookUp returns a connection to a node, with the node's answers about some uploads.
func (u *Uploader) lookUp(ctx context.Context, node int, ups []*Upload, body []byte) (*conn, error) {
	var reply wire.Answers
	var sent atomic.Pointer[time.Time]
	n, err := u.reach(ctx, node, func(ctx context.Context, n *conn) error {
		sent.Store(new(time.Now()))
		err := n.call(ctx, u.c, http.MethodPost, client.ExchangePath(u.Exchange)+"/lookups", body, &reply)
		if err == nil && len(reply.Answers) != len(ups) {
			err = client.Garbledf("%d answers to %d lookups", len(reply.Answers), len(ups))
		}
		for i := 0; i < len(ups) && err == nil; i++ {
			err = checkAnswer(&reply.Answers[i], i, ups[i])
		}
		return err
	})
	at := sent.Load()
	if at == nil {
		return nil, err
	}
	attempt := Attempt{Node: node, Sent: *at, Done: time.Now(), Lookup: true, Err: err}
	if err != nil {
		ups[0].Body.Tried(attempt) // a lookup changes nothing, so one report of its failure is enough
		return nil, err
	}
	for i, up := range ups {
		attempt.Answer = &reply.Answers[i]
		n.lookups = append(n.lookups, lookup{up, attempt})
	}
	return n, nil
}

// tryHome returns a connection to the home node if that answers promptly and is not slow, and otherwise nil.
func (u *Uploader) tryHome(ctx context.Context) *conn {
	ctx, cancel := context.WithTimeout(ctx, u.askingTime(0))
	defer cancel()
	n, err := u.reach(ctx, u.Home, u.askGeneration)
	if err == nil && u.c.SaidSlow(u.Home) {
		u.keep(n)
		return nil
	}
	return n
}

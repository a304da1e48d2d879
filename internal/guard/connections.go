package guard

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"

	"github.com/lanternway/logitx/internal/wire"
)

// perToken is how many connections one token can vouch for, so that an enrolled site cannot shut the others out either.
const perToken = 16

// Connections bounds a server's connections, so that its disks and peers never run out of files.
// At the bound it closes the oldest that has shown no valid token, which may be the newcomer.
// Refusing newcomers instead would let anyone shut the sites out by holding connections open.
type Connections struct {
	limit int

	mu        sync.Mutex
	open      map[net.Conn]*connection
	strangers list.List // of net.Conn, oldest first
	vouchedBy map[wire.Digest]int
	evicted   uint64
}

type connection struct {
	of    *Connections
	conn  net.Conn
	place *list.Element // in strangers; nil once token has vouched for it
	token wire.Digest
	asked atomic.Bool
}

type connectionKey struct{}

// LimitConnections takes over the server's ConnContext and ConnState.
func LimitConnections(server *http.Server, limit int) *Connections {
	cs := &Connections{limit: limit, open: map[net.Conn]*connection{}, vouchedBy: map[wire.Digest]int{}}
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, cs.add(c))
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			cs.mu.Lock()
			defer cs.mu.Unlock()
			cs.forget(c)
		}
	}
	return cs
}

func (cs *Connections) add(c net.Conn) *connection {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	added := &connection{of: cs, conn: c, place: cs.strangers.PushBack(c)}
	if cs.open[c] = added; len(cs.open) > cs.limit {
		oldest := cs.strangers.Front().Value.(net.Conn)
		cs.forget(oldest)
		cs.evicted++
		if secure, ok := oldest.(*tls.Conn); ok {
			oldest = secure.NetConn() // a farewell in TLS could block
		}
		oldest.Close()
	}
	return added
}

func (cs *Connections) forget(c net.Conn) {
	known := cs.open[c]
	if known == nil {
		return // it was evicted
	}
	delete(cs.open, c)
	if known.place != nil {
		cs.strangers.Remove(known.place)
	} else if cs.vouchedBy[known.token]--; cs.vouchedBy[known.token] == 0 {
		delete(cs.vouchedBy, known.token)
	}
}

// Vouch marks a request's connection as having shown a valid token, given by its hash.
func Vouch(ctx context.Context, token wire.Digest) {
	c, _ := ctx.Value(connectionKey{}).(*connection)
	if c == nil || c.asked.Swap(true) {
		return
	}
	cs := c.of
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.open[c.conn] != nil && cs.vouchedBy[token] < perToken {
		cs.strangers.Remove(c.place)
		c.place, c.token = nil, token
		cs.vouchedBy[token]++
	}
}

// CloseWrite tells the caller of an HTTP/1 request that nothing more will be sent on its connection.
func CloseWrite(ctx context.Context) {
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		if secure, ok := c.conn.(*tls.Conn); ok {
			_ = secure.CloseWrite() // it may have gone already
		}
	}
}

// Count is how many are open, and how many have been closed to make room.
func (cs *Connections) Count() (open int, evicted uint64) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.open), cs.evicted
}

package copies

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"
)

// trickling is a connection that lets out one small payload's worth at a time, often enough never to seem silent.
type trickling struct {
	net.Conn
	begun func()
}

func (c trickling) Write(b []byte) (written int, err error) {
	const pieceBytes = 200
	c.begun()
	for written < len(b) && err == nil {
		time.Sleep(viewPatience / 15)
		var n int
		n, err = c.Conn.Write(b[written:min(written+pieceBytes, len(b))])
		written += n
	}
	return written, err
}

// A node that has just started knows nothing against any peer, and may begin to fetch from one with a narrow link.
func TestAFetchGoesRoundAPeerThatTurnsOutToBeLagging(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, 3, "")
	items := newItems(20_000, 100) // which would trickle for over a minute
	must(t, nodes[1].store.Put(items, 1))
	must(t, nodes[2].store.Put(items, 1))
	narrow := nodes[1]
	// A push that is never answered makes the peer lag, a moment after the fetch from it has begun.
	lag := sync.OnceFunc(func() { nodes[0].health.Peer(narrow.self).Pushes.Begin() })
	narrow.network.Handle(fetchService, func(from string, raw net.Conn) { narrow.serveFetches(from, trickling{raw, lag}) })

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for range 2 { // the peers take turns to be asked first
		must(t, nodes[0].View(ctx, items, func(int, []byte) {}))
	}
}

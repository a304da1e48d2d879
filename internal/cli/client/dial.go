package client

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// A dial keeps one of dialsAtOnce turns for turnPerHandshake times as long as the node took to reply, up to longestTurn.
	dialsAtOnce      = 2
	turnPerHandshake = 10
	longestTurn      = time.Second
)

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// pacedDial opens connections to a node the more slowly, the longer its handshakes take. Calls meanwhile share those
// that are open. dial may be nil.
//
// When a node slows down, reads pile up and each opens a connection. Each read that is then answered elsewhere closes
// one. Those handshakes would take a third of a starved node's processor time, and the receipts would wait for them.
func pacedDial(dial dialFunc) dialFunc {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	var byAddress sync.Map
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		kept, _ := byAddress.LoadOrStore(addr, make(chan struct{}, dialsAtOnce))
		turns := kept.(chan struct{})
		select {
		case turns <- struct{}{}:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		began := time.Now()
		turnEnds := time.AfterFunc(longestTurn, sync.OnceFunc(func() { <-turns }))
		c, err := dial(ctx, network, addr)
		if err != nil {
			turnEnds.Reset(0)
			return nil, err
		}
		return &greetedConn{Conn: c, greeted: sync.OnceFunc(func() {
			took := time.Since(began)
			turnEnds.Reset(min(turnPerHandshake*took, longestTurn) - took)
		})}, nil
	}
}

// greetedConn calls greeted after each read. The first brings the node's half of the handshake.
type greetedConn struct {
	net.Conn
	greeted func()
}

func (c *greetedConn) Read(b []byte) (int, error) {
	defer c.greeted()
	return c.Conn.Read(b)
}

package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A dial keeps one of dialsAtOnce turns for turnPerHandshake times as long as the node took to reply, up to longestTurn.
	dialsAtOnce      = 2
	turnPerHandshake = 10
	longestTurn      = time.Second
	// One dial in requestsPerDial needs no turn. A node that is answering many is busy and not starved.
	requestsPerDial = 12
)

type dialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// dialPace is what the dials of one node share.
type dialPace struct {
	turns, earned chan struct{}
	requests      atomic.Uint64
}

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
		kept, _ := byAddress.LoadOrStore(addr, &dialPace{turns: make(chan struct{}, dialsAtOnce), earned: make(chan struct{})})
		pace := kept.(*dialPace)
		endTurn := func() {}
		select {
		case pace.turns <- struct{}{}:
			endTurn = sync.OnceFunc(func() { <-pace.turns })
		case <-pace.earned:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		began := time.Now()
		turnEnds := time.AfterFunc(longestTurn, endTurn)
		c, err := dial(ctx, network, addr)
		if err != nil {
			turnEnds.Reset(0)
			return nil, err
		}
		return &greetedConn{Conn: c, pace: pace, greeted: sync.OnceFunc(func() {
			took := time.Since(began)
			turnEnds.Reset(min(turnPerHandshake*took, longestTurn) - took)
		})}, nil
	}
}

// greetedConn calls greeted after each read. The first brings the node's half of the handshake.
type greetedConn struct {
	net.Conn
	pace    *dialPace
	greeted func()
}

// Write stands for a request, which a connection takes only once the last has been answered.
func (c *greetedConn) Write(b []byte) (int, error) {
	if c.pace.requests.Add(1)%requestsPerDial == 0 {
		select {
		case c.pace.earned <- struct{}{}:
		default:
		}
	}
	return c.Conn.Write(b)
}

func (c *greetedConn) Read(b []byte) (int, error) {
	defer c.greeted()
	return c.Conn.Read(b)
}

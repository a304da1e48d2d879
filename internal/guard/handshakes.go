package guard

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
)

var errHungUp = errors.New("the caller has hung up")

// Listener is tls.NewListener for a port that thousands may call at once, as they do when a node starts or
// wakes from a pause. Their handshakes take turns on half of the cores, since the ledger's heartbeats would
// otherwise queue behind them all; and none is worked out for a caller that has given up waiting.
func Listener(inner net.Listener, config *tls.Config) net.Listener {
	turns := make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	config = config.Clone()
	// A turn lasts from having the caller's hello until the reply is ready, so no caller can draw it out.
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c := hello.Conn.(*caller)
		select {
		case turns <- struct{}{}:
			c.hasTurn.Store(true)
		case <-hello.Context().Done():
			return nil, hello.Context().Err()
		}
		if hungUp(c.Conn) {
			c.endTurn()
			return nil, errHungUp
		}
		return nil, nil
	}
	return tls.NewListener(listener{inner, turns}, config)
}

type listener struct {
	net.Listener
	turns chan struct{}
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &caller{Conn: c, turns: l.turns}, nil
}

type caller struct {
	net.Conn
	turns   chan struct{}
	hasTurn atomic.Bool
}

func (c *caller) endTurn() {
	if c.hasTurn.Load() && c.hasTurn.Swap(false) {
		<-c.turns
	}
}

func (c *caller) Write(b []byte) (int, error) {
	c.endTurn()
	return c.Conn.Write(b)
}

func (c *caller) Close() error {
	c.endTurn()
	return c.Conn.Close()
}

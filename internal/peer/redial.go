package peer

import (
	"context"
	"net"
	"time"

	"github.com/lanternway/logitx/internal/pace"
)

const (
	redialAfter = 100 * time.Millisecond
	// Tries to reach a machine overlap, so that a slow one can finish and yet a healed network is noticed at once.
	reachEvery = 500 * time.Millisecond
	// handshakeTimeout is for a process whose machine has been reached. The way is clear, so the process is at worst
	// busy, and calling again would only put this node at the back of its queue.
	handshakeTimeout = 2 * time.Second
	// handshakeTrips covers the round trips of a handshake on a long or crowded way.
	handshakeTrips = 4
)

// KeepConnected calls use with one connection to a service after another, until ctx ends. use returns when its
// connection has failed, and the connection is closed then or when ctx ends. Between the calls, unconnected is
// called at least twice a second, unless a handshake is under way.
func (n *Network) KeepConnected(ctx context.Context, to Address, service string, use func(net.Conn), unconnected func()) {
	for failures := 0; ctx.Err() == nil; pace.Sleep(ctx, redialAfter) {
		timeout := handshakeTimeout
		if failures%2 == 1 {
			timeout = dialTimeout // in case the peer is merely slow
		}
		c, err := n.connect(ctx, to, service, timeout, unconnected)
		if err != nil {
			failures++ // the ledger reports unreachable peers
			unconnected()
			continue
		}
		failures = 0
		stop := context.AfterFunc(ctx, func() { _ = c.Close() })
		use(c)
		stop()
		_ = c.Close()
		// The connections that are kept for calls went the same way. Each would cost its next call a timeout.
		n.transportTo(to).CloseIdleConnections()
		unconnected()
	}
}

func (n *Network) connect(ctx context.Context, to Address, service string, timeout time.Duration, waiting func()) (net.Conn, error) {
	try := n.reachSoon(ctx, to, waiting)
	if try.err != nil {
		return nil, try.err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout+handshakeTrips*try.took)
	defer cancel()
	return n.greet(ctx, try.conn, to.Name, service)
}

type reached struct {
	conn net.Conn
	took time.Duration
	err  error
}

// reachSoon returns the first try that succeeds, or else the last one to fail.
func (n *Network) reachSoon(ctx context.Context, to Address, waiting func()) reached {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tries := make(chan reached)
	over := make(chan struct{})
	defer close(over)
	try := func() {
		ctx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		began := time.Now()
		c, err := n.reach(ctx, to.Name, to.Peer)
		select {
		case tries <- reached{c, time.Since(began), err}:
		case <-over:
			if err == nil {
				_ = c.Close()
			}
		}
	}
	ticker := time.NewTicker(reachEvery)
	defer ticker.Stop()
	go try()
	for open := 1; ; {
		select {
		case result := <-tries:
			open--
			if result.err == nil || open == 0 {
				return result
			}
		case <-ticker.C:
			waiting()
			open++
			go try()
		}
	}
}

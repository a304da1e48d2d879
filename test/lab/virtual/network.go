package virtual

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
)

// backlog is how many connections wait for Accept, as by Linux's default.
const backlog = 4096

// A network stands for the loopback interface. Package link makes it slow or lossy, as it does the real one.
type network struct {
	mu        sync.Mutex
	listeners map[int]*listener
	lastPort  int
}

var loopback = &network{listeners: map[int]*listener{}}

// Listen is what net.Listen does in virtual time.
func Listen(address string) (net.Listener, error) { return loopback.listen(address) }

// Dial is what a net.Dialer does in virtual time. from may be nil.
func Dial(ctx context.Context, from net.Addr, address string) (net.Conn, error) {
	return loopback.dial(ctx, from, address)
}

// resolve knows no name but localhost.
func resolve(address string) (*net.TCPAddr, error) {
	if port, found := strings.CutPrefix(strings.TrimPrefix(address, "localhost"), ":"); found {
		address = "127.0.0.1:" + port
	}
	parsed, err := netip.ParseAddrPort(address)
	return net.TCPAddrFromAddrPort(parsed), err
}

// freePort stays below the ports that the real kernel hands out, which package cluster gives to nodes.
func (n *network) freePort() int {
	const first, count = 10_000, 20_000
	for {
		n.lastPort++
		if port := first + n.lastPort%count; n.listeners[port] == nil {
			return port
		}
	}
}

func (n *network) listen(address string) (net.Listener, error) {
	addr, err := resolve(address)
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: err}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if addr.Port == 0 {
		addr.Port = n.freePort()
	}
	if n.listeners[addr.Port] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: addr, Err: os.NewSyscallError("bind", syscall.EADDRINUSE)}
	}
	l := &listener{network: n, addr: addr, changed: sync.NewCond(&n.mu)}
	l.forget = CloseAtExit(l)
	n.listeners[addr.Port] = l
	return l, nil
}

func (n *network) dial(ctx context.Context, from net.Addr, address string) (net.Conn, error) {
	to, err := resolve(address)
	// A full backlog drops the call, which is made again a second later.
	for wait := 2 * latency; err == nil; wait = time.Second {
		select {
		case <-time.After(wait):
			var c *conn
			if c, err = n.connect(from, to); c != nil {
				return c, nil
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: to, Err: err}
}

// connect returns nothing if the listener's backlog is full.
func (n *network) connect(from net.Addr, to *net.TCPAddr) (*conn, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[to.Port]
	if l == nil {
		return nil, os.NewSyscallError("connect", syscall.ECONNREFUSED)
	}
	if len(l.waiting) == backlog {
		return nil, nil
	}
	local := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: n.freePort()}
	if chosen, ok := from.(*net.TCPAddr); ok && chosen != nil {
		local.IP = chosen.IP
	}
	near, far := newConnection(local, to)
	near.forget = CloseAtExit(near)
	l.waiting = append(l.waiting, far)
	l.changed.Signal()
	return near, nil
}

// A listener is guarded by its network's mutex.
type listener struct {
	network *network
	addr    *net.TCPAddr
	forget  func()

	changed *sync.Cond
	waiting []*conn
	closed  bool
}

func (l *listener) Addr() net.Addr { return l.addr }

func (l *listener) Accept() (net.Conn, error) {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	for len(l.waiting) == 0 && !l.closed {
		l.changed.Wait()
	}
	if l.closed {
		return nil, &net.OpError{Op: "accept", Net: "tcp", Addr: l.addr, Err: net.ErrClosed}
	}
	c := l.waiting[0]
	l.waiting = l.waiting[1:]
	c.forget = CloseAtExit(c)
	return c, nil
}

func (l *listener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.closed {
		return &net.OpError{Op: "close", Net: "tcp", Addr: l.addr, Err: net.ErrClosed}
	}
	l.closed = true
	l.changed.Broadcast()
	l.forget()
	delete(l.network.listeners, l.addr.Port)
	for _, c := range l.waiting {
		c.SetLinger(0)
		c.Close()
	}
	return nil
}

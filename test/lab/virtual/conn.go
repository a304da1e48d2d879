package virtual

import (
	"bytes"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	// latency is how long bytes are under way. With none, a client that asks without a break would stop the clock.
	latency = 100 * time.Microsecond
	// bufferBytes is about what Linux takes from a writer on loopback while nobody reads.
	bufferBytes = 3 << 20
)

// A conn is one end of a TCP connection. The two ends share a mutex.
type conn struct {
	local, remote *net.TCPAddr
	peer          *conn
	forget        func()

	mu *sync.Mutex
	// incoming has what the peer has written. The first arrived bytes can be read, and the rest are underWay.
	incoming bytes.Buffer
	arrived  int
	underWay []delivery
	// ending is what Read gives after the last byte, from endsAt on.
	ending error
	endsAt time.Time

	closed, resets bool
	reader, writer waiter
}

type delivery struct {
	at    time.Time
	bytes int
}

// A waiter is the reading or the writing side of a conn.
type waiter struct {
	// turn keeps the calls of several goroutines whole.
	turn     sync.Mutex
	deadline time.Time
	wake     chan struct{}
	timer    *time.Timer
}

func newConnection(from, to *net.TCPAddr) (near, far *conn) {
	mu := new(sync.Mutex)
	end := func(local, remote *net.TCPAddr) *conn {
		c := &conn{local: local, remote: remote, mu: mu, forget: func() {}}
		c.reader.wake, c.writer.wake = make(chan struct{}, 1), make(chan struct{}, 1)
		return c
	}
	near, far = end(from, to), end(to, from)
	near.peer, far.peer = far, near
	return near, far
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) Read(b []byte) (int, error) {
	c.reader.turn.Lock()
	defer c.reader.turn.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		now := time.Now()
		if err := c.failure(&c.reader, now); err != nil {
			return 0, c.failed("read", err)
		}
		for len(c.underWay) > 0 && !c.underWay[0].at.After(now) {
			c.arrived += c.underWay[0].bytes
			c.underWay = c.underWay[1:]
		}
		switch {
		case c.arrived > 0 || len(b) == 0:
			n, _ := c.incoming.Read(b[:min(len(b), c.arrived)])
			c.arrived -= n
			if c.incoming.Len() <= bufferBytes/2 {
				c.peer.writer.signal()
			}
			return n, nil
		case len(c.underWay) > 0:
			c.wait(&c.reader, c.underWay[0].at)
		case !c.hasEnded(now):
			c.wait(&c.reader, c.endsAt)
		case c.ending == io.EOF:
			return 0, io.EOF
		default:
			return 0, c.failed("read", c.ending)
		}
	}
}

func (c *conn) Write(b []byte) (written int, err error) {
	c.writer.turn.Lock()
	defer c.writer.turn.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	for to := c.peer; written < len(b); {
		now := time.Now()
		if err := c.failure(&c.writer, now); err != nil {
			return written, c.failed("write", err)
		}
		if to.ending != nil || to.closed && c.hasEnded(now) {
			return written, c.failed("write", os.NewSyscallError("write", syscall.EPIPE))
		}
		if to.closed { // the news of which is under way
			c.wait(&c.writer, c.endsAt)
			continue
		}
		n := min(len(b)-written, bufferBytes-to.incoming.Len())
		if n == 0 {
			c.wait(&c.writer, time.Time{})
			continue
		}
		to.incoming.Write(b[written : written+n])
		to.underWay = append(to.underWay, delivery{now.Add(latency), n})
		to.reader.signal()
		written += n
	}
	return written, nil
}

var errReset = os.NewSyscallError("read", syscall.ECONNRESET)

// CloseWrite is that of a TCP socket.
func (c *conn) CloseWrite() error {
	return c.change(func() { c.peer.end(io.EOF) })
}

// SetLinger with 0 makes Close reset the connection.
func (c *conn) SetLinger(seconds int) error {
	return c.change(func() { c.resets = seconds == 0 })
}

// Close resets the connection if anything is unread, as Linux does. What has been written still arrives.
func (c *conn) Close() error {
	return c.change(func() {
		c.closed = true
		c.forget()
		if c.resets || c.incoming.Len() > 0 {
			c.peer.end(errReset)
		}
		c.peer.end(io.EOF)
		c.incoming, c.underWay = bytes.Buffer{}, nil
	})
}

func (c *conn) end(with error) {
	if c.ending == nil {
		c.ending, c.endsAt = with, time.Now().Add(latency)
	}
	c.reader.signal()
	c.writer.signal()
}

func (c *conn) hasEnded(now time.Time) bool { return c.ending != nil && !c.endsAt.After(now) }

func (c *conn) SetDeadline(t time.Time) error {
	return c.change(func() { c.reader.deadline, c.writer.deadline = t, t })
}

func (c *conn) SetReadDeadline(t time.Time) error {
	return c.change(func() { c.reader.deadline = t })
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	return c.change(func() { c.writer.deadline = t })
}

func (c *conn) change(apply func()) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return c.failed("set", net.ErrClosed)
	}
	apply()
	c.reader.signal()
	c.writer.signal()
	return nil
}

func (c *conn) failure(w *waiter, now time.Time) error {
	switch {
	case c.closed:
		return net.ErrClosed
	case !w.deadline.IsZero() && !w.deadline.After(now):
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) failed(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

// wait releases the connection until w is signalled, its deadline passes, or until comes, unless that is zero.
func (c *conn) wait(w *waiter, until time.Time) {
	if until.IsZero() || !w.deadline.IsZero() && w.deadline.Before(until) {
		until = w.deadline
	}
	c.mu.Unlock()
	defer c.mu.Lock()
	if until.IsZero() {
		<-w.wake
		return
	}
	if w.timer == nil {
		w.timer = time.NewTimer(time.Until(until))
	} else {
		w.timer.Reset(time.Until(until))
	}
	select {
	case <-w.wake:
	case <-w.timer.C:
	}
}

func (w *waiter) signal() {
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// SyscallConn serves the one question that a node asks the kernel about a socket: whether the caller has hung up.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return pollable{c}, nil }

type pollable struct{ *conn }

// Control gives a descriptor that poll(2) ignores, or else one that it reports at once.
func (p pollable) Control(f func(fd uintptr)) error {
	p.mu.Lock()
	hungUp := p.closed || p.hasEnded(time.Now())
	p.mu.Unlock()
	if hungUp {
		f(math.MaxInt32)
	} else {
		f(math.MaxUint32)
	}
	return nil
}

func (pollable) Read(func(uintptr) bool) error  { return syscall.ENOTSUP }
func (pollable) Write(func(uintptr) bool) error { return syscall.ENOTSUP }

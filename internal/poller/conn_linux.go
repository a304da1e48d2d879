package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// conn is a TCP socket that Go's poller does not know of. It keeps the contract of net.Conn.
type conn struct {
	local, remote             net.Addr
	readers, streams, writers *poller
	in, out                   side

	// These are guarded by in.turn. drained is set if the socket had nothing more at the last read.
	drained bool
	// receivedBytes counts from receivedSince. isStream is set while the socket is polled without rests as well.
	receivedBytes int
	receivedSince time.Time
	isStream      bool

	// outIsPolled is set once a write has had to wait, which on most connections none ever does. It is guarded by out.turn.
	outIsPolled bool

	// use is held for reading during each system call, none of which blocks, and for writing to close the descriptor.
	use    sync.RWMutex
	fd     int
	closed bool
}

// takeOver closes tcp, unless it fails.
func takeOver(tcp *net.TCPConn) (*conn, error) {
	c := &conn{local: tcp.LocalAddr(), remote: tcp.RemoteAddr()}
	c.in.wake = make(chan struct{}, 1)
	c.out.wake = make(chan struct{}, 1)
	var err error
	if c.readers, err = readers(); err != nil {
		return nil, err
	}
	if c.streams, err = streams(); err != nil {
		return nil, err
	}
	if c.writers, err = writers(); err != nil {
		return nil, err
	}
	if c.fd, err = duplicate(tcp); err != nil {
		return nil, err
	}
	if err := c.readers.add(c.fd, &c.in); err != nil {
		return nil, errors.Join(err, unix.Close(c.fd))
	}
	_ = tcp.Close() // the socket lives on in the duplicate
	return c, nil
}

func duplicate(tcp *net.TCPConn) (fd int, err error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { fd, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return fd, errors.Join(controlErr, err)
}

func (c *conn) Read(b []byte) (int, error) {
	c.in.turn.Lock()
	defer c.in.turn.Unlock()
	for len(b) > 0 {
		if err := c.in.check(); err != nil {
			return 0, c.failure("read", err)
		}
		// Whatever arrives after a read that drained the socket is announced, so asking again would be a wasted call.
		// But the stream's end may have been announced together with the last bytes, and a read stops short at an urgent byte.
		announced := c.in.announced.Swap(false)
		if c.drained && !announced && !c.in.unusual.Load() {
			<-c.in.wake
			continue
		}
		n, err := c.call(unix.Read, b)
		c.drained = err == unix.EAGAIN || err == nil && n < len(b)
		switch {
		case err == unix.EAGAIN:
			<-c.in.wake
		case err == unix.EINTR:
		case err != nil:
			return 0, c.failure("read", err)
		case n == 0:
			return 0, io.EOF
		default:
			c.noteReceived(n)
			return n, nil
		}
	}
	return 0, nil
}

// noteReceived finds out whether the caller sends so fast that a rest could hold it up.
func (c *conn) noteReceived(bytes int) {
	// The kernel's first window is of about this size, and so lets through as much in every rest.
	const windowBytes = 64 << 10
	c.receivedBytes += bytes
	if c.receivedBytes < windowBytes {
		return
	}
	isStream := time.Since(c.receivedSince) < 4*restFor
	c.receivedBytes = 0
	c.receivedSince = time.Now()
	if isStream == c.isStream {
		return
	}
	_, err := c.call(func(fd int, _ []byte) (int, error) {
		if isStream {
			return 0, c.streams.add(fd, &c.in)
		}
		c.streams.remove(fd)
		return 0, nil
	}, nil)
	c.isStream = isStream && err == nil // a failure only costs speed
}

func (c *conn) Write(b []byte) (written int, err error) {
	c.out.turn.Lock()
	defer c.out.turn.Unlock()
	for written < len(b) {
		if err := c.out.check(); err != nil {
			return written, c.failure("write", err)
		}
		n, err := c.call(unix.Write, b[written:])
		switch {
		case err == nil:
			written += n
		case err == unix.EAGAIN:
			err = c.awaitRoom()
		}
		if err != nil && err != unix.EINTR {
			return written, c.failure("write", err)
		}
	}
	return written, nil
}

func (c *conn) awaitRoom() error {
	if !c.outIsPolled {
		if _, err := c.call(func(fd int, _ []byte) (int, error) { return 0, c.writers.add(fd, &c.out) }, nil); err != nil {
			return err
		}
		c.outIsPolled = true
	}
	<-c.out.wake
	return nil
}

// call runs f on the descriptor, unless that has been closed.
func (c *conn) call(f func(fd int, b []byte) (int, error), b []byte) (int, error) {
	c.use.RLock()
	defer c.use.RUnlock()
	if c.closed {
		return 0, net.ErrClosed
	}
	return f(c.fd, b)
}

// failure gives an error the form that net/http and crypto/tls know from the sockets of package net.
func (c *conn) failure(operation string, err error) error {
	if errno, ok := err.(syscall.Errno); ok {
		err = os.NewSyscallError(operation, errno)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) Close() error {
	c.use.Lock()
	defer c.use.Unlock()
	if c.closed {
		return c.failure("close", net.ErrClosed)
	}
	c.closed = true
	c.readers.remove(c.fd)
	c.streams.remove(c.fd)
	c.writers.remove(c.fd)
	c.in.close()
	c.out.close()
	return unix.Close(c.fd)
}

// CloseWrite is as for a net.TCPConn.
func (c *conn) CloseWrite() error {
	_, err := c.call(func(fd int, _ []byte) (int, error) { return 0, unix.Shutdown(fd, unix.SHUT_WR) }, nil)
	return err
}

// SyscallConn gives a connection that has only Control.
func (c *conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

type rawConn struct{ c *conn }

func (r rawConn) Control(f func(fd uintptr)) error {
	_, err := r.c.call(func(fd int, _ []byte) (int, error) {
		f(uintptr(fd))
		return 0, nil
	}, nil)
	return err
}

func (rawConn) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (rawConn) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

func (c *conn) LocalAddr() net.Addr                { return c.local }
func (c *conn) RemoteAddr() net.Addr               { return c.remote }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.in.setDeadline(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.out.setDeadline(t) }

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.in.setDeadline(t), c.out.setDeadline(t))
}

// A side is the reading or the writing of one socket.
type side struct {
	// turn is held by the one call that may wait.
	turn sync.Mutex
	// wake has a token whenever something may have changed since the waiting call last looked.
	wake chan struct{}
	// announced is set by the poller, and so is unusual if the other end has closed, failed or sent an urgent byte.
	announced, unusual atomic.Bool

	mu       sync.Mutex
	deadline time.Time
	timer    *time.Timer // nil until there has been a deadline
	closed   bool
}

func (s *side) announce(unusual bool) {
	if unusual {
		s.unusual.Store(true)
	}
	s.announced.Store(true)
	s.wakeCaller()
}

func (s *side) wakeCaller() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// check says why a call must end, if it must.
func (s *side) check() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.closed:
		return net.ErrClosed
	case !s.deadline.IsZero() && time.Until(s.deadline) <= 0:
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (s *side) setDeadline(t time.Time) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed {
		return net.ErrClosed
	}
	s.stopTimer()
	s.deadline = t
	if t.IsZero() {
		return nil
	}
	left := time.Until(t)
	if left <= 0 {
		s.wakeCaller()
		return nil
	}
	// With a monotonic reading, the deadline cannot be later than the timer if the wall clock is set back.
	s.deadline = time.Now().Add(left)
	if s.timer == nil {
		s.timer = time.AfterFunc(left, s.wakeCaller)
	} else {
		s.timer.Reset(left)
	}
	return nil
}

func (s *side) stopTimer() {
	if s.timer != nil {
		s.timer.Stop()
	}
}

func (s *side) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.stopTimer()
	s.wakeCaller()
}

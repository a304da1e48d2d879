package link

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// A connection takes the link for about turnTime at once, so that busy connections share it as TCP's would.
	turnTime     = time.Millisecond
	maxTurnBytes = 16 << 10
	// timerSlack is how far a connection may run ahead of the link. Shorter sleeps would overshoot, and waste its speed.
	timerSlack = time.Millisecond
)

// Throttle narrows the network card of one machine: all the connections that it wraps share one speed each way.
// Unlike a Link it can be changed while they are open, and costs next to nothing while it is off.
//
// It has no pointers, so it may lie in memory that is shared with another process. The zero value is off.
type Throttle struct {
	// picosPerByte is the sum over the limits in force, so limits that overlap add up.
	picosPerByte atomic.Int64
	// busyUntil is when each direction will have carried what it has been given, in Unix nanoseconds.
	busyUntil [2]atomic.Int64
}

// Limit puts a speed in force, packet headers included.
func (t *Throttle) Limit(kbit float64) { t.picosPerByte.Add(picosPerByte(kbit)) }

// Lift ends a Limit of the same speed. What was queued behind it goes at once.
func (t *Throttle) Lift(kbit float64) {
	t.picosPerByte.Add(-picosPerByte(kbit))
	t.busyUntil[Out].Store(0)
	t.busyUntil[In].Store(0)
}

func picosPerByte(kbit float64) int64 {
	const picosPerByteAtOneKbit = 8e9
	return int64(picosPerByteAtOneKbit / kbit * (segmentBytes + headerBytes) / segmentBytes)
}

// turnBytes is how many of the wanted bytes a connection may move at once.
func (t *Throttle) turnBytes(wanted int) int {
	picos := t.picosPerByte.Load()
	if picos == 0 {
		return wanted
	}
	inTurn := int(1000 * turnTime.Nanoseconds() / picos)
	return min(wanted, max(inTurn, segmentBytes), maxTurnBytes)
}

// carry waits until the bytes have had their turn on the link, the limit has changed, or closed is.
func (t *Throttle) carry(d Direction, bytes int, closed <-chan struct{}) {
	picos := t.picosPerByte.Load()
	if picos == 0 {
		return
	}
	var done int64
	for booked := false; !booked; {
		busyUntil := t.busyUntil[d].Load()
		done = max(busyUntil, time.Now().UnixNano()) + int64(bytes)*picos/1000
		booked = t.busyUntil[d].CompareAndSwap(busyUntil, done)
	}
	for t.picosPerByte.Load() == picos {
		wait := time.Until(time.Unix(0, done))
		if wait <= timerSlack {
			return
		}
		select {
		case <-time.After(min(wait, silencePoll)):
		case <-closed:
			return
		}
	}
}

// Conn puts a connection behind the throttle. A deadline that passes during its turn takes effect after that turn.
func (t *Throttle) Conn(c net.Conn) net.Conn {
	return &throttledConn{Conn: c, throttle: t, closed: make(chan struct{})}
}

// Listener puts every connection that l accepts behind the throttle.
func (t *Throttle) Listener(l net.Listener) net.Listener { return throttledListener{l, t} }

type throttledListener struct {
	net.Listener
	throttle *Throttle
}

func (l throttledListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.throttle.Conn(c), nil
}

type throttledConn struct {
	net.Conn
	throttle *Throttle
	closed   chan struct{}
	closing  sync.Once
}

func (c *throttledConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b[:c.throttle.turnBytes(len(b))])
	if n > 0 {
		c.throttle.carry(In, n, c.closed)
	}
	return n, err
}

func (c *throttledConn) Write(b []byte) (written int, err error) {
	for written < len(b) && err == nil {
		n := c.throttle.turnBytes(len(b) - written)
		c.throttle.carry(Out, n, c.closed)
		n, err = c.Conn.Write(b[written : written+n])
		written += n
	}
	return written, err
}

func (c *throttledConn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// SyscallConn lets a node ask the kernel about the socket, as it can without a throttle.
func (c *throttledConn) SyscallConn() (syscall.RawConn, error) {
	socket, ok := c.Conn.(syscall.Conn)
	if !ok {
		return nil, errors.ErrUnsupported
	}
	return socket.SyscallConn()
}

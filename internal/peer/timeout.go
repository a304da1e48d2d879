package peer

import (
	"net"
	"time"
)

// WithTimeout returns a connection on which a read or a write fails if it waits for about timeout, however long
// the whole transfer takes. One goroutine may read while another writes.
func WithTimeout(c net.Conn, timeout time.Duration) net.Conn {
	return &timedConn{Conn: c, timeout: timeout}
}

type timedConn struct {
	net.Conn
	timeout time.Duration
	// The deadlines are moved only now and then, since that costs more than a small read.
	readSet, writeSet time.Time
}

func (c *timedConn) Read(b []byte) (int, error) {
	if time.Since(c.readSet) > c.timeout/8 {
		c.readSet = time.Now()
		_ = c.SetReadDeadline(c.readSet.Add(c.timeout)) // if it is closed, the read says so
	}
	return c.Conn.Read(b)
}

func (c *timedConn) Write(b []byte) (int, error) {
	if time.Since(c.writeSet) > c.timeout/8 {
		c.writeSet = time.Now()
		_ = c.SetWriteDeadline(c.writeSet.Add(c.timeout))
	}
	return c.Conn.Write(b)
}

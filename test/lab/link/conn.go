package link

import (
	"io"
	"net"
	"sync"
	"time"
)

// linger is how long a closed connection goes on sending what was written to it.
const linger = time.Minute

// plainConn is a socket that is only counted and cut.
type plainConn struct {
	net.Conn
	link *Link
}

func (c *plainConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.link.bytes[In].Add(int64(n))
	return n, err
}

func (c *plainConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.link.bytes[Out].Add(int64(n))
	return n, err
}

func (c *plainConn) CloseWrite() error { return closeWrite(c.Conn) }

// SetLinger is that of a TCP socket.
func (c *plainConn) SetLinger(seconds int) error { return c.Conn.(lingering).SetLinger(seconds) }

func (c *plainConn) Close() error {
	c.link.forget(c)
	return c.Conn.Close()
}

func (c *plainConn) cut() { reset(c.Conn) }

// shapedConn has a pipe each way between its user and the socket.
type shapedConn struct {
	link    *Link
	socket  net.Conn
	out, in *pipe
	// flushed is closed once nothing more will be written to the socket.
	flushed chan struct{}
	closing sync.Once
}

func newShapedConn(l *Link, socket net.Conn, seed uint64) *shapedConn {
	c := &shapedConn{
		link: l, socket: socket,
		out: newPipe(l, Out, seed), in: newPipe(l, In, seed),
		flushed: make(chan struct{}),
	}
	go c.send()
	go func() { c.in.end(pump(c.in, socket)) }()
	return c
}

func (c *shapedConn) send() {
	err := pump(c.socket, c.out)
	close(c.flushed)
	if err == io.EOF {
		closeWrite(c.socket)
		return
	}
	// The news that the other end has gone must cross the link too.
	for c.link.silent(In) {
		time.Sleep(silencePoll)
	}
	c.out.abort(err)
}

// pump copies until either end fails. Its buffer grows only with use, since most connections are nearly idle.
func pump(to io.Writer, from io.Reader) error {
	buffer := make([]byte, 2<<10)
	for {
		n, err := from.Read(buffer)
		if n > 0 {
			if _, err := to.Write(buffer[:n]); err != nil {
				return err
			}
		}
		if err != nil {
			return err
		}
		if n == len(buffer) && n < 256<<10 {
			buffer = make([]byte, 2*n)
		}
	}
}

func (c *shapedConn) Read(b []byte) (int, error)  { return c.in.Read(b) }
func (c *shapedConn) Write(b []byte) (int, error) { return c.out.Write(b) }
func (c *shapedConn) LocalAddr() net.Addr         { return c.socket.LocalAddr() }
func (c *shapedConn) RemoteAddr() net.Addr        { return c.socket.RemoteAddr() }

func (c *shapedConn) CloseWrite() error {
	c.out.end(io.EOF)
	return nil
}

// Close returns at once. As with a socket, what was written still goes out.
func (c *shapedConn) Close() error {
	c.closing.Do(func() {
		c.out.end(io.EOF)
		c.in.abort(net.ErrClosed)
		go func() {
			select {
			case <-c.flushed:
			case <-time.After(linger):
				c.out.abort(net.ErrClosed)
			}
			c.socket.Close()
			c.link.forget(c)
		}()
	})
	return nil
}

func (c *shapedConn) cut() {
	c.out.abort(ErrDown)
	c.in.abort(ErrDown)
	reset(c.socket)
}

func (c *shapedConn) SetDeadline(t time.Time) error {
	c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *shapedConn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.reader.deadline = t })
	return nil
}

func (c *shapedConn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writer.deadline = t })
	return nil
}

// lingering is a TCP socket, or one in virtual time.
type lingering interface{ SetLinger(seconds int) error }

// reset closes a socket so that the other end sees an error, not the end of the stream.
func reset(c net.Conn) {
	if tcp, ok := c.(lingering); ok {
		tcp.SetLinger(0)
	}
	c.Close()
}

func closeWrite(c net.Conn) error {
	if half, ok := c.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return c.Close()
}

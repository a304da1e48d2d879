package calls

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	// redialAfter is how long calls fail at once after a peer has proved absent, so that each does not cost a handshake.
	redialAfter = 500 * time.Millisecond
)

// ErrAbsent means that the peer has not been given the call: it cannot be reached, or does not offer the service.
var ErrAbsent = errors.New("the peer does not take calls")

// Address names a peer, and says where it listens.
type Address struct{ Name, Peer string }

// Client is safe for concurrent use.
type Client struct {
	dial  func(context.Context, Address) (net.Conn, error)
	open  context.Context
	close context.CancelFunc
	work  sync.WaitGroup

	mu    sync.Mutex
	lines map[Address]*line
}

// NewClient makes a client that dials a peer when it is first called, and again after a failure.
func NewClient(dial func(context.Context, Address) (net.Conn, error)) *Client {
	c := &Client{dial: dial, lines: map[Address]*line{}}
	c.open, c.close = context.WithCancel(context.Background())
	return c
}

// Close ends every connection and call.
func (c *Client) Close() {
	c.mu.Lock()
	c.close()
	c.mu.Unlock()
	c.work.Wait()
}

// A line is one connection, from its dialling to its end.
type line struct {
	// greeted closes once out is set, and ended once err is.
	greeted, ended chan struct{}
	out            *sender
	err            error
	// abandoned has the numbers of the calls whose callers have stopped waiting.
	abandoned chan uint64

	mu      sync.Mutex
	last    uint64
	waiting map[uint64]chan []byte
}

// Call sends a request, which must not be empty, and waits for its answer. The answer's memory is the caller's.
func (c *Client) Call(ctx context.Context, to Address, request []byte) (answer []byte, err error) {
	l := c.lineTo(to)
	if l == nil {
		return nil, net.ErrClosed
	}
	select {
	case <-l.greeted:
	case <-l.ended:
		return nil, l.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	number, answered := l.expect()
	defer l.take(number)
	l.out.send(ctx, number, append(emptyFrame(), request...))
	select {
	case answer = <-answered:
		return answer, nil
	case <-l.ended:
		return nil, l.err
	case <-ctx.Done():
		select {
		case l.abandoned <- number:
		default: // the peer then works for nobody, which costs no answer
		}
		return nil, ctx.Err()
	}
}

// lineTo is nil once the client is closed.
func (c *Client) lineTo(to Address) *line {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open.Err() != nil {
		return nil
	}
	l := c.lines[to]
	if l == nil {
		const mostAbandoned = 4096
		l = &line{
			greeted: make(chan struct{}), ended: make(chan struct{}),
			abandoned: make(chan uint64, mostAbandoned), waiting: map[uint64]chan []byte{},
		}
		c.lines[to] = l
		c.work.Go(func() { c.keep(to, l) })
	}
	return l
}

// keep runs a line until it ends, and then makes room for the next. No caller's deadline cuts a slow handshake short.
func (c *Client) keep(to Address, l *line) {
	err := c.converse(to, l)
	timedOut := errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, context.DeadlineExceeded)
	if l.out != nil || timedOut { // a peer that is only busy must not be taken for absent
		c.forget(to)
		l.end(fmt.Errorf("calling %s: %w", to.Name, err))
		return
	}
	l.end(fmt.Errorf("%w: %s: %w", ErrAbsent, to.Name, err))
	select {
	case <-time.After(redialAfter):
	case <-c.open.Done():
	}
	c.forget(to)
}

func (c *Client) forget(to Address) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.lines, to)
}

// converse dials, and hands out the answers until the connection fails.
func (c *Client) converse(to Address, l *line) error {
	connected, end := context.WithCancel(c.open)
	defer end()
	dialling, stop := context.WithTimeout(connected, dialTimeout)
	conn, err := c.dial(dialling, to)
	stop()
	if err != nil {
		return err
	}
	c.work.Go(func() {
		<-connected.Done()
		_ = conn.Close()
	})
	for {
		number, answer, err := readFrame(impatient{conn})
		if err != nil {
			return err
		}
		if l.out == nil {
			l.out = newSender(conn)
			close(l.greeted)
			c.work.Go(func() { l.reportAbandoned(connected) })
		}
		if answered := l.take(number); answered != nil {
			answered <- answer
		}
	}
}

func (l *line) reportAbandoned(connected context.Context) {
	for {
		select {
		case number := <-l.abandoned:
			l.out.send(connected, number, emptyFrame())
		case <-connected.Done():
			return
		}
	}
}

func (l *line) end(err error) {
	l.err = err
	close(l.ended)
}

// expect numbers a new call.
func (l *line) expect() (number uint64, answered chan []byte) {
	answered = make(chan []byte, 1)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.last++
	l.waiting[l.last] = answered
	return l.last, answered
}

// take forgets a call. It is nil if nobody waits for that one.
func (l *line) take(number uint64) chan []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	answered := l.waiting[number]
	delete(l.waiting, number)
	return answered
}

// impatient fails once its connection has been silent, however long a large frame takes in all.
type impatient struct{ net.Conn }

func (c impatient) Read(b []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(silentAfter))
	return c.Conn.Read(b)
}

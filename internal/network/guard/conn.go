package guard

import (
	"container/list"
	"context"
	"net"
	"net/netip"
	"sync/atomic"

	"github.com/lanternway/logitx/internal/wire"
)

// These estimate the memory of a connection. Most of it is inside crypto/tls and net/http, where it cannot be counted.
const (
	// silentBytes is a goroutine that waits for the caller's first byte.
	silentBytes = 12 << 10
	// ConnectionBytes adds the state of TLS, the buffers, and a request of ordinary size.
	ConnectionBytes = 48 << 10
	// answerBytes is added by a request: a deeper stack and larger buffers, which the connection then keeps.
	answerBytes = 48 << 10
	// What a caller sends grows by up to parsedGrowth when it is parsed. The worst case is a header of many short fields.
	parsedGrowth = 20
	// Received bytes are charged in whole steps, so that a handshake and an ordinary request cost nothing more.
	receivedStep = 2 << 10
	// maxParsedBytes is the most that is charged for them. Neither a hello nor a header can grow beyond it.
	maxParsedBytes = 1 << 20
	// maxReadAheadBytes is how much of the next request may have been read by the time one ends.
	maxReadAheadBytes = 32 << 10
	// From heavyBytes on, a connection is no longer grouped with those that behave as an honest newcomer does.
	heavyBytes = 3 * ConnectionBytes
)

// stage is how far a connection without a token has come.
type stage uint8

const (
	silent   stage = iota // it has sent nothing
	greeting              // it has sent something, and its handshake has not had a turn
	answered              // its handshake has had a turn
	heavy                 // it costs heavyBytes or more, at whichever stage
)

// Conn is a connection that a Port has accepted. It lies under TLS.
type Conn struct {
	net.Conn
	port    *Port
	address netip.Addr
	// closed is closed when the port forgets the connection.
	closed chan struct{}

	// protected is set, under the port's lock, by Vouch or Trust. It spares such a connection all further accounting.
	protected atomic.Bool
	// vouched is set by the first valid token, whether or not that could protect the connection.
	vouched atomic.Bool
	// received is how many bytes have been read since the connection last had nothing in memory.
	received atomic.Int64
	// turns is where to give back the handshake's turn, while it has one.
	turns atomic.Pointer[turns]
	// pacing is where the handshake gets its turns, from its hello until the last of its costly work is done.
	pacing atomic.Pointer[turns]
	// heldBack, while it is set, takes what is written.
	heldBack atomic.Pointer[[]byte]
	// requests counts those that have begun. Only the connection's own goroutine uses it.
	requests int
	// doubtfulBytes belongs to that goroutine too: see hasUsedUpTrust.
	doubtfulBytes int
	// So does standby, which says whether the last request had wire.StandbyHeader.
	standby bool

	// The rest is guarded by the port's lock.
	stage stage
	// headerBytes is the size of the header of the request that is being served, and 0 between requests.
	headerBytes  int64
	token        wire.Digest
	trusted      bool
	forgotten    bool
	group        *group // nil if it is protected or forgotten
	place        *list.Element
	idlePlace    *list.Element // in the port's idleSurplus, or nil
	standbyPlace *list.Element // in the port's standbys, or nil
	charged      int64
	lingering    int64
	trial        *trial
	// cancel ends the context of its requests. It may be nil.
	cancel context.CancelFunc
	// bare is set by TakeOver.
	bare bool
	// served is set once the connection has had an answer.
	served bool
	// suspect is set if it has had an answer or failed its trial with no valid token, or came from a suspect address.
	suspect bool
}

// Of returns the Conn under any layers such as TLS, or nil if no Port accepted the connection.
func Of(c net.Conn) *Conn {
	for {
		switch layer := c.(type) {
		case *Conn:
			return layer
		case interface{ NetConn() net.Conn }:
			c = layer.NetConn()
		default:
			return nil
		}
	}
}

func (c *Conn) cost() int64 {
	if c.stage == silent {
		return silentBytes
	}
	if c.bare {
		// The header has gone. It still counts, so that whoever sent a large one remains among the first to give way.
		return silentBytes + parsedBytes(c.headerBytes)
	}
	if c.headerBytes > 0 {
		// What else has been received is not parsed meanwhile. If it is a body, the route reserves memory for it.
		return ConnectionBytes + answerBytes + parsedBytes(c.headerBytes)
	}
	bytes := ConnectionBytes + parsedBytes(c.received.Load())
	if c.served {
		bytes += answerBytes
	}
	return bytes
}

func parsedBytes(received int64) int64 {
	return min(received/receivedStep*receivedStep*parsedGrowth, maxParsedBytes)
}

// hasSpoken says whether the caller's first bytes have arrived, even if nothing has read them yet.
func (c *Conn) hasSpoken() bool { return hasUnread(c.Conn) || c.received.Load() > 0 }

// isSurplus says whether a connection that is not protected has shown a token.
func (c *Conn) isSurplus() bool { return c.token != wire.Digest{} }

func (c *Conn) groupKey() groupKey {
	switch {
	case c.isSurplus():
		return groupKey{token: c.token}
	case c.cost() >= heavyBytes:
		return groupKey{address: c.address, stage: heavy, suspect: c.suspect}
	}
	return groupKey{address: c.address, stage: c.stage, suspect: c.suspect}
}

func (c *Conn) Read(b []byte) (int, error) {
	c.endTurn()
	n, err := c.readAndCharge(b)
	if err == nil {
		err = c.resumeHandshake()
	}
	return n, err
}

func (c *Conn) readAndCharge(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n == 0 || c.protected.Load() {
		return n, err
	}
	after := c.received.Add(int64(n))
	before := after - int64(n)
	costRose := before/receivedStep != after/receivedStep && before*parsedGrowth < maxParsedBytes
	if before == 0 && c.port.Recognize != nil {
		if token, ok := c.port.Recognize(b[:n]); ok {
			c.Vouch(token)
		}
	}
	if before == 0 || costRose {
		c.port.update(c, func() { c.stage = max(c.stage, greeting) })
	}
	if c.isClosed() {
		// Parsing what was read would take the memory that closing was to free. The socket may still be open for a
		// moment, in which net/http would answer the failed read with a 400.
		_ = c.Conn.Close()
		return 0, net.ErrClosed
	}
	return n, err
}

func (c *Conn) Write(b []byte) (int, error) {
	if held := c.heldBack.Load(); held != nil {
		*held = append(*held, b...)
		return len(b), nil
	}
	c.endTurn()
	if c.pacing.Load() != nil && !leavesWorkToDo(b) {
		c.pacing.Store(nil)
	}
	n, err := c.Conn.Write(b)
	if err == nil {
		err = c.resumeHandshake()
	}
	return n, err
}

// Close gives the connection's place back to the port. Its user calls it last of all, so its memory is then free.
func (c *Conn) Close() error {
	c.endTurn()
	c.port.mu.Lock()
	c.port.judgeTrials()
	c.port.forget(c)
	c.port.linger(c, 0)
	c.port.mu.Unlock()
	return c.Conn.Close()
}

func (c *Conn) isClosed() bool {
	select {
	case <-c.closed:
		return true
	default:
		return false
	}
}

// Vouch records that the connection has shown a valid token, given by its hash. Only the first one counts.
func (c *Conn) Vouch(token wire.Digest) {
	if c.vouched.Load() || c.vouched.Swap(true) {
		return
	}
	p := c.port
	p.update(c, func() {
		c.token = token
		p.reputations.acquit(c, groupKey{token: token})
		if p.protected[token] < protectedPerToken {
			p.protected[token]++
			c.protected.Store(true)
		}
	})
}

// Trust takes the connection of another node out of the port's limits altogether.
func (c *Conn) Trust() {
	c.port.update(c, func() {
		c.port.unprotect(c)
		c.trusted = true
		c.protected.Store(true)
		c.port.open--
		c.port.reputations.acquit(c, groupKey{address: c.address})
	})
}

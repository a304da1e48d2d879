package guard

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// protectedPerToken is how many connections one token can protect, so that an enrolled site cannot shut others out either.
const protectedPerToken = 16

// maxPause is the longest that a connection waits for closed ones to give their memory back. It is bounded because
// their handlers may be waiting for the ledger.
const maxPause = 250 * time.Millisecond

// Limits are the bounds of one port.
type Limits struct {
	// Connections bounds the file descriptors that the port uses.
	Connections int
	// Bytes bounds the estimated memory of the connections that are not protected.
	Bytes int64
}

// Port is a listener that bounds the descriptors and the memory of its connections.
//
// Refusing newcomers at a limit would hand the port to whoever holds connections open, and a limit for each address
// would punish the clinics behind one carrier. So every newcomer is accepted, and room is made by closing another.
//
// A connection that has shown a valid token is protected, and is closed for room only as a standby. Every other one belongs
// to a group of its like: those from one address that have come equally far, or those of one token that already protects
// as many as it may. Room is taken from the heaviest group, so a flood from a few addresses displaces itself, unless it
// both comes from an honest caller's address and behaves as that caller does. A flood from many addresses is found out
// instead, as reputations describes, and its groups then give way before the others.
//
// Closing a connection does not free its memory at once: its goroutines have yet to run and find out, and a flood keeps
// the processors busy. So while too much lingers, the connections that are not protected pause before they grow.
type Port struct {
	// Overloaded, if it is set before the first Accept, says when handshakes must give way to the callers that are connected.
	Overloaded func() bool
	// Rations may be set before the first Accept.
	Rations Rations
	// Recognize, if it is set before the first Accept, may find a token in the first bytes that a caller sends.
	// The connection is then vouched for, and its handshake waits for no stranger's.
	Recognize func(first []byte) (token wire.Digest, ok bool)

	net.Listener
	// Evictions counts the connections that were closed to make room.
	Evictions Hits
	// strangersTurn is held by one request at a time, of those on connections that have shown no token.
	strangersTurn chan struct{}

	mu     sync.Mutex
	limits Limits
	open   int
	// bytes is the sum of the groups' bytes.
	bytes int64
	// lingering is the memory of the connections that have been forgotten and still have goroutines.
	lingering int64
	// drained is not nil while too much lingers, and is closed when that is over.
	drained chan struct{}
	// Each of the groups is in one of the two heaps. unprotected counts their connections.
	groups             map[groupKey]*group
	ordinary, suspects groupHeap
	unprotected        int
	protected          map[wire.Digest]int
	reputations        reputations
	// idleSurplus has the connections in the groups of tokens that are between requests, the longest idle first.
	idleSurplus list.List // of *Conn
	// standbys has the idle connections that their clients can do without, the longest idle first.
	standbys list.List // of *Conn
}

// Limit bounds the connections that inner accepts.
func Limit(inner net.Listener, limits Limits) *Port {
	return &Port{
		Listener:      inner,
		strangersTurn: make(chan struct{}, 1),
		limits:        limits,
		groups:        map[groupKey]*group{},
		protected:     map[wire.Digest]int{},
		reputations:   newReputations(),
	}
}

// SetBytes changes the limit on memory. A lower one takes effect when a connection next arrives or grows.
func (p *Port) SetBytes(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.limits.Bytes = bytes
}

// Load returns how many connections are open, and the estimated memory of those that are not protected.
func (p *Port) Load() (open int, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.open, p.bytes
}

// Accept returns a *Conn. That has been closed already if every other connection is protected and there is no room.
func (p *Port) Accept() (net.Conn, error) {
	raw, err := p.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: raw, port: p, address: subnetOf(raw.RemoteAddr().String()), closed: make(chan struct{})}
	// A pause here would hold up every caller behind this one. The connection pauses by itself once it has read something.
	p.apply(c, func() {
		p.open++
		p.reputations.beginTrial(c, time.Now())
	})
	return c, nil
}

// update is apply, and then pauses a connection that has grown while too much memory lingers.
func (p *Port) update(c *Conn, change func()) {
	if grew := p.apply(c, change); grew {
		p.awaitDrained(c)
	}
}

// apply makes a change to a connection, puts it in the group where it now belongs, and makes room for it.
func (p *Port) apply(c *Conn, change func()) (grew bool) {
	var evicted []*Conn
	p.mu.Lock()
	before := c.charged
	if !c.forgotten {
		change()
		p.regroup(c)
	}
	p.judgeTrials()
	dropped := p.dropStandbys()
	for p.unprotected > 0 && p.lacksRoom() {
		victim := p.nextToClose()
		if victim.stage == silent && victim.hasSpoken() {
			// A flood is accepted faster than goroutines begin to read, and this caller is no part of a silent one.
			victim.stage = greeting
			p.regroup(victim)
			continue
		}
		// Nobody is blamed for being closed early, unless it brought that on itself.
		if victim.charged < heavyBytes && !victim.served {
			victim.trial.void = true
		}
		p.forget(victim)
		evicted = append(evicted, victim)
	}
	grew = c.charged > before
	p.mu.Unlock()
	for _, standby := range dropped {
		_ = standby.Conn.Close() // its goroutine finds out, and ends
	}
	for _, victim := range evicted {
		p.Evictions.Add(victim.RemoteAddr().String())
		_ = victim.Conn.Close() // its goroutines find out, and end
	}
	return grew
}

func (p *Port) judgeTrials() {
	for _, overdue := range p.reputations.judge(time.Now()) {
		overdue.suspect = true
		p.regroup(overdue)
	}
}

func (p *Port) lacksRoom() bool {
	return p.open > p.limits.Connections || p.bytes > p.limits.Bytes
}

func (p *Port) awaitDrained(c *Conn) {
	p.mu.Lock()
	drained := p.drained
	p.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-c.closed:
	case <-time.After(maxPause):
	}
}

// linger sets how much memory a forgotten connection still holds.
func (p *Port) linger(c *Conn, bytes int64) {
	p.lingering += bytes - c.lingering
	c.lingering = bytes
	tooMuch := p.lingering > p.limits.Bytes/4
	if tooMuch && p.drained == nil {
		p.drained = make(chan struct{})
	} else if !tooMuch && p.drained != nil {
		close(p.drained)
		p.drained = nil
	}
}

// forget takes a connection that is about to be closed out of every count but that of lingering memory.
func (p *Port) forget(c *Conn) {
	if c.forgotten {
		return
	}
	c.forgotten = true
	close(c.closed)
	if c.cancel != nil {
		c.cancel()
	}
	p.reputations.leave(c.trial, time.Now())
	// A protected connection is charged nothing. In a failover every site hangs up on a request that is waiting
	// for the ledger, and that must not make the port pause just as they all connect again.
	p.linger(c, c.charged)
	p.leaveGroup(c)
	p.removeStandby(c)
	if c.trusted {
		return
	}
	p.open--
	p.unprotect(c)
}

// unprotect gives back the connection's place among those that its token protects, if it has one.
func (p *Port) unprotect(c *Conn) {
	if c.protected.Load() {
		p.protected[c.token]--
		if p.protected[c.token] == 0 {
			delete(p.protected, c.token)
		}
	}
}

// subnetOf returns the part of an address that identifies a subscriber. All that cannot be parsed get the same one.
func subnetOf(remote string) netip.Addr {
	const subscriberBits = 48 // the largest IPv6 network that a provider gives out for the asking
	address, _ := netip.ParseAddrPort(remote)
	ip := address.Addr().Unmap()
	if ip.Is6() {
		subnet, _ := ip.Prefix(subscriberBits)
		return subnet.Addr()
	}
	return ip
}

package guard

import (
	"container/heap"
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

// minRest is how long a connection must have been idle to be closed before all others. By then its last answer has left
// the buffers of net/http.
const minRest = time.Second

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
// A connection that has shown a valid token is protected, and is never closed for room. Every other connection belongs
// to a group of its like: those from one address that have come equally far, or those of one token that already protects
// as many as it may. The connection to close is the oldest of the group that costs the most. A flood therefore displaces
// itself, unless it both comes from an honest caller's address and behaves as that caller does.
// Before any of those, the port closes the connections that have had their answers, are idle, and have shown no valid token.
//
// Closing a connection does not free its memory at once: its goroutines have yet to run and find out, and a flood keeps
// the processors busy. So while too much lingers, the connections that are not protected pause before they grow.
type Port struct {
	net.Listener
	// Evictions counts the connections that were closed to make room.
	Evictions Hits

	mu     sync.Mutex
	limits Limits
	open   int
	// bytes is the sum of the groups' bytes.
	bytes int64
	// lingering is the memory of the connections that have been forgotten and still have goroutines.
	lingering int64
	// drained is not nil while too much lingers, and is closed when that is over.
	drained chan struct{}
	// groups and costliest hold the same groups, and none of those is empty.
	groups    map[groupKey]*group
	costliest groupHeap
	protected map[wire.Digest]int
	// resting has the idle connections that have had an answer and shown no valid token. The longest idle is first.
	resting list.List
}

// groupKey has either a token, or an address and a stage.
type groupKey struct {
	token   wire.Digest
	address netip.Addr
	stage   stage
}

type group struct {
	key   groupKey
	conns list.List // of *Conn, in the order in which they joined
	bytes int64
	index int // in Port.costliest
}

// Limit bounds the connections that inner accepts.
func Limit(inner net.Listener, limits Limits) *Port {
	return &Port{
		Listener:  inner,
		limits:    limits,
		groups:    map[groupKey]*group{},
		protected: map[wire.Digest]int{},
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
	p.update(c, func() { p.open++ })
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
	for len(p.costliest) > 0 && p.lacksRoom() {
		oldest := p.nextToClose()
		p.forget(oldest)
		evicted = append(evicted, oldest)
	}
	grew = c.charged > before
	p.mu.Unlock()
	for _, oldest := range evicted {
		p.Evictions.Add(oldest.RemoteAddr().String())
		_ = oldest.Conn.Close() // its goroutines find out, and end
	}
	return grew
}

func (p *Port) lacksRoom() bool {
	return p.open > p.limits.Connections || p.bytes > p.limits.Bytes
}

// nextToClose does not put off every connection that has a request open. A flood keeps its requests open, so that would
// leave only the honest newcomers to be closed.
func (p *Port) nextToClose() *Conn {
	if first := p.resting.Front(); first != nil {
		c := first.Value.(*Conn)
		if time.Since(c.restingSince) >= minRest {
			return c
		}
	}
	return p.costliest[0].conns.Front().Value.(*Conn)
}

// beginRest records that a connection has had all its answers.
func (p *Port) beginRest(c *Conn) {
	p.stopResting(c)
	if !c.vouched.Load() {
		c.restingPlace = p.resting.PushBack(c)
		c.restingSince = time.Now()
	}
}

func (p *Port) stopResting(c *Conn) {
	if c.restingPlace != nil {
		p.resting.Remove(c.restingPlace)
		c.restingPlace = nil
	}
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

func (p *Port) regroup(c *Conn) {
	if c.protected.Load() {
		p.leaveGroup(c)
		return
	}
	key := c.groupKey()
	if c.group == nil || c.group.key != key {
		p.leaveGroup(c)
		p.joinGroup(c, key)
	}
	p.charge(c, c.cost())
}

func (p *Port) joinGroup(c *Conn, key groupKey) {
	g := p.groups[key]
	if g == nil {
		g = &group{key: key}
		p.groups[key] = g
		heap.Push(&p.costliest, g)
	}
	c.group = g
	c.place = g.conns.PushBack(c)
}

func (p *Port) leaveGroup(c *Conn) {
	g := c.group
	if g == nil {
		return
	}
	p.charge(c, 0)
	g.conns.Remove(c.place)
	c.group = nil
	if g.conns.Len() == 0 {
		heap.Remove(&p.costliest, g.index)
		delete(p.groups, g.key)
	}
}

// charge sets what a connection counts for in its group.
func (p *Port) charge(c *Conn, bytes int64) {
	c.group.bytes += bytes - c.charged
	p.bytes += bytes - c.charged
	c.charged = bytes
	heap.Fix(&p.costliest, c.group.index)
}

// forget takes a connection that is about to be closed out of every count but that of lingering memory.
func (p *Port) forget(c *Conn) {
	if c.forgotten {
		return
	}
	c.forgotten = true
	close(c.closed)
	p.stopResting(c)
	// A protected connection is charged nothing. In a failover every site hangs up on a request that is waiting
	// for the ledger, and that must not make the port pause just as they all connect again.
	p.linger(c, c.charged)
	p.leaveGroup(c)
	if c.trusted {
		return
	}
	p.open--
	if c.protected.Load() {
		p.protected[c.token]--
		if p.protected[c.token] == 0 {
			delete(p.protected, c.token)
		}
	}
}

// subnetOf returns the part of an address that identifies a machine. All that cannot be parsed get the same one.
func subnetOf(remote string) netip.Addr {
	address, _ := netip.ParseAddrPort(remote)
	ip := address.Addr().Unmap()
	if ip.Is6() {
		subnet, _ := ip.Prefix(64) // one machine has the run of a /64
		return subnet.Addr()
	}
	return ip
}

// groupHeap has the costliest group first.
type groupHeap []*group

func (h groupHeap) Len() int           { return len(h) }
func (h groupHeap) Less(i, j int) bool { return h[i].bytes > h[j].bytes }

func (h groupHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index = i
	h[j].index = j
}

func (h *groupHeap) Push(x any) {
	g := x.(*group)
	g.index = len(*h)
	*h = append(*h, g)
}

func (h *groupHeap) Pop() any {
	last := len(*h) - 1
	g := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return g
}

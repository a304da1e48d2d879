// Package link puts a bad network in front of TCP connections, without privileges and inside one process.
//
// A link works on byte streams, so it cannot lose a packet. It computes instead when TCP would have delivered each
// byte over a path with that speed, delay and loss. journal/fault-injection.md says what this leaves out.
package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Spec describes a link. The zero value has no limits.
type Spec struct {
	// Kbit is the speed each way, packet headers included. All of the link's connections share it.
	Kbit float64       `toml:"kbit"`
	RTT  time.Duration `toml:"rtt"`
	// Jitter is the most that a round trip differs from RTT, either way.
	Jitter time.Duration `toml:"jitter"`
	// Loss is the share of packets lost, each way.
	Loss float64 `toml:"loss"`
}

// Validate reports a Spec that describes no link.
func (s Spec) Validate() error {
	switch {
	case !(s.Kbit >= 0), s.RTT < 0, s.Jitter < 0:
		return errors.New("a link's kbit, rtt and jitter cannot be negative")
	case !(s.Loss >= 0 && s.Loss <= 1):
		return errors.New("a link's loss is a share, from 0 to 1")
	}
	return nil
}

// Direction is one way along a link, as the side that dials sees it.
type Direction int

const (
	Out Direction = iota
	In
)

// ErrDown is what dials, reads and writes return in an outage.
var ErrDown = errors.New("the link is down")

// Link is the network between one machine and the rest. Set its fields before the first Dial.
type Link struct {
	// Source, if set, is the local address from which the link dials.
	Source net.Addr
	// Silent, if set, is asked often whether one direction now drops everything. Nobody is told: connections stay
	// open, and what was sent arrives if the silence ends, as TCP's resends would make it.
	Silent func(Direction) bool
	// LosesLarge, if set, is asked often whether one direction now drops full packets, as a path does whose MTU has shrunk
	// without a word. A connection carries on until it writes more than smallWriteBytes at once, and nothing passes that write.
	LosesLarge func(Direction) bool
	// BusyUntil holds when each direction will have sent what it has queued, in Unix nanoseconds. Two processes
	// share one link's speed by pointing these at the same memory.
	BusyUntil [2]*atomic.Int64
	// OnLoss, if set, is told of each lost packet: when it was sent, and when it was sent again.
	// It is called from any goroutine, and must not use the link.
	OnLoss func(sent, resent time.Time)

	spec  Spec
	bytes [2]atomic.Int64

	mu      sync.Mutex
	random  *rand.Rand
	outages int
	conns   map[cuttable]struct{}
}

type cuttable interface{ cut() }

// New returns a link that is up. The seed decides its jitter and losses.
func New(spec Spec, seed uint64) *Link {
	return &Link{
		BusyUntil: [2]*atomic.Int64{new(atomic.Int64), new(atomic.Int64)},
		spec:      spec,
		random:    rand.New(rand.NewPCG(seed, 0)),
		conns:     map[cuttable]struct{}{},
	}
}

// Dial connects over the link. It fits http.Transport.DialContext.
func (l *Link) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	fail := func(err error) (net.Conn, error) { return nil, &net.OpError{Op: "dial", Net: network, Err: err} }
	if err := l.handshake(ctx); err != nil {
		return fail(err)
	}
	dialer := net.Dialer{LocalAddr: l.Source}
	socket, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	if l.outages > 0 {
		reset(socket)
		return fail(ErrDown)
	}
	if l.spec == (Spec{}) && l.Silent == nil && l.LosesLarge == nil {
		c := &plainConn{Conn: socket, link: l}
		l.conns[c] = struct{}{}
		return c, nil
	}
	c := newShapedConn(l, socket, l.random.Uint64())
	l.conns[c] = struct{}{}
	return c, nil
}

// handshake takes as long as TCP's: a round trip, after the doubling wait for each packet lost on the way.
func (l *Link) handshake(ctx context.Context) error {
	for wait := time.Second; ; wait = min(2*wait, maxTimeout) {
		l.mu.Lock()
		down := l.outages > 0
		lost := l.random.Float64() >= (1-l.spec.Loss)*(1-l.spec.Loss) // either way
		l.mu.Unlock()
		if down {
			return ErrDown
		}
		if !lost && !l.silent(Out) && !l.silent(In) {
			return sleep(ctx, l.spec.RTT)
		}
		if lost && l.OnLoss != nil {
			l.OnLoss(time.Now(), time.Now().Add(wait))
		}
		if err := sleep(ctx, wait); err != nil {
			return err
		}
	}
}

// Outage cuts every connection, losing what is under way, and refuses new ones until end is called.
// Outages may overlap.
func (l *Link) Outage() (end func()) {
	l.mu.Lock()
	l.outages++
	conns := l.conns
	l.conns = map[cuttable]struct{}{}
	l.mu.Unlock()
	for c := range conns {
		c.cut()
	}
	return sync.OnceFunc(func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.outages--
	})
}

// Bytes counts the stream bytes that have entered the link each way. Packet headers and TCP's own resends take
// time on the link, but are not counted.
func (l *Link) Bytes() (sent, received int64) {
	return l.bytes[Out].Load(), l.bytes[In].Load()
}

func (l *Link) silent(d Direction) bool { return l.Silent != nil && l.Silent(d) }

func (l *Link) losesLarge(d Direction) bool { return l.LosesLarge != nil && l.LosesLarge(d) }

func (l *Link) forget(c cuttable) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.conns, c)
}

func sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return nil
	}
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

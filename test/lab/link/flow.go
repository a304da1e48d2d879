package link

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// instant is a Unix time that moves with the monotonic clock.
type instant = time.Duration

const never = instant(math.MaxInt64)

var origin = time.Now()

func now() instant { return instant(origin.UnixNano()) + time.Since(origin) }

func timeOf(t instant) time.Time { return origin.Add(t - instant(origin.UnixNano())) }

// The figures of Linux over a path with an MTU of 1,500.
const (
	segmentBytes = 1448
	headerBytes  = 52
	firstWindow  = 10
	minTimeout   = 200 * time.Millisecond
	maxTimeout   = 2 * time.Minute
	// largestWindow, in segments, is a socket buffer of 4 MiB.
	largestWindow = 4 << 20 / segmentBytes
)

// A flow is TCP in one direction of one connection, reduced to counts and times. It holds no data and reads no
// clock. Its events happen at their own times however late advance is called, so a busy machine delays bytes but
// does not shrink the link.
type flow struct {
	spec      Spec
	busyUntil *atomic.Int64
	counter   *atomic.Int64
	random    *rand.Rand
	window    cubic
	onLoss    func(sent, resent time.Time)

	unsent int
	// ending is true while the end of the stream waits to be sent, and ended once it has arrived.
	ending, ended bool
	// segments have been sent and not yet arrived in order. The first has the number base.
	segments []segment
	base     int
	// flight is the transmissions whose fate the sender has yet to learn, in the order that it will.
	flight []transmission
	// readable bytes have arrived in order. They count among the unread, which the receiver's buffer bounds.
	readable, unread int

	lastSent, lastArrival instant
}

type segment struct {
	// bytes is zero for the end of the stream.
	bytes int
	// arrives is never while the segment is lost.
	arrives instant
	losses  int
}

type transmission struct {
	segment     int
	sent, known instant
	lost        bool
	// waitedOut is true once known allows for the time that it takes to notice a loss.
	waitedOut bool
}

func newFlow(l *Link, d Direction, seed uint64) *flow {
	// A real sender fills the bottleneck's queue until that overflows. This one stops at a queue of one round trip.
	limit := float64(largestWindow)
	if l.spec.Kbit > 0 {
		inPath := l.spec.Kbit * 1000 / 8 * (l.spec.RTT + l.spec.Jitter + time.Millisecond).Seconds()
		limit = min(limit, max(firstWindow, 2*inPath/segmentBytes))
	}
	return &flow{
		spec:      l.spec,
		busyUntil: l.BusyUntil[d],
		counter:   &l.bytes[d],
		random:    rand.New(rand.NewPCG(seed, uint64(d))),
		window:    newCubic(limit),
		onLoss:    l.OnLoss,
	}
}

// write offers n more bytes, or with n zero the end of the stream.
func (f *flow) write(t instant, n int) {
	f.advance(t)
	if len(f.flight) == 0 {
		f.window.idle(int((t - f.lastSent) / (f.spec.RTT + minTimeout)))
	}
	f.unsent += n
	f.ending = n == 0
	f.send(t)
}

// read takes n of the readable bytes.
func (f *flow) read(t instant, n int) {
	f.readable -= n
	f.unread -= n
	f.send(t)
}

// advance plays every event up to t.
func (f *flow) advance(t instant) {
	for len(f.flight) > 0 && f.flight[0].known <= t {
		f.learn()
	}
	for len(f.segments) > 0 && f.segments[0].arrives <= t {
		f.readable += f.segments[0].bytes
		f.ended = f.segments[0].bytes == 0
		f.segments = f.segments[1:]
		f.base++
	}
}

// learn is the sender finding out what became of its oldest transmission.
func (f *flow) learn() {
	tx := &f.flight[0]
	if tx.lost && !tx.waitedOut {
		// The gap shows when a later packet is acknowledged, or failing that when a timer runs out.
		backoff := min(f.segments[tx.segment-f.base].losses-1, 10)
		noticed := tx.known + min((f.spec.RTT+minTimeout)<<backoff, maxTimeout)
		if i := slices.IndexFunc(f.flight, func(tx transmission) bool { return !tx.lost }); i >= 0 {
			noticed = min(noticed, f.flight[i].known)
		}
		for i := 0; i < len(f.flight) && f.flight[i].known < noticed; i++ {
			f.flight[i].known, f.flight[i].waitedOut = noticed, true
		}
		tx.waitedOut = true
		return
	}
	done := *tx
	if done.lost {
		f.window.lose(done.sent, done.known)
		f.transmit(done.known, done.segment)
		if f.onLoss != nil {
			f.onLoss(timeOf(done.sent), timeOf(done.known))
		}
	} else if 2*len(f.flight) >= f.window.size() {
		f.window.acknowledge(done.sent, done.known, f.spec.RTT)
	}
	f.flight = f.flight[1:]
	f.send(done.known)
}

// send cuts and transmits new segments while both windows have room.
func (f *flow) send(t instant) {
	receiveBuffer := 64<<10 + 2*int(f.window.limit)*segmentBytes
	for (f.unsent > 0 || f.ending) && len(f.flight) < f.window.size() && f.unread < receiveBuffer {
		n := min(f.unsent, segmentBytes)
		f.unsent -= n
		f.unread += n
		f.ending = f.ending && n > 0
		f.counter.Add(int64(n))
		f.segments = append(f.segments, segment{bytes: n})
		f.transmit(t, f.base+len(f.segments)-1)
	}
}

func (f *flow) transmit(t instant, number int) {
	s := &f.segments[number-f.base]
	// Packets keep their order, so under load jitter acts mostly as more delay.
	f.lastArrival = max(f.lastArrival, f.queue(t, s.bytes)+f.oneWay())
	f.lastSent = t
	tx := transmission{segment: number, sent: t, known: f.lastArrival + f.oneWay()}
	if n := len(f.flight); n > 0 {
		tx.known = max(tx.known, f.flight[n-1].known)
	}
	s.arrives = f.lastArrival
	if f.random.Float64() < f.spec.Loss {
		tx.lost, s.arrives = true, never
		s.losses++
	}
	f.flight = append(f.flight, tx)
}

// queue puts a packet behind those of all the link's connections, and returns when it will have left.
func (f *flow) queue(t instant, bytes int) instant {
	if f.spec.Kbit == 0 {
		return t
	}
	takes := time.Duration(float64(bytes+headerBytes) * 8e6 / f.spec.Kbit)
	for {
		busy := f.busyUntil.Load()
		left := max(t, instant(busy)) + takes
		if f.busyUntil.CompareAndSwap(busy, int64(left)) {
			return left
		}
	}
}

func (f *flow) oneWay() time.Duration {
	return max(0, f.spec.RTT/2+time.Duration((f.random.Float64()-0.5)*float64(f.spec.Jitter)))
}

// next is when it is worth calling advance again. Events that others follow closely are gathered, or a fast link
// would wake its reader for every packet.
func (f *flow) next() instant {
	gather := min(f.spec.RTT/8, 10*time.Millisecond)
	next := never
	if len(f.flight) > 0 && (f.unsent > 0 || f.ending || len(f.segments) > 0) {
		next = f.flight[0].known + gather
	}
	if len(f.segments) > 0 && f.segments[0].arrives != never {
		next = min(next, f.segments[0].arrives+gather, f.lastArrival)
	}
	return next
}

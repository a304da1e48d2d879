package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const uploadBytes = 64 << 10

// model is a cluster that stores uploads in order at a fixed speed, and answers each after a fixed latency more.
type model struct {
	mu        sync.Mutex
	bytesPerS float64
	latency   time.Duration
	busyUntil time.Time
}

func (m *model) answerAt() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := time.Now(); now.After(m.busyUntil) {
		m.busyUntil = now
	}
	m.busyUntil = m.busyUntil.Add(time.Duration(uploadBytes / m.bytesPerS * float64(time.Second)))
	return m.busyUntil.Add(m.latency)
}

func newNodeGate() *Gate {
	return New(Limits{MinBytes: 4 << 20, MaxBytes: 32 << 20, Streams: 1000, SiteStreams: 1, Waiting: 1000})
}

// outcome is what one gate's uploads met with in the second half of a flood.
type outcome struct {
	bytesPerS   float64
	longestHeld time.Duration
}

// flood has so many sites send all that the gate admits.
func (m *model) flood(g *Gate, sites int, length time.Duration) (o outcome) {
	began := time.Now()
	var mu sync.Mutex
	var running sync.WaitGroup
	answer := func(stream *Stream, taken time.Time) {
		time.Sleep(time.Until(m.answerAt()))
		stream.Free(uploadBytes, taken)
		mu.Lock()
		defer mu.Unlock()
		if at := time.Since(began); at > length/2 && at <= length {
			o.bytesPerS += uploadBytes / (length / 2).Seconds()
			o.longestHeld = max(o.longestHeld, time.Since(taken))
		}
	}
	for site := range sites {
		running.Go(func() {
			stream, _ := g.Open(Holder{ID: uint32(site)})
			defer stream.Close()
			for time.Since(began) < length {
				taken := stream.Take(uploadBytes)
				running.Go(func() { answer(stream, taken) })
			}
		})
	}
	running.Wait()
	return o
}

func TestTheRoomKeepsTheClusterBusyAndItsQueueShortAsItsSpeedChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		for _, bytesPerS := range []float64{20e6, 200e6, 15e6} {
			m := &model{bytesPerS: bytesPerS, latency: 100 * time.Millisecond}
			o := m.flood(g, 20, 10*time.Second)
			if o.bytesPerS < 0.95*bytesPerS || o.longestHeld > 2*drainTime {
				t.Errorf("at %.0f bytes a second, %.0f were answered, and an upload took %v", bytesPerS, o.bytesPerS, o.longestHeld)
			}
		}
	})
}

func TestDistanceIsNotTakenForAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		m := &model{bytesPerS: 50e6, latency: 400 * time.Millisecond}
		stream, _ := g.Open(Holder{ID: 1000})
		for range 50 {
			taken := stream.Take(uploadBytes)
			time.Sleep(time.Until(m.answerAt()))
			stream.Free(uploadBytes, taken)
		}
		if o := m.flood(g, 5, 10*time.Second); o.bytesPerS < 0.95*m.bytesPerS {
			t.Errorf("only %.0f of %.0f bytes a second were answered", o.bytesPerS, m.bytesPerS)
		}
	})
}

func TestDistantNodesAreKeptBusyWithoutEverHavingBeenIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 80 * time.Millisecond
		g := newNodeGate()
		g.inFlight.roundTrip = func() time.Duration { return roundTrip }
		m := &model{bytesPerS: 40e6, latency: tripsPerUpload*roundTrip + 120*time.Millisecond}
		if o := m.flood(g, 20, 10*time.Second); o.bytesPerS < 0.95*m.bytesPerS {
			t.Errorf("%.0f bytes a second of %.0f", o.bytesPerS, m.bytesPerS)
		}
	})
}

func TestANodeThatComesLateGetsItsShareOfTheCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{bytesPerS: 100e6, latency: 20 * time.Millisecond}
		var first sync.WaitGroup
		first.Go(func() { m.flood(newNodeGate(), 25, 25*time.Second) })
		time.Sleep(5 * time.Second)
		if o := m.flood(newNodeGate(), 25, 20*time.Second); o.bytesPerS < 0.4*m.bytesPerS {
			t.Errorf("with half of the sites, the node got %.0f of %.0f bytes a second", o.bytesPerS, m.bytesPerS)
		}
		first.Wait()
	})
}

func TestAnUploadThatIsLargerThanTheRoomHasItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		stream, _ := g.Open(Holder{ID: 1})
		stream.Take(64 << 20) // synctest fails the test if this waits for ever
	})
}

func TestOnlyACongestedLinkShrinksTheRoomBelowItsLeast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var congested atomic.Bool
		g := New(Limits{MinBytes: 4 << 20, MaxBytes: 32 << 20, Congested: congested.Load, Streams: 1000, SiteStreams: 1, Waiting: 1000})
		congested.Store(true)
		narrow := &model{bytesPerS: 2e6, latency: 50 * time.Millisecond}
		if o := narrow.flood(g, 10, 20*time.Second); o.bytesPerS < 0.95*narrow.bytesPerS || o.longestHeld > 2*drainTime {
			t.Errorf("on a narrow link, %.0f bytes a second were answered, and an upload took %v", o.bytesPerS, o.longestHeld)
		}
		congested.Store(false)
		slowSyncs := &model{bytesPerS: 100e6, latency: time.Second}
		if o := slowSyncs.flood(g, 10, 40*time.Second); o.bytesPerS < 4e6 {
			t.Errorf("with slow syncs, only %.0f bytes a second were answered", o.bytesPerS)
		}
	})
}

func TestTheRoomHoldsHalfWhileMessagesQueueForProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delay := func() time.Duration { return time.Second }
		g := New(Limits{MinBytes: 4 << 20, MaxBytes: 64 << 20, Delay: delay, Streams: 1000, SiteStreams: 1, Waiting: 1000})
		m := &model{bytesPerS: 100e6, latency: 100 * time.Millisecond}
		if o := m.flood(g, 20, 10*time.Second); o.bytesPerS < 0.95*m.bytesPerS || o.longestHeld > drainTime*3/4 {
			t.Errorf("%.0f bytes a second were answered, and an upload took %v", o.bytesPerS, o.longestHeld)
		}
	})
}

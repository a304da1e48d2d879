package admission

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	uploadBytes = 64 << 10
	// longestPrompt leaves time for a read within a second.
	longestPrompt = 800 * time.Millisecond
)

// model is a cluster that stores uploads in order at a fixed speed, and answers each after a fixed latency more.
// A fifth of that latency is the save's.
type model struct {
	mu        sync.Mutex
	bytesPerS float64
	latency   time.Duration
	roundTrip time.Duration
	holdBack  time.Duration
	// ledgerDelay is more latency, of which saves show nothing.
	ledgerDelay time.Duration
	busyUntil   time.Time
	gates       map[*Gate]bool
}

// answer takes an admitted upload through the cluster.
func (m *model) answer(stream *Stream, place Place) {
	m.mu.Lock()
	began := time.Now()
	queued := max(m.busyUntil.Sub(began), 0) + time.Duration(uploadBytes/m.bytesPerS*float64(time.Second))
	m.busyUntil = began.Add(queued)
	if m.gates == nil {
		m.gates = map[*Gate]bool{}
	}
	m.gates[stream.gate] = true
	var crowding float64
	for g := range m.gates {
		crowding += g.Crowding() / float64(len(m.gates))
	}
	m.mu.Unlock()
	step := m.latency / 5
	time.Sleep(queued + step)
	stream.gate.Saved(Save{
		Bytes: uploadBytes, Took: queued + step, RoundTrip: m.roundTrip, Sync: (step - m.roundTrip) / 2,
		PerMiB: time.Duration(1 << 20 / m.bytesPerS * float64(time.Second)), HoldBack: m.holdBack, ForSpace: m.holdBack > 0, Crowding: crowding,
	})
	time.Sleep(m.latency - step + m.ledgerDelay)
	stream.Free(place, m.holdBack)
}

func newNodeGate() *Gate {
	return New(Limits{MinBytes: 128 << 10, MaxBytes: 32 << 20, Streams: 1000, SiteStreams: 1, Waiting: 1000})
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
	answer := func(stream *Stream, taken Place) {
		m.answer(stream, taken)
		mu.Lock()
		defer mu.Unlock()
		if at := time.Since(began); at > length/2 && at <= length {
			o.bytesPerS += uploadBytes / (length / 2).Seconds()
			o.longestHeld = max(o.longestHeld, time.Since(taken.At))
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
			if o.bytesPerS < 0.95*bytesPerS || o.longestHeld > longestPrompt {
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
			m.answer(stream, stream.Take(uploadBytes))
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
		m := &model{bytesPerS: 40e6, latency: 4*roundTrip + 120*time.Millisecond, roundTrip: roundTrip}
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

func TestANarrowLinkGetsAShortQueueAndSlowSyncsGetLargeBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		narrow := &model{bytesPerS: 2e6, latency: 50 * time.Millisecond}
		if o := narrow.flood(g, 10, 20*time.Second); o.bytesPerS < 0.95*narrow.bytesPerS || o.longestHeld > longestPrompt {
			t.Errorf("on a narrow link, %.0f bytes a second were answered, and an upload took %v", o.bytesPerS, o.longestHeld)
		}
		slowSyncs := &model{bytesPerS: 100e6, latency: time.Second}
		if o := slowSyncs.flood(g, 10, 40*time.Second); o.bytesPerS < 4e6 {
			t.Errorf("with slow syncs, only %.0f bytes a second were answered", o.bytesPerS)
		}
	})
}

func TestALedgerThatIsSlowByItselfStillGetsLargeBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{bytesPerS: 100e6, latency: 10 * time.Millisecond, ledgerDelay: 900 * time.Millisecond}
		if o := m.flood(newNodeGate(), 10, 20*time.Second); o.bytesPerS < 4e6 {
			t.Errorf("only %.0f bytes a second were answered", o.bytesPerS)
		}
	})
}

func TestAQueueIsNotTakenForDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{bytesPerS: 100e6, latency: 100 * time.Millisecond}
		g := New(Limits{MinBytes: 128 << 10, MaxBytes: 64 << 20, Streams: 1000, SiteStreams: 1, Waiting: 1000})
		if o := m.flood(g, 20, 10*time.Second); o.bytesPerS < 0.95*m.bytesPerS || o.longestHeld > 300*time.Millisecond {
			t.Errorf("%.0f bytes a second were answered, and an upload took %v", o.bytesPerS, o.longestHeld)
		}
	})
}

func TestAStormIsAtFullSpeedWithinHalfASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{bytesPerS: 50e6, latency: 200 * time.Millisecond, roundTrip: 40 * time.Millisecond}
		if o := m.flood(newNodeGate(), 100, time.Second); o.bytesPerS < 0.95*m.bytesPerS {
			t.Errorf("%.0f bytes a second of %.0f", o.bytesPerS, m.bytesPerS)
		}
	})
}

func TestAQueueThatIsOnlyReportedSlowsUploadsAndDelaysNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{bytesPerS: 50e6, latency: 10 * time.Millisecond, holdBack: 800 * time.Millisecond}
		if o := m.flood(newNodeGate(), 20, 20*time.Second); o.bytesPerS == 0 || o.bytesPerS > 2e6 || o.longestHeld > 100*time.Millisecond {
			t.Errorf("%.0f bytes a second were answered, and an upload took %v", o.bytesPerS, o.longestHeld)
		}
		time.Sleep(2 * m.holdBack)
	})
}

func TestAWindowFollowsTheSitesShare(t *testing.T) {
	for name, c := range map[string]struct {
		sites       int
		bytesPerS   float64
		least, most int
	}{
		"alone":                      {1, 20e6, mostQuietWindow, wire.MaxWindow},
		"a share of eight uploads":   {30, 60e6, 8, 25},
		"a share of under an upload": {300, 20e6, 1, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, m := newNodeGate(), &model{bytesPerS: c.bytesPerS, latency: 10 * time.Millisecond}
			var flooding sync.WaitGroup
			defer flooding.Wait()
			flooding.Go(func() { m.flood(g, c.sites, 6*time.Second) })
			time.Sleep(5 * time.Second)
			g.mu.Lock()
			window := (&Stream{gate: g, shared: g.sites[Holder{}]}).Window()
			g.mu.Unlock()
			if window < c.least || window > c.most {
				t.Errorf("%s: the window is %d, want %d to %d", name, window, c.least, c.most)
			}
		})
	}
}

func TestAQuietClusterGivesASiteAWindowOfHalfASecond(t *testing.T) {
	for _, c := range []struct{ perS, least, most int }{{1, 4, 4}, {20, 8, 12}, {100, 32, 32}} {
		synctest.Test(t, func(t *testing.T) {
			m := &model{bytesPerS: 100e6, latency: 5 * time.Millisecond}
			stream, _ := newNodeGate().Open(Holder{})
			var answering sync.WaitGroup
			for range 3 * c.perS {
				place := stream.Take(uploadBytes)
				answering.Go(func() { m.answer(stream, place) })
				time.Sleep(time.Second / time.Duration(c.perS))
			}
			answering.Wait()
			if window := stream.Window(); window < c.least || window > c.most {
				t.Errorf("at %d uploads a second the window is %d, want %d to %d", c.perS, window, c.least, c.most)
			}
		})
	}
}

func TestAWindowFallsWithTheLimitBeforeTheSitesNextTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, m := newNodeGate(), &model{bytesPerS: 100e6, latency: 50 * time.Millisecond}
		m.flood(g, 10, time.Second)
		stream, _ := g.Open(Holder{ID: 1000})
		places := make([]Place, 20)
		for i := range places {
			places[i] = stream.Take(uploadBytes)
		}
		before := stream.Window()
		time.Sleep(2 * time.Second)
		g.Saved(Save{Congested: true, Crowding: 1})
		stream.Free(places[0], 0)
		if after := stream.Window(); before < len(places) || after > before/4 {
			t.Errorf("the window went from %d to %d", before, after)
		}
	})
}

func TestANodeIsWorthStayingAtOnlyWhileTheOthersAreCrowdedAndItAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		own, clusterCrowding float64
		meanAge              time.Duration
		want                 bool
	}{
		"a quiet cluster":              {0, 0, time.Millisecond, false},
		"a crowded cluster":            {2, 1.5, 200 * time.Millisecond, true},
		"a node that alone is crowded": {3, 1, 200 * time.Millisecond, false},
		"a stalled node":               {1, 1.5, time.Second, false},
	} {
		if got := (&controller{crowding: c.own, clusterCrowding: c.clusterCrowding}).isWorthStayingAt(c.meanAge); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

package uploader

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func always(window, gatherMs int) func(int, int) (int, int) {
	return func(int, int) (int, int) { return window, gatherMs }
}

// mostInFlight is the most of these uploads that were unanswered together.
func mostInFlight(ends []Attempt) (most int) {
	for _, a := range ends {
		flying := 0
		for _, b := range ends {
			if !b.Sent.After(a.Sent) && b.Done.After(a.Sent) {
				flying++
			}
		}
		most = max(most, flying)
	}
	return most
}

func TestASiteKeepsToTheNodesWindowHoweverLateTheAnswers(t *testing.T) {
	for _, backlog := range loadBothClients(t).Backlogs {
		told, want := backlog.Told, backlog.MostInFlight
		for _, takes := range []time.Duration{time.Millisecond, 900 * time.Millisecond} {
			t.Run(fmt.Sprint(told, " in ", takes), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					r := new(router)
					r.cluster.tells = always(told, 0)
					r.cluster.afterFrame = func(int, wire.Frame, *http.Request) { time.Sleep(takes) }
					s := r.startSite(t, Path{})
					s.upload(1)
					if most := mostInFlight(s.upload(100)); most != want {
						t.Errorf("%d uploads were in flight, and not %d", most, want)
					}
				})
			})
		}
	}
}

func TestASlowLinkRidesOutLostPacketsAndHasNoMoreInFlightThanThatTakes(t *testing.T) {
	crowded := window{path: Path{BytesPerS: 1e6, RTT: 50 * time.Millisecond}, frameBytes: 7000, told: 1}
	if crowded.limit()*7000 < 128<<10 {
		t.Errorf("at a crowded node the limit is only %d", crowded.limit())
	}
	quiet := window{path: Path{BytesPerS: 32_000, RTT: 650 * time.Millisecond}, frameBytes: 7000, told: wire.MaxWindow}
	if quiet.limit() != quiet.path.Window(7000) {
		t.Errorf("at a quiet node the limit is %d", quiet.limit())
	}
}

func TestUploadsGatherForAsLongAsTheNodeSays(t *testing.T) {
	for name, c := range map[string]struct {
		window, gatherMs int
		path             Path
		writes           int
	}{
		"at a quiet node":         {window: 64, writes: 40},
		"at a busy one":           {window: 64, gatherMs: 95, writes: 6},
		"no longer than allowed":  {window: 64, gatherMs: 1e9, writes: 3},
		"until the window's full": {window: 3, gatherMs: 95, writes: 14},
		"not on a slow link":      {window: 64, gatherMs: 95, path: Path{BytesPerS: 1e6}, writes: 40},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := new(router)
				r.cluster.tells = always(c.window, c.gatherMs)
				s := r.startSite(t, c.path)
				s.upload(1)
				time.Sleep(time.Second)
				for revision := uint64(2); revision <= 41; revision++ {
					s.Submit(&Upload{Revision: revision, Generation: 1, Body: &testBody{revision, s.last}})
					time.Sleep(10*time.Millisecond + time.Microsecond)
					if (Stripes{uploaders: []*Uploader{s.Uploader}}).backlogged() {
						t.Fatal("a score would wait for uploads that are only gathering")
					}
				}
				writes := map[time.Time]bool{}
				for range 40 {
					writes[(<-s.last).Sent] = true
				}
				if len(writes) != c.writes {
					t.Errorf("there were %d writes, and not %d", len(writes), c.writes)
				}
			})
		})
	}
}

func TestADeadNodesUploadsCarryOnAtOnceWithTheirWindow(t *testing.T) {
	for name, c := range map[string]struct {
		told, carried int
		standby       bool
		path          Path
	}{
		"on a new connection":        {told: 40, carried: 40},
		"on the standby":             {told: 40, carried: 40, standby: true},
		"with part of a wide window": {told: 200, carried: mostCarried},
		"but a slow link asks first": {told: 40, path: Path{BytesPerS: 32_000}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const election = 250 * time.Millisecond
				var diedAt atomic.Pointer[time.Time]
				awaitLeader := func() {
					if at := diedAt.Load(); at != nil {
						time.Sleep(time.Until(at.Add(election)))
					}
				}
				var asked atomic.Bool
				r := new(router)
				r.cluster.tells = always(c.told, 0)
				r.cluster.hangsUp = func(f wire.Frame) bool { return f.Revision == 2 && diedAt.CompareAndSwap(nil, new(time.Now())) }
				r.cluster.afterFrame = func(int, wire.Frame, *http.Request) { awaitLeader() }
				r.cluster.onRequest = func(_ int, r *http.Request) *wire.Refusal {
					if !strings.HasSuffix(r.URL.Path, "/uploads") && diedAt.Load() != nil {
						asked.Store(true)
						awaitLeader()
					}
					return nil
				}
				s := r.startSite(t, c.path)
				s.upload(1)
				if c.standby {
					s.refresh(s.idle.place(2), 2)
				}
				ends := s.upload(300)
				early := slices.DeleteFunc(ends, func(a Attempt) bool { return a.Lookup || a.Sent.After(*diedAt.Load()) })
				if len(early) != c.carried || asked.Load() != (c.carried == 0) {
					t.Errorf("%d uploads went during the election, and not %d; the site asked first: %t", len(early), c.carried, asked.Load())
				}
				if dials := r.dials[1].Load() + r.dials[2].Load(); dials != 1 {
					t.Errorf("%d connections were opened to other nodes", dials)
				}
			})
		})
	}
}

func TestUploadsThatGoAgainAreNotHeldToAWindowThatHasShrunk(t *testing.T) {
	s := &stream{Uploader: &Uploader{window: window{told: 2, frameBytes: 1000}}, look: time.NewTimer(time.Hour), flight: make([]flying, 1)}
	s.FrameBytes = 1000
	for range 10 {
		s.again = append(s.again, new(Upload))
		s.queue = append(s.queue, new(Upload))
	}
	if ups, _ := s.board(nil, 100); len(ups) != 10 || len(s.again) != 0 {
		t.Errorf("%d uploads were sent, and %d have yet to go again", len(ups), len(s.again))
	}
}

func TestASiteSaysHowManyUploadsGoAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(router)
		var said []string
		var mu sync.Mutex
		r.cluster.onRequest = func(_ int, request *http.Request) *wire.Refusal {
			mu.Lock()
			defer mu.Unlock()
			if again := request.Header.Get(wire.AgainHeader); again != "" {
				said = append(said, again)
			}
			return nil
		}
		var refused atomic.Bool
		r.cluster.onFrame = func(int, wire.Frame) *wire.Refusal {
			if refused.Swap(true) {
				return nil
			}
			return wire.Refuse(wire.NoQuorum, "cut off")
		}
		r.startSite(t, Path{}).upload(1)
		if !slices.Equal(said, []string{"0", "1"}) {
			t.Errorf("its requests said %q", said)
		}
	})
}

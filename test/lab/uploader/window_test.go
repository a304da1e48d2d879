package uploader

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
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
	for told, want := range map[int]int{0: defaultWindow, 1: 1, 6: 6, 40: 40} {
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

func TestAWindowHasWhatThePathHoldsAndLastsUntilTheNextWord(t *testing.T) {
	limitAfter := func(path Path, answers ...wire.Answer) int {
		w := window{path: path, frameBytes: 7000}
		for i, a := range answers {
			w.hear(&a, time.Unix(0, 0).Add(time.Duration(i)*time.Millisecond))
		}
		return w.limit()
	}
	satellite := Path{BytesPerS: 32_000, RTT: 650 * time.Millisecond}
	flowing := slices.Repeat([]wire.Answer{{Window: 1}}, 1000)
	for what, limit := range map[string][2]int{
		"a later answer with no word":  {limitAfter(Path{}, wire.Answer{Window: 3}, wire.Answer{Index: 1}), 3},
		"a node of release 0.3":        {limitAfter(Path{}, wire.Answer{Window: 3}, wire.Answer{}), defaultWindow},
		"a window beyond the range":    {limitAfter(Path{}, wire.Answer{Window: 1e6}), wire.MaxWindow},
		"a slow link that loses":       {limitAfter(Path{BytesPerS: 1e6, RTT: 50 * time.Millisecond}, wire.Answer{Window: 1}), 20},
		"a satellite, at a quiet node": {limitAfter(satellite, wire.Answer{Window: 512}), satellite.Window(7000)},
		"a fast and long path":         {limitAfter(Path{RTT: 100 * time.Millisecond}, flowing...), 101},
	} {
		if limit[0] != limit[1] {
			t.Errorf("%s: the limit is %d, and not %d", what, limit[0], limit[1])
		}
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

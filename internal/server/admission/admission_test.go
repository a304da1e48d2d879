package admission

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGreedySiteGetsOneTurnLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Limits{MinBytes: 1, MaxBytes: 1, Streams: 100, SiteStreams: 10, Waiting: 2})
		var streams []*Stream
		for _, site := range []uint32{1, 1, 1, 1, 2} {
			s, _ := g.Open(Holder{ID: site})
			streams = append(streams, s)
		}
		type admitted struct {
			*Stream
			place Place
		}
		served := make(chan admitted, len(streams))
		for i, s := range streams {
			go func() { served <- admitted{s, s.Take(1)} }()
			synctest.Wait()
			if _, refusal := g.Open(Holder{ID: 1}); i > 0 && (refusal == nil || refusal.Final) {
				t.Fatalf("a site that is waiting for room opened another request: %v", refusal)
			}
		}
		if _, refusal := g.Open(Holder{ID: 3}); refusal == nil {
			t.Error("a request was admitted behind a full queue")
		}
		var order []uint32
		for range streams {
			s := <-served
			order = append(order, s.site.ID)
			s.Free(s.place, 0)
		}
		if want := []uint32{1, 1, 2, 1, 1}; !slices.Equal(order, want) {
			t.Errorf("served %v, want %v", order, want)
		}
	})
}

func TestRequestsAreBounded(t *testing.T) {
	g := New(Limits{MinBytes: 1, MaxBytes: 1, Streams: 3, SiteStreams: 2, Waiting: 1})
	opens := func(site uint32) bool { _, refusal := g.Open(Holder{ID: site}); return refusal == nil }
	first, _ := g.Open(Holder{ID: 1})
	if got := []bool{opens(1), opens(1), opens(2), opens(3)}; !slices.Equal(got, []bool{true, false, true, false}) {
		t.Errorf("got %v", got)
	}
	if first.Close(); !opens(3) {
		t.Error("a closed request still counts")
	}
}

func TestASiteThatWaitsForRoomCanStillMoveItsBacklogHere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Limits{MinBytes: 1, MaxBytes: 1, Streams: 100, SiteStreams: 10, Waiting: 10})
		retries, _ := g.Open(Holder{ID: 1})
		place := retries.Take(1)
		go retries.Take(1)
		synctest.Wait()
		if _, refusal := g.Open(Holder{ID: 1}); refusal != nil {
			t.Error(refusal)
		}
		retries.Free(place, 0)
	})
}

// A hundred sites keep a narrow link full. Another sends a dozen uploads of a few bytes.
func TestASitesSmallUploadsDoNotEachWaitForEveryOtherSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		var flooding sync.WaitGroup
		defer flooding.Wait()
		flooding.Go(func() { (&model{bytesPerS: 20e6, latency: 10 * time.Millisecond}).flood(g, 100, 20*time.Second) })
		time.Sleep(5 * time.Second)
		stream, _ := g.Open(Holder{ID: 1000})
		defer stream.Close()
		const uploads, bytes = 12, 22
		began := time.Now()
		for range uploads {
			defer stream.Free(stream.Take(bytes), 0)
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("%d bytes waited %v for room", uploads*bytes, took)
		}
	})
}

func TestOneSiteKeepsItsRateBesideAFloodInAnotherExchange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		m := &model{bytesPerS: 20e6, latency: 10 * time.Millisecond}
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { m.flood(g, 300, 10*time.Second) })
		time.Sleep(3 * time.Second)
		stream, _ := g.Open(Holder{Exchange: 1})
		defer stream.Close()
		const uploads = 100 // a third of a second of the cluster's work
		began := time.Now()
		for range uploads {
			taken := stream.Take(uploadBytes)
			running.Go(func() { m.answer(stream, taken) })
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("%d uploads waited %v for room", uploads, took)
		}
	})
}

func TestASiteFarBelowItsShareNeverWaitsInAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		m := &model{bytesPerS: 40e6, latency: 100 * time.Millisecond}
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { m.flood(g, 20, 10*time.Second) })
		time.Sleep(3 * time.Second)
		stream, _ := g.Open(Holder{ID: 1000})
		defer stream.Close()
		for range 6 {
			began := time.Now()
			for range 4 {
				taken := stream.Take(uploadBytes)
				running.Go(func() { m.answer(stream, taken) })
			}
			if waited := time.Since(began); waited > 0 {
				t.Errorf("four uploads waited %v for room", waited)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestManyLightSitesCannotOverfillTheRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes, bytes = 32 << 20, 8 << 10
		g := New(Limits{MinBytes: sizeBytes, MaxBytes: sizeBytes, Streams: 1000, SiteStreams: 1, Waiting: 1000})
		release := make(chan struct{})
		var held atomic.Int64
		for site := range uint32(200) {
			stream, _ := g.Open(Holder{ID: site})
			go reachLimit(stream, bytes, &held, release)
			synctest.Wait()
		}
		if held.Load() > 2*sizeBytes {
			t.Errorf("%d bytes were admitted", held.Load())
		}
		time.Sleep(time.Second)
		close(release)
	})
}

func TestSitesDivideTheRoomThatOneCommitFrees(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		const sites, each, bytes = 10, 20, 8 << 10
		const sizeBytes = sites * each * bytes
		g := New(Limits{MinBytes: sizeBytes, MaxBytes: sizeBytes, Streams: 1000, SiteStreams: 1, Waiting: 1000})
		first, _ := g.Open(Holder{ID: sites})
		filled := first.Take(2 * sizeBytes)
		release := make(chan struct{})
		var got [sites]atomic.Int64
		for site := range uint32(sites) {
			stream, _ := g.Open(Holder{ID: site})
			go reachLimit(stream, bytes, &got[site], release)
		}
		synctest.Wait()
		first.Free(filled, 0)
		synctest.Wait()
		for site := range got {
			if uploads := got[site].Load() / bytes; uploads > sites*each/2 {
				t.Errorf("site %d got room for %d uploads, and its share is %d", site, uploads, each)
			}
		}
		time.Sleep(time.Second)
		close(release)
	})
}

// reachLimit takes room until time has passed, and holds it until release.
func reachLimit(stream *Stream, bytes int, held *atomic.Int64, release <-chan struct{}) {
	for began := time.Now(); time.Since(began) == 0; {
		taken := stream.Take(bytes)
		held.Add(int64(bytes))
		go func() { <-release; stream.Free(taken, 0) }()
	}
}

func TestUploadsThatGoAgainOvertakeAFloodButDoNotStopIt(t *testing.T) {
	const uploads = 40
	admitAll := func(again int) (took time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			g := newNodeGate()
			m := &model{bytesPerS: 10e6, latency: 100 * time.Millisecond}
			var running sync.WaitGroup
			defer running.Wait()
			running.Go(func() { m.flood(g, 20, 15*time.Second) })
			time.Sleep(3 * time.Second)
			stream, _ := g.Open(Holder{ID: 1000})
			defer stream.Close()
			stream.BeginsAgain(again)
			began := time.Now()
			for range uploads {
				taken := stream.Take(uploadBytes)
				running.Go(func() { m.answer(stream, taken) })
			}
			took = time.Since(began)
		})
		return took
	}
	asNew, again := admitAll(0), admitAll(uploads)
	if again > asNew/2 || again < asNew/(2*againShares) {
		t.Errorf("uploads that go again were admitted in %v, and new ones in %v", again, asNew)
	}
}

func TestARepeatCostsItsSiteNoWholeTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		m := &model{bytesPerS: 10e6, latency: 20 * time.Millisecond}
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { m.flood(g, 300, 20*time.Second) })
		time.Sleep(5 * time.Second)
		stream, _ := g.Open(Holder{ID: 1000})
		defer stream.Close()
		stream.Free(stream.Take(uploadBytes/4), 0) // the flood's sites are in step, and this one would be the first of each round
		waitAfter := func(isRepeat bool) time.Duration {
			stream.Free(stream.Take(uploadBytes), 0)
			place := stream.Take(uploadBytes)
			if isRepeat {
				stream.WasRepeat(place)
			}
			stream.Free(place, 0)
			next := stream.Take(uploadBytes)
			stream.Free(next, 0)
			return next.At.Sub(place.At)
		}
		if turn, afterRepeat := waitAfter(false), waitAfter(true); afterRepeat > turn/2 {
			t.Errorf("a turn takes %v, and the wait after a repeat %v", turn, afterRepeat)
		}
	})
}

func TestWhatASiteTookOfAHighLimitDoesNotStarveItUnderALowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		(&model{bytesPerS: 200e6, latency: 50 * time.Millisecond}).flood(g, 1, 2*time.Second)

		// The site is called from the line alone, and so is charged for all that it then takes.
		_, _, limitBytes := g.Load()
		blocker, _ := g.Open(Holder{ID: 1001})
		blocking := blocker.Take(2 * int(limitBytes))
		time.AfterFunc(time.Millisecond, func() { blocker.Free(blocking, 0) })
		site, _ := g.Open(Holder{ID: 1000})
		places := make([]Place, limitBytes/uploadBytes/2)
		for i := range places {
			places[i] = site.Take(uploadBytes)
		}
		time.Sleep(5 * time.Second)
		g.Saved(Save{Congested: true})
		for _, place := range places {
			site.Free(place, 0)
		}

		slow := &model{bytesPerS: 2e6, latency: 50 * time.Millisecond}
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { slow.flood(g, 10, time.Minute) })
		time.Sleep(2 * time.Second)
		began := time.Now()
		for range 3 {
			slow.answer(site, site.Take(uploadBytes))
		}
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("three uploads took %v", took)
		}
	})
}

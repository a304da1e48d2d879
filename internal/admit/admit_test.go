package admit

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAGreedySiteGetsOneTurnLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Limits{MinBytes: 1, MaxBytes: 1, Streams: 100, SiteStreams: 10, Waiting: 2})
		var streams []*Stream
		for _, site := range []uint64{1, 1, 1, 1, 2} {
			s, _ := g.Open(site)
			streams = append(streams, s)
		}
		served := make(chan uint64, len(streams))
		for i, s := range streams {
			go func() { s.Take(1); served <- s.key }()
			synctest.Wait()
			if _, refusal := g.Open(1); i > 0 && (refusal == nil || refusal.Final) {
				t.Fatalf("a site that is waiting for room opened another request: %v", refusal)
			}
		}
		if _, refusal := g.Open(3); refusal == nil {
			t.Error("a request was admitted behind a full queue")
		}
		var order []uint64
		for range streams {
			order = append(order, <-served)
			g.Free(1, time.Now())
		}
		if want := []uint64{1, 1, 2, 1, 1}; !slices.Equal(order, want) {
			t.Errorf("served %v, want %v", order, want)
		}
	})
}

func TestSmallUploadsShareATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const largeBytes, smallBytes, largeSites = 7000, 30, 100
		g := New(Limits{MinBytes: 1, MaxBytes: 1, Streams: 1000, SiteStreams: 1, Waiting: 1000})
		// Each upload is answered after a millisecond, so a round of the large sites takes a tenth of a second.
		send := func(site uint64, bytes, count int) {
			s, _ := g.Open(site)
			for range count {
				taken := s.Take(bytes)
				time.AfterFunc(time.Millisecond, func() { g.Free(bytes, taken) })
			}
		}
		var large sync.WaitGroup
		defer large.Wait()
		for site := range uint64(largeSites) {
			large.Go(func() { send(site, largeBytes, 100) })
		}
		synctest.Wait()
		rounds := func(site uint64, count int) float64 {
			began := time.Now()
			send(site, smallBytes, count)
			return float64(time.Since(began)) / float64(largeSites*time.Millisecond)
		}
		if took := rounds(largeSites, 12); took > 1.5 {
			t.Errorf("a dozen small uploads took %.1f rounds", took)
		}
		if took := rounds(largeSites+1, 140); took < 9 {
			t.Errorf("ten turns' worth of small uploads took only %.1f rounds", took)
		}
	})
}

func TestRequestsAreBounded(t *testing.T) {
	g := New(Limits{MinBytes: 1, MaxBytes: 1, Streams: 3, SiteStreams: 2, Waiting: 1})
	opens := func(site uint64) bool { _, refusal := g.Open(site); return refusal == nil }
	first, _ := g.Open(1)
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
		retries, _ := g.Open(1)
		retries.Take(1)
		go retries.Take(1)
		synctest.Wait()
		if _, refusal := g.Open(1); refusal != nil {
			t.Error(refusal)
		}
		g.Free(1, time.Now())
	})
}

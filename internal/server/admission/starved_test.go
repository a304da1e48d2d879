package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The model answers as a node does that runs once in 100 ms.
func TestAStarvedNodeTakesOnAboutASecondOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starved atomic.Bool
		g := newNodeGate()
		g.WatchStarvation(starved.Load)
		(&model{bytesPerS: 100e6, latency: 50 * time.Millisecond}).flood(g, 20, 2*time.Second)
		starved.Store(true)
		m := &model{bytesPerS: 1e6, latency: 600 * time.Millisecond}
		if o := m.flood(g, 20, 20*time.Second); o.longestHeld > 1500*time.Millisecond || o.bytesPerS < 0.8*m.bytesPerS {
			t.Errorf("got %+v", o)
		}
	})
}

func TestUploadsThatGoAgainWaitForNoTurnAtAStarvedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newNodeGate()
		g.WatchStarvation(func() bool { return true })
		m := &model{bytesPerS: 100e6, latency: time.Second}
		var running sync.WaitGroup
		defer running.Wait()
		running.Go(func() { m.flood(g, 10, 6*time.Second) })
		time.Sleep(2500 * time.Millisecond)
		began := time.Now()
		const sites, uploads = 5, 10
		for site := range uint32(sites) {
			stream, _ := g.Open(Holder{ID: 1000 + site})
			defer stream.Close()
			stream.BeginsAgain(uploads)
			for range uploads {
				place := stream.Take(uploadBytes)
				running.Go(func() { m.answer(stream, place) })
			}
		}
		if took := time.Since(began); took > 0 {
			t.Errorf("they were admitted in %v", took)
		}
	})
}

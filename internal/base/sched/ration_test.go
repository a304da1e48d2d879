package sched

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARationSpacesOutWorkOnlyWhileTheNodeIsStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var starved atomic.Bool
		starved.Store(true)
		r := NewRation(5*tick, starved.Load)
		var begun atomic.Int64
		var waiting sync.WaitGroup
		for range 100 {
			waiting.Go(func() {
				if r.Wait(t.Context(), Caller{}, 0) == nil {
					begun.Add(1)
				}
			})
		}
		time.Sleep(50*tick - 1)
		if got := begun.Load(); got != 10 {
			t.Errorf("%d began within ten rests", got)
		}
		starved.Store(false)
		relievedAt := time.Now()
		waiting.Wait()
		if took := time.Since(relievedAt); took > tick || begun.Load() != 100 {
			t.Errorf("after the starvation, %d had begun within %v", begun.Load(), took)
		}
	})
}

func TestAFloodIsRefusedItsRationLateAndKeepsNobodyElseWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := NewRation(tick, func() bool { return true })
		began := time.Now()
		var refused atomic.Int64
		var waiting sync.WaitGroup
		for range 300 {
			waiting.Go(func() {
				if errors.Is(r.Wait(t.Context(), Caller{ID: 1}, time.Second), ErrOverloaded) && time.Since(began) == time.Second {
					refused.Add(1)
				}
			})
		}
		time.Sleep(10 * tick)
		asked := time.Now()
		if err := r.Wait(t.Context(), Caller{ID: 2}, time.Second); err != nil || time.Since(asked) > 2*tick {
			t.Errorf("another caller got %v after %v", err, time.Since(asked))
		}
		waiting.Wait()
		if got := refused.Load(); got < 199 || got > 201 {
			t.Errorf("%d of the flood were refused after their wait", got)
		}
		time.Sleep(2 * tick)
	})
}

func TestAStarvedNodeDoesItsChoresSeldomButStillDoesThem(t *testing.T) {
	s, _ := simulate(false, false)
	justNow, longAgo := time.Now().Add(-time.Second), time.Now().Add(-choreEvery)
	if s.Postpones(justNow) {
		t.Error("a node that is well postpones a chore")
	}
	s.Starved = func() bool { return true }
	if !s.Postpones(justNow) || s.Postpones(longAgo) {
		t.Errorf("a starved node postpones a recent chore: %v; an overdue one: %v", s.Postpones(justNow), s.Postpones(longAgo))
	}
}

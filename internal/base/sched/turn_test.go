package sched

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func spin(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
	}
}

func TestATurnDoesNotSleepOnASimulatedClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
		for range 1000 {
			go runtime.Gosched()
		}
		began, turn := time.Now(), BeginTurn()
		turn.Keep()
		if slept := time.Since(began); slept != 0 {
			t.Errorf("it slept for %v", slept)
		}
	})
}

// BenchmarkLongWorkOnABusyNode times 100 ms of work, in steps, beside a thousand requests that are always ready.
func BenchmarkLongWorkOnABusyNode(b *testing.B) {
	for name, keep := range map[string]func(){"queueing": func() {}, "keeping its turn": new(BeginTurn()).Keep} {
		b.Run(name, func(b *testing.B) {
			var ended atomic.Bool
			var requests sync.WaitGroup
			defer requests.Wait()
			defer ended.Store(true)
			for range 1000 {
				requests.Go(func() {
					for !ended.Load() {
						spin(100 * time.Microsecond)
						runtime.Gosched()
					}
				})
			}
			for b.Loop() {
				for range 500 {
					keep()
					spin(200 * time.Microsecond)
				}
			}
		})
	}
}

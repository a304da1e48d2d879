package sched

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The uploads leave the core idle for most of the time, as they do under a quota.
func TestReadsKeepToTheirShareOfAStarvedNode(t *testing.T) {
	const ms, reads = time.Millisecond, 300
	synctest.Test(t, func(t *testing.T) {
		s, c := simulate(false, true)
		s.Starved = func() bool { return true }
		upload := func(periods int) {
			for range periods {
				c.run(10 * ms)
				time.Sleep(90 * ms)
			}
		}
		upload(50)
		var done atomic.Int64
		var readers sync.WaitGroup
		for range reads {
			readers.Go(func() {
				c.finish(take(s, Reads, Caller{}), ms)
				done.Add(1)
			})
		}
		upload(10)
		if got := done.Load(); got < 30 || got > 80 {
			t.Errorf("beside 100 ms of uploads, reads that had piled up took %d ms", got)
		}
		for done.Load() < reads {
			upload(1)
		}
		readers.Wait()
		time.Sleep(2 * tick)
	})
}

func TestRepairsMayHaveTheIdleCoreOfAStarvedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, c := simulate(false, true)
		s.Starved = func() bool { return true }
		began := time.Now()
		for range 300 {
			c.finish(take(s, Repair, Caller{}), time.Millisecond)
		}
		if took := time.Since(began); took > time.Second {
			t.Errorf("300 ms of repairs took %v", took)
		}
		time.Sleep(2 * tick)
	})
}

package payload

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFewReadsOfASlowSegmentWaitAtTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{coldReads: make(chan struct{}, maxColdReads)}
		var cold, cached segment
		s.inTurn(&cold, func() { time.Sleep(slowRead) })

		var atTheDisk atomic.Int32
		var readers sync.WaitGroup
		answer := make(chan struct{})
		for range 2 * quickReadsToWarm {
			readers.Go(func() {
				s.inTurn(&cold, func() {
					atTheDisk.Add(1)
					<-answer
				})
			})
		}
		synctest.Wait()
		if got := atTheDisk.Load(); got != maxColdReads {
			t.Errorf("%d reads wait at the disk", got)
		}
		s.inTurn(&cached, func() {}) // it would never return if it queued behind them

		close(answer)
		readers.Wait()
		if cold.coldness.Load() > 0 {
			t.Error("the segment is still cold after many quick reads")
		}
	})
}

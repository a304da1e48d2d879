package payload

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFewReadsOfASlowSegmentWaitAtTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Store{ctx: t.Context(), coldReads: make(chan struct{}, maxColdReads)}
		var cached segment
		cold := coldSegment(s)

		var atTheDisk atomic.Int32
		var readers sync.WaitGroup
		answer := make(chan struct{})
		for range 2 * quickReadsToWarm {
			readers.Go(func() {
				s.inTurn(cold, func() {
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

func coldSegment(s *Store) *segment {
	g := &segment{coldReads: make(chan struct{}, maxColdReads)}
	s.inTurn(g, func() { time.Sleep(slowRead) })
	return g
}

func TestAHungFileHoldsUpOtherReadsOnlyOnceAndItsQueueEndsWithTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		s := &Store{ctx: ctx, coldReads: make(chan struct{}, maxColdReads)}
		healthy, hung := coldSegment(s), []*segment{coldSegment(s), coldSegment(s), coldSegment(s)}
		var unfinished atomic.Int32
		for _, g := range hung {
			for range 10 * maxColdReads {
				unfinished.Add(1)
				go func() {
					s.inTurn(g, func() { <-t.Context().Done() })
					unfinished.Add(-1)
				}()
			}
		}
		synctest.Wait()
		began, reads := time.Now(), 0
		for range quickReadsToWarm {
			s.inTurn(healthy, func() { reads++ })
		}
		if took := time.Since(began); reads != quickReadsToWarm || took > time.Duration(len(hung))*hungRead {
			t.Errorf("%d reads of a healthy file took %v", reads, took)
		}
		stop()
		synctest.Wait()
		if got := int(unfinished.Load()); got != len(hung)*maxColdReads {
			t.Errorf("%d reads outlast the store, want only those at the disk", got)
		}
	})
}

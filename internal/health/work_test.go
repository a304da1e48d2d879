package health

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheWaitOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Work
		expect := func(when string, want time.Duration) {
			if got := w.Wait(); got != want {
				t.Errorf("%s: got %v, want %v", when, got, want)
			}
		}
		piece := w.Begin()
		time.Sleep(100 * ms)
		expect("while a piece is open", 100*ms)
		piece.Done()
		time.Sleep(900 * ms)
		piece = w.Begin()
		expect("after a pause in the work", 100*ms)
		for range 20 {
			time.Sleep(100 * ms)
			piece.Lost()
			piece = w.Begin()
		}
		expect("while every piece is lost", 2*time.Second)
		piece.Lost()
		time.Sleep(2 * idleAfter)
		expect("once idle", 0)
	})
}

func TestReadsGiveWayOnlyWhileTheLinkIsCongested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const payloadBytesPerS, readBytes = 4 << 20, 16 << 10
		table := new(Table)
		table.budget.line = make(chan struct{}, 1)
		// readFor is the bytes a second that a reader gets who asks for a hundred times as many as the payloads have.
		readFor := func(length time.Duration, congested bool) (bytesPerS float64) {
			ctx, cancel := context.WithTimeout(t.Context(), length)
			defer cancel()
			var rounds sync.WaitGroup
			defer rounds.Wait()
			rounds.Go(func() {
				for ctx.Err() == nil {
					table.Carried(payloadBytesPerS / int(time.Second/RoundEvery))
					table.budget.adjust(congested, RoundEvery)
					time.Sleep(RoundEvery)
				}
			})
			for ctx.Err() == nil && table.GiveWay(ctx, readBytes) == nil {
				bytesPerS += readBytes / length.Seconds()
				time.Sleep(time.Second * readBytes / (100 * payloadBytesPerS))
			}
			return bytesPerS
		}
		readFor(2*time.Second, false)
		if got := readFor(10*time.Second, true); got < payloadBytesPerS/8 || got > payloadBytesPerS/2 {
			t.Errorf("on a congested link, reads got %.0f bytes a second", got)
		}
		readFor(3*time.Second, false)
		if table.Limited() {
			t.Error("reads are still limited")
		}
	})
}

package health

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger/roster"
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
			for ctx.Err() == nil && table.GiveWay(ctx, "student", readBytes) == nil {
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

func TestAReadThatGivesWayIsLetGoOnceTheNodeIsCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &Table{peers: map[string]*Peer{}, cfg: Config{
			InSync: func() bool { return true }, DiskWait: func() time.Duration { return 0 },
			Members: func() *roster.Membership { return nil }, Advise: func(bool) {}, Log: slog.New(slog.DiscardHandler),
		}}
		table.budget.line = make(chan struct{}, 1)
		table.verdict.Store(new(verdict))
		others := []roster.Address{{Name: "b"}, {Name: "c"}}
		for _, to := range others {
			probes := &table.Peer(to.Name).small
			probes.answered(time.Now(), time.Millisecond)
			probes.openSince = time.Now()
		}
		table.Receipts.Begin()
		table.budget.adjust(true, RoundEvery)
		table.budget.debt.Store(100 << 20)
		go func() {
			var judge Judge
			for pace.Sleep(t.Context(), RoundEvery) {
				table.round(&judge, others, time.Now(), RoundEvery)
			}
		}()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if table.GiveWay(ctx, "student", 1) != nil {
			t.Error("the read still waits for receipts that cannot come")
		}
	})
}

package admit

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAFloodOfReadsKeepsToItsTurnsAndDelaysOtherTokensLittle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turns, flood = 2, 1000
		reads := NewReads(ReadLimits{Turns: turns, TurnLength: time.Second, Wait: 100 * time.Millisecond})
		working := make(chan struct{}, turns)
		read := func(*Turn) error {
			select {
			case working <- struct{}{}:
				time.Sleep(time.Millisecond)
				<-working
			default:
				t.Error("more reads are working than there are turns")
			}
			return nil
		}
		outcomes := make(chan error, flood)
		for range flood {
			go func() { outcomes <- reads.Do(t.Context(), Holder{ID: 1}, read) }()
		}
		synctest.Wait()
		began := time.Now()
		if err := reads.Do(t.Context(), Holder{ID: 2}, read); err != nil || time.Since(began) > 3*time.Millisecond {
			t.Errorf("another token got %v after %v", err, time.Since(began))
		}
		var errs []error
		for range flood {
			errs = append(errs, <-outcomes)
		}
		refused := slices.DeleteFunc(errs, func(err error) bool { return !wire.IsRefusal(err, wire.Overloaded) })
		if len(refused) < flood/2 || len(refused) > flood-100 || len(reads.waiting) != 0 {
			t.Errorf("%d of %d were refused, and %d tokens are remembered", len(refused), flood, len(reads.waiting))
		}
	})
}

func TestAStuckReadLosesItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := NewReads(ReadLimits{Turns: 1, TurnLength: 25 * time.Millisecond, Wait: time.Second})
		stuck := make(chan error)
		go func() { _ = reads.Do(t.Context(), Holder{}, func(*Turn) error { return <-stuck }) }()
		synctest.Wait()
		if err := reads.Do(t.Context(), Holder{}, func(*Turn) error { return nil }); err != nil {
			t.Errorf("a read beside a stuck one got %v", err)
		}
		close(stuck)
		synctest.Wait()
		if !reads.turns.TryAcquire(1) || reads.turns.TryAcquire(1) {
			t.Error("there is no longer exactly one turn")
		}
	})
}

func TestAReadThatWaitsForAPeerLendsItsTurnAndTakesItBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := NewReads(ReadLimits{Turns: 1, TurnLength: time.Hour, Wait: time.Hour})
		peer, finish := make(chan struct{}), make(chan struct{})
		go func() {
			_ = reads.Do(t.Context(), Holder{}, func(turn *Turn) error {
				turn.Lend(func() { <-peer })
				<-finish
				return nil
			})
		}()
		synctest.Wait()
		began := time.Now()
		if err := reads.Do(t.Context(), Holder{}, func(*Turn) error { return nil }); err != nil || time.Since(began) > 0 {
			t.Errorf("a read beside a waiting one got %v after %v", err, time.Since(began))
		}
		close(peer)
		synctest.Wait()
		if reads.turns.TryAcquire(1) {
			t.Error("the read went on without a turn")
		}
		close(finish)
	})
}

func TestAReadThatYieldsLetsOthersInAndIsRefusedOnlyOnceItsRequestHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const wait = time.Second
		reads := NewReads(ReadLimits{Turns: 1, TurnLength: time.Hour, Wait: wait})
		ctx, cancel := context.WithTimeout(t.Context(), 15*wait)
		defer cancel()
		yields := 0
		err := reads.Do(ctx, Holder{ID: 1}, func(turn *Turn) error {
			for ; ; yields++ {
				go func() {
					_ = reads.Do(t.Context(), Holder{ID: 2}, func(*Turn) error {
						time.Sleep(10 * wait)
						return nil
					})
				}()
				time.Sleep(time.Millisecond)
				if err := turn.Yield(ctx); err != nil {
					return err
				}
			}
		})
		if yields != 1 || !wire.IsRefusal(err, wire.Unavailable) {
			t.Errorf("after %d turns of the other token, the read got %v", yields, err)
		}
		time.Sleep(10 * wait)
		if !reads.turns.TryAcquire(1) || reads.turns.TryAcquire(1) {
			t.Error("there is no longer exactly one turn")
		}
	})
}

package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/test/knownbug"
)

func TestMoreConnectionsGainATokenNoMoreOfALink(t *testing.T) { shareALink(t, false) }

func TestMoreConnectionsGainATokenNoMoreOfALinkForSmallAnswers(t *testing.T) {
	if knownbug.Expect(t, "L-27", "and 900 of another token got") {
		return
	}
	shareALink(t, true)
}

// An answer that fits in its socket's buffer has ended its turn before the link carries it.
func shareALink(t *testing.T, answersFitInBuffers bool) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		var pieces [2]atomic.Int64
		var calling sync.WaitGroup
		link := make(chan struct{}, 1) // which serves its connections in turn
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for token, connections := range []int{1, 900} {
			for range connections {
				calling.Go(func() {
					for ctx.Err() == nil {
						turn := turns.For(Holder{ID: uint32(token)})
						for i := 0; i < 40 && ctx.Err() == nil && turn.Hold(ctx, t.Context) == nil; i++ {
							if answersFitInBuffers {
								turn.End()
								turn = Turn{}
							}
							link <- struct{}{}
							time.Sleep(time.Millisecond)
							<-link
							pieces[token].Add(1)
						}
						turn.End()
					}
				})
			}
		}
		calling.Wait()
		if modest, greedy := pieces[0].Load(), pieces[1].Load(); greedy > (TokenTurns+1)*modest || modest+greedy < 20_000 {
			t.Errorf("one connection got %d pieces, and 900 of another token got %d", modest, greedy)
		}
	})
}

func TestDeadConnectionsDoNotKeepTheirTokenWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		wait := func(request, serving context.Context) time.Duration {
			turn, began := turns.For(Holder{}), time.Now()
			_ = turn.Hold(request, func() context.Context { return serving })
			return time.Since(began)
		}
		for range TokenTurns {
			wait(t.Context(), t.Context())
		}
		if waited := wait(ended, t.Context()) + wait(t.Context(), ended); waited != 0 {
			t.Errorf("a caller that had gone, or one at a cut-off node, waited %v", waited)
		}
		if waited := wait(t.Context(), t.Context()); waited != lapseAfter {
			t.Errorf("the next request waited %v", waited)
		}
	})
}

func TestARequestBehindItsTokensLongAnswersIsRefusedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		var answering sync.WaitGroup
		defer answering.Wait()
		for range TokenTurns {
			answering.Go(func() {
				turn := turns.For(Holder{})
				for range 100 {
					_ = turn.Hold(t.Context(), t.Context)
					time.Sleep(lapseAfter / 2)
				}
			})
		}
		synctest.Wait()
		next, began := turns.For(Holder{}), time.Now()
		if err := next.Hold(t.Context(), t.Context); err == nil || time.Since(began) != longestWait {
			t.Errorf("after %v, it got %v", time.Since(began), err)
		}
	})
}

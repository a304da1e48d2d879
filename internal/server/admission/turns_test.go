package admission

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestMoreConnectionsGainATokenNoMoreOfALink(t *testing.T) { shareALink(t, false) }

func TestMoreConnectionsGainATokenNoMoreOfALinkForSmallAnswers(t *testing.T) {
	shareALink(t, true)
}

type modelSocket struct{ unacknowledged atomic.Bool }

func (s *modelSocket) HasDelivered() bool { return !s.unacknowledged.Load() }

func TestATurnEndsWhenItsAnswerHasArrivedAndAConnectionHoldsOnlyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		serve := func(socket *modelSocket) time.Duration {
			turn, began := turns.For(Holder{}, socket), time.Now()
			_ = turn.Hold(t.Context(), t.Context)
			turn.End()
			return time.Since(began)
		}
		stalled := func() *modelSocket {
			socket := new(modelSocket)
			socket.unacknowledged.Store(true)
			return socket
		}
		one := stalled()
		for range 3 * TokenTurns {
			if waited := serve(one) + serve(new(modelSocket)); waited != 0 {
				t.Fatalf("a request waited %v", waited)
			}
		}
		for range TokenTurns - 1 {
			serve(stalled())
		}
		time.AfterFunc(lapseAfter/2, func() { one.unacknowledged.Store(false) })
		if first, second := serve(stalled()), serve(stalled()); first > lapseAfter/2+deliveryPoll || first+second != lapseAfter {
			t.Errorf("a request waited %v for an answer to arrive, and the next %v more for one to lapse", first, second)
		}
	})
}

func TestAConnectionThatAsksAgainBeforeItsAnswerHasArrivedFreesNoTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		var calling sync.WaitGroup
		var served atomic.Int64
		for range 10 * TokenTurns {
			calling.Go(func() {
				var socket modelSocket
				socket.unacknowledged.Store(true)
				for i := range 30 {
					turn := turns.For(Holder{}, &socket)
					if turn.Hold(t.Context(), t.Context) != nil {
						return
					}
					if i == 0 {
						served.Add(1)
					}
					time.Sleep(lapseAfter / 10)
					turn.End()
				}
			})
		}
		calling.Wait()
		if served.Load() != TokenTurns {
			t.Errorf("%d connections have had answers on the link at once", served.Load())
		}
	})
}

// The request of an answer that fits in its socket's buffer has ended before the link carries it.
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
					var socket modelSocket
					for ctx.Err() == nil {
						turn := turns.For(Holder{ID: uint32(token)}, &socket)
						for i := 0; i < 40 && ctx.Err() == nil && turn.Hold(ctx, t.Context) == nil; i++ {
							socket.unacknowledged.Store(true)
							if answersFitInBuffers {
								turn.End()
								turn = Turn{}
							}
							link <- struct{}{}
							time.Sleep(time.Millisecond)
							<-link
							socket.unacknowledged.Store(false)
							pieces[token].Add(1)
							if answersFitInBuffers {
								break // the next piece is another request's
							}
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
			turn, began := turns.For(Holder{}, nil), time.Now()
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
				turn := turns.For(Holder{}, nil)
				for range 100 {
					_ = turn.Hold(t.Context(), t.Context)
					time.Sleep(lapseAfter / 2)
				}
			})
		}
		synctest.Wait()
		next, began := turns.For(Holder{}, nil), time.Now()
		if err := next.Hold(t.Context(), t.Context); err == nil || time.Since(began) != longestWait {
			t.Errorf("after %v, it got %v", time.Since(began), err)
		}
	})
}

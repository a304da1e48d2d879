package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// proposeInTurn gives a function that says whether the place has proposed, once nothing else can happen.
func proposeInTurn(p *place, epoch uint64) (hasProposed func() bool) {
	var done atomic.Bool
	go func() {
		p.awaitTurn(epoch)
		p.noteProposed(epoch)
		done.Store(true)
	}()
	return func() bool {
		synctest.Wait()
		return done.Load()
	}
}

func TestBatchesOfOneEpochWaitForProposalsAndNotForOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l line
		first, second := l.join(), l.join()
		secondHasProposed := proposeInTurn(second, 1)
		if secondHasProposed() {
			t.Error("the second batch went first")
		}
		if !proposeInTurn(first, 1)() || !secondHasProposed() {
			t.Error("the second batch waits for the outcome of the first")
		}
	})
}

func TestABatchOfANewEpochWaitsForEveryRecordThatMayBeVoid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l line
		void, refused, alsoVoid, later := l.join(), l.join(), l.join(), l.join()
		proposeInTurn(void, 1)()
		refused.leave()
		proposeInTurn(alsoVoid, 1)()
		laterHasProposed, secondRetry := proposeInTurn(later, 2), proposeInTurn(alsoVoid, 2)
		if laterHasProposed() || secondRetry() {
			t.Error("a batch went before the next try of the first")
		}
		if !proposeInTurn(void, 2)() || !secondRetry() || !laterHasProposed() {
			t.Error("a batch still waits after the next try of the first")
		}
		for _, p := range []*place{later, void, alsoVoid, void} {
			p.leave()
		}
		if l.last != nil {
			t.Error("the line keeps a batch that has left")
		}
	})
}

package pace

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallersRequestsPassOneAtATimeAndHoldUpNoOtherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns[string]
		began := time.Now()
		var passedAt [4]time.Duration
		for i, caller := range []string{"busy", "busy", "busy", "quiet"} {
			go func() {
				pass, _ := turns.Take(t.Context(), caller)
				passedAt[i] = time.Since(began)
				time.Sleep(time.Second)
				pass()
			}()
			synctest.Wait()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		if _, err := turns.Take(ctx, "busy"); err == nil {
			t.Error("a request went past the three before it")
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if want := []time.Duration{0, time.Second, 2 * time.Second, 0}; !slices.Equal(passedAt[:], want) {
			t.Errorf("they passed at %v, want %v", passedAt, want)
		}
		if len(turns.lines) != 0 {
			t.Errorf("%d callers are remembered", len(turns.lines))
		}
	})
}

package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAQuickTimeIsBelievedAtOnceAndASlowOneOnceItLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Quickest
		q.Add(time.Second)
		q.Add(time.Millisecond)
		for began := time.Now(); time.Since(began) <= 3*quickestSpan; time.Sleep(quickestSpan / 10) {
			if q.Add(time.Second); time.Since(began) <= quickestSpan && q.Get() != time.Millisecond {
				t.Fatalf("after %v it gives %v", time.Since(began), q.Get())
			}
		}
		if q.Get() != time.Second {
			t.Errorf("in the end it gives %v", q.Get())
		}
	})
}

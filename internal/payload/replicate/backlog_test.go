package replicate

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeThatGivesWayStillCatchesUpUnderALoadThatNeverEnds(t *testing.T) {
	const missed, givingWay, fullSpeed = 300_000, 3000, 20_000 // the last two are a second
	for missedPerS, want := range map[int]struct{ least, most time.Duration }{0: {90 * time.Second, 110 * time.Second}, 5000: {30 * time.Second, time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			var b backlog
			began := time.Now()
			for missing := missed; missing > 0 && time.Since(began) < time.Hour; time.Sleep(time.Second) {
				repaired := fullSpeed
				if b.shrinks(func() int { return missing }) {
					repaired = givingWay
				}
				missing += missedPerS - repaired
			}
			if took := time.Since(began); took < want.least || took > want.most {
				t.Errorf("a node that goes on missing %d a second took %v", missedPerS, took)
			}
		})
	}
}

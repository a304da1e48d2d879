package payload

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestUploadsGiveWayToPreloadsButAreNotStopped(t *testing.T) {
	const payloadBytes, seeksPerS = 5000, 3000
	for name, c := range map[string]struct {
		waiting     int64
		wasForDisk  bool
		least, most int
	}{
		"no reader":                 {0, true, 100_000, 100_000},
		"readers that need no disk": {3000, false, 100_000, 100_000},
		"a tenth of a second":       {seeksPerS / 10, true, seeksPerS * 9 / 10, seeksPerS * 11 / 10},
		"a flood of readers":        {1_000_000, true, seeksPerS / mostYielded * 9 / 10, seeksPerS / mostYielded * 11 / 10},
	} {
		synctest.Test(t, func(t *testing.T) {
			q := newPreloadQueue()
			for range 100 {
				leave := q.join(payloadBytes)
				time.Sleep(time.Second / seeksPerS)
				leave(c.wasForDisk)
			}
			q.join(c.waiting * payloadBytes)
			if delay := q.pace(1000 * payloadBytes); delay != 0 {
				t.Errorf("%s: a lone preload delays uploads by %v", name, delay)
			}
			q.join(0)
			if delay := q.pace(payloadBytes); delay > time.Millisecond {
				t.Errorf("%s: a lone upload is delayed by %v", name, delay)
			}
			uploads := 0
			for began := time.Now(); time.Since(began) < time.Second && uploads < 100_000; uploads += 50 {
				time.Sleep(q.pace(50 * payloadBytes))
			}
			if uploads < c.least || uploads > c.most {
				t.Errorf("%s: %d uploads in a second, want %d to %d", name, uploads, c.least, c.most)
			}
		})
	}
}

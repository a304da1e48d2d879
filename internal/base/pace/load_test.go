package pace

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPausesFollowTheLoadWhateverTheSizeOfItsItems(t *testing.T) {
	const least = 8 * time.Millisecond
	for name, c := range map[string]struct {
		perSecond, bytes int
		usedShare        float64
		from, to         time.Duration
	}{
		"an ordinary day":    {200, 7000, 1, least, least},
		"a storm":            {25_000, 7000, 1, maxStretch * least, maxStretch * least},
		"many small uploads": {25_000, 70, 1, 2 * least, 4 * least},
		"a few large ones":   {1500, 70_000, 1, 2 * least, 4 * least},
		"cores to spare":     {25_000, 7000, 0.25, least, 2 * least},
	} {
		synctest.Test(t, func(t *testing.T) {
			var load Load
			pauseNow := func() time.Duration {
				return time.Duration(float64(least) * load.stretch(func() float64 { return c.usedShare }))
			}
			for range 300 {
				time.Sleep(10 * time.Millisecond)
				load.Add(c.perSecond/100, c.perSecond/100*c.bytes)
			}
			if pause := pauseNow(); pause < c.from || pause > c.to {
				t.Errorf("%s: the pause is %v", name, pause)
			}
			time.Sleep(3 * time.Second)
			if pause := pauseNow(); pause > least {
				t.Errorf("%s: 3 s later the pause is still %v", name, pause)
			}
		})
	}
}

func TestProcessorsAreShortByTheProcessesOwnLimitOrByItsNeighbours(t *testing.T) {
	earlier := processorTimes{at: time.Now(), idleKnown: true}
	for name, c := range map[string]struct {
		cores     int
		idle      time.Duration
		idleKnown bool
		want      float64
	}{
		"an idle machine":       {8, 30 * time.Second, true, 0.25},
		"a small container":     {2, 30 * time.Second, true, 1},
		"busy neighbours":       {8, 2 * time.Second, true, 0.5},
		"no word on neighbours": {8, 0, false, 0.25},
	} {
		now := processorTimes{at: earlier.at.Add(time.Second), used: 2 * time.Second, idle: c.idle, idleKnown: c.idleKnown}
		if share := now.shareSince(earlier, c.cores); share != c.want {
			t.Errorf("%s: the share is %v, want %v", name, share, c.want)
		}
	}
}

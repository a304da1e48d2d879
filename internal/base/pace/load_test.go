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
		from, to         time.Duration
	}{
		"an ordinary day":    {200, 7000, least, least},
		"a storm":            {25_000, 7000, maxStretch * least, maxStretch * least},
		"many small uploads": {25_000, 70, 2 * least, 4 * least},
		"a few large ones":   {1500, 70_000, 2 * least, 4 * least},
	} {
		synctest.Test(t, func(t *testing.T) {
			var load Load
			for range 300 {
				time.Sleep(10 * time.Millisecond)
				load.Add(c.perSecond/100, c.perSecond/100*c.bytes)
			}
			if pause := load.Pause(least); pause < c.from || pause > c.to {
				t.Errorf("%s: the pause is %v", name, pause)
			}
			time.Sleep(3 * time.Second)
			if pause := load.Pause(least); pause > least {
				t.Errorf("%s: 3 s later the pause is still %v", name, pause)
			}
		})
	}
}

package payload

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/disk/integrity"
)

func TestTheScrubStopsWithinAFileForAStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStill(t, vfs.NewMem())
		must(t, s.Put(newItems(1, 40_000), 1))
		s.quiesce()
		s.NoteStorm()
		began := time.Now()
		if !s.scrubSegment(s.segments.all()[0]) || time.Since(began) < stormLasts {
			t.Errorf("it ended after %v", time.Since(began))
		}
	})
}

func TestTheScrubWaitsForAStormButNotForASteadyLoad(t *testing.T) {
	for lasts, want := range map[time.Duration]time.Duration{0: 0, time.Minute: time.Minute + stormLasts, time.Hour: integrity.DefaultScrubEvery / stormsPerScrub} {
		synctest.Test(t, func(t *testing.T) {
			s := openStill(t, vfs.NewMem())
			must(t, s.Put(newItems(1, 40_000), 1))
			s.quiesce()
			s.watchForStorm()
			began := time.Now()
			s.background.Go(func() {
				pace.Every(s.ctx, stormWindow, func() {
					if time.Since(began) < lasts {
						s.writtenBytes.Add(stormBytesPerS)
					}
					s.watchForStorm()
				})
			})
			time.Sleep(2 * stormWindow)
			s.scrub()
			if took := time.Since(began); (took - want).Abs() > time.Second {
				t.Errorf("in a storm of %v, the scrub ended after %v", lasts, took)
			}
		})
	}
}

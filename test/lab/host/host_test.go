package host

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/virtual"
)

func TestVirtualPauseIsReportedOnlyForTheTimeThatItOverlaps(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		began := time.Now()
		started := make(chan *Watch)
		p := virtual.Start(func() int {
			w, err := Start()
			if err != nil {
				t.Error(err)
			}
			started <- w
			select {}
		})
		w := <-started
		time.Sleep(10 * time.Second)
		p.Pause()
		time.Sleep(4 * time.Second)
		p.Resume()
		time.Sleep(10 * time.Second)
		w.Stop()
		at := func(s time.Duration) time.Time { return began.Add(s * time.Second) }
		if d := w.Between(at(12), at(13)); d.Pause < 4*time.Second-napTime || d.Pause > 4*time.Second {
			t.Errorf("during the pause, %v", d)
		}
		if d := w.Between(at(15), at(20)); d.Pause != 0 {
			t.Errorf("after the pause, %v", d)
		}
	})
}

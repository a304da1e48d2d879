package uploader

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// Every node answers late, but before it would be taken for silent. Moving can then only add to their work.
func TestASiteStaysWhereItIsWhenEveryNodeIsSlowAndLate(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	for _, saySo := range []bool{false, true} {
		t.Run(fmt.Sprint("they say so: ", saySo), func(t *testing.T) {
			t.Parallel()
			c := &fakeCluster{
				saysSlow: func(int) bool { return saySo },
				onFrame: func(int, wire.Frame) *wire.Refusal {
					time.Sleep(client.SilenceTimeout * 9 / 10)
					return nil
				},
			}
			const uploads = 10
			s := startSite(t, c, Path{})
			for range uploads {
				s.upload(1)
			}
			c.mu.Lock()
			defer c.mu.Unlock()
			moves := 0
			for i := 1; i < len(c.frames); i++ {
				if c.frames[i].node != c.frames[i-1].node {
					moves++
				}
			}
			const toHearEachNode = 3
			if moves > toHearEachNode {
				t.Errorf("the site moved %d times, and sent %d frames for %d uploads", moves, len(c.frames), uploads)
			}
		})
	}
}

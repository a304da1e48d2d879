package uploader

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// The round trip is so long that no stall of this machine can make the cut look late.
func TestACutAmidAnswersNeedsNoLookup(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cutAt    uint64
		lookups  bool
		sendings int
	}{
		"before any answer": {cutAt: 1, lookups: true, sendings: 1},
		"amid answers":      {cutAt: 2, lookups: false, sendings: 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var asked, cut atomic.Bool
			cluster := &fakeCluster{
				onRequest: func(_ int, r *http.Request) *wire.Refusal {
					asked.CompareAndSwap(false, strings.HasSuffix(r.URL.Path, "/lookups"))
					return nil
				},
				hangsUp: func(f wire.Frame) bool { return f.Revision == c.cutAt && !cut.Swap(true) },
			}
			u := New(cluster.start(t), Options{Exchange: "x", FrameBytes: 134, Path: Path{RTT: time.Hour}})
			// Both are queued before the stream opens, so they leave together.
			last := make(chan Attempt, 2)
			for revision := uint64(1); revision <= 2; revision++ {
				u.Submit(&Upload{Revision: revision, Generation: 1, Body: &testBody{revision, last}})
			}
			var running sync.WaitGroup
			running.Go(func() { _ = u.Run(t.Context(), nil) })
			t.Cleanup(running.Wait)
			for range 2 {
				if a := <-last; a.Answer.Receipt == nil {
					t.Fatalf("refused: %v", a.Answer.Refusal)
				}
			}
			if sendings := len(cluster.sendings(c.cutAt)); asked.Load() != c.lookups || sendings != c.sendings {
				t.Errorf("looked up: %v; the upload at the cut was sent %d times", asked.Load(), sendings)
			}
		})
	}
}

package uploader

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// A site on a slow link has a hedging delay of many seconds. Here it is an hour, so only silence can make the site move.
func TestAScoreAndItsUploadsLeaveAFrozenNodeWhateverThePatience(t *testing.T) {
	t.Parallel()
	const home = 1
	for name, hasStream := range map[string]bool{"with an idle stream there": true, "with no stream yet": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var frozen atomic.Bool
			streams := make(chan int, 10)
			cluster := &fakeCluster{onRequest: func(node int, r *http.Request) *wire.Refusal {
				if r.Method == http.MethodPost {
					streams <- node
				}
				if node == home && frozen.Load() {
					<-t.Context().Done()
				}
				return nil
			}}
			cluster.options.HedgeAfter = time.Hour
			c := cluster.start(t)
			site := NewStripes(c, Options{Exchange: "x", FrameBytes: 134, Home: home, Path: Path{RTT: 100 * time.Millisecond}}, 1)
			var running sync.WaitGroup
			t.Cleanup(running.Wait)
			var connected func()
			if hasStream {
				connected = func() {}
			}
			running.Go(func() { _ = site.Run(t.Context(), connected) })
			if hasStream {
				<-streams
			}

			frozen.Store(true)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			err := site.Precede(ctx, 1000, func(ctx context.Context, node int) error {
				return c.CallAt(ctx, node, http.MethodPut, "/score", nil, nil)
			})
			if err != nil {
				t.Fatal(err)
			}
			for node := home; node == home; {
				select {
				case node = <-streams:
				case <-ctx.Done():
					t.Fatal("no stream was opened elsewhere, so the uploads would wait for a handshake")
				}
			}
		})
	}
}

// Two of five are a minority. So is one dead node beside a frozen one.
func TestAScoreLeavesTwoFrozenNodesOfFiveWhateverThePatience(t *testing.T) {
	t.Parallel()
	cluster := &fakeCluster{moreNodes: 2, onRequest: func(node int, _ *http.Request) *wire.Refusal {
		if node == 1 || node == 2 {
			<-t.Context().Done()
		}
		return nil
	}}
	cluster.options.HedgeAfter = time.Hour
	c := cluster.start(t)
	site := NewStripes(c, Options{Exchange: "x", FrameBytes: 134, Home: 1, Path: Path{RTT: 100 * time.Millisecond}}, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := site.Precede(ctx, 1000, func(ctx context.Context, node int) error {
		return c.CallAt(ctx, node, http.MethodPut, "/score", nil, nil)
	}); err != nil {
		t.Fatal(err)
	}
}

// No window holds scores back. Those of a site with a backlog would take a narrow link from the uploads that it is waiting for.
func TestAScoreWaitsWhileEarlierUploadsHaveYetToBeSent(t *testing.T) {
	t.Parallel()
	site := NewStripes(new(fakeCluster).start(t), Options{Exchange: "x", FrameBytes: 134}, 1)
	site.Submit(&Upload{Revision: 1, Generation: 1, Body: &testBody{1, make(chan Attempt, 1)}})
	var scored atomic.Bool
	score := func(context.Context, int) error {
		scored.Store(true)
		return nil
	}
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if err := site.Precede(ctx, 1000, score); err == nil || scored.Load() {
		t.Errorf("the score went ahead of an upload that was still in the queue, and its error is %v", err)
	}

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = site.Run(t.Context(), nil) })
	if err := site.Precede(t.Context(), 1000, score); err != nil || !scored.Load() {
		t.Errorf("the score was not sent once the queue was empty: %v", err)
	}
}

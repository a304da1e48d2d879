package client

import (
	"context"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/pace"
	"github.com/lanternway/logitx/internal/wire"
)

// slowNode0 is a cluster whose first node says that it is slow while the flag is set, and then takes so long over each upload.
func slowNode0(slow *atomic.Bool, takes time.Duration) *fakeCluster {
	return &fakeCluster{
		saysSlow: func(node int) bool { return node == 0 && slow.Load() },
		onFrame: func(node int, _ wire.Frame) *wire.Refusal {
			if node == 0 && slow.Load() {
				time.Sleep(takes)
			}
			return nil
		},
	}
}

func TestASiteLeavesASlowNodeAndReturnsOnlyOnceItIsWell(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	var lookedHome atomic.Int32
	c := slowNode0(&slow, slowAnswer) // late, but never silent
	c.onRequest = func(node int, r *http.Request) *wire.Refusal {
		if node == 0 && strings.HasSuffix(r.URL.Path, "/generation") {
			lookedHome.Add(1)
		}
		return nil
	}
	s := startSite(t, c, Path{})
	s.upload(1)
	slow.Store(true)
	s.upload(1)
	for lookedHome.Load() == 0 {
		if s.upload(1)[0].Node == 0 {
			t.Fatal("the site uses a node that is slow")
		}
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(silence / 4) // for the site to act on what it saw
	if s.upload(1)[0].Node == 0 {
		t.Fatal("the site returned to a node that is still slow")
	}
	slow.Store(false)
	for deadline := time.Now().Add(time.Minute); s.upload(1)[0].Node != 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the site stayed away")
		}
	}
}

// The path is so long that no answer is late.
func TestASiteThatIsServedInTimeIgnoresTheAdvice(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	slow.Store(true)
	for _, end := range startSite(t, slowNode0(&slow, 0), Path{RTT: time.Hour}).upload(100) {
		if end.Node != 0 {
			t.Fatal("the site moved")
		}
	}
}

func TestASiteIsServedWhenEveryNodeSaysThatItIsSlow(t *testing.T) {
	t.Parallel()
	c := &fakeCluster{
		saysSlow: func(int) bool { return true },
		onFrame:  func(int, wire.Frame) *wire.Refusal { time.Sleep(slowAnswer / 5); return nil },
	}
	const uploads = 30
	startSite(t, c, Path{}).upload(uploads)
	if sent := len(c.frames); sent > 4*uploads {
		t.Errorf("%d frames were sent for %d uploads", sent, uploads)
	}
}

func TestOnALongPathAFewUploadsGoAgainWithoutALookup(t *testing.T) {
	t.Parallel()
	c := &fakeCluster{
		onRequest: func(_ int, r *http.Request) *wire.Refusal {
			if strings.HasSuffix(r.URL.Path, "/lookups") {
				t.Error("the site spent a round trip on a lookup")
			}
			return nil
		},
		afterFrame: func(node int, _ wire.Frame, _ *http.Request) {
			if node == 0 {
				<-t.Context().Done()
			}
		},
	}
	startSite(t, c, Path{BytesPerS: 32_000, RTT: 650 * time.Millisecond}).upload(2)
}

func TestOnALongPathTheThirdNodeIsConnectedBeforeTheSecondHasFailed(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var sentTo []int
	askedOver := map[string]bool{} // by the site's end of the connection
	c := &fakeCluster{nodes: 5, onRequest: func(node int, r *http.Request) *wire.Refusal {
		mu.Lock()
		isStream := strings.HasSuffix(r.URL.Path, "/uploads")
		if isStream {
			sentTo = append(sentTo, node)
		} else {
			askedOver[r.RemoteAddr] = true
		}
		fails := node == 0 || len(sentTo) > 1 && node == sentTo[1]
		if isStream && !fails && !askedOver[r.RemoteAddr] {
			t.Error("the site spent a handshake on the third node")
		}
		mu.Unlock()
		if fails {
			<-t.Context().Done()
		}
		return nil
	}}
	startSite(t, c, Path{BytesPerS: 32_000, RTT: 650 * time.Millisecond}).upload(1)
}

func TestASearchOutlivesTheStreamThatItBeganOn(t *testing.T) {
	t.Parallel()
	var lookups atomic.Int32
	searching := make(chan struct{})
	c := &fakeCluster{onRequest: func(node int, r *http.Request) *wire.Refusal {
		isLookup := strings.HasSuffix(r.URL.Path, "/lookups")
		switch {
		case node == 0 && !isLookup:
			<-searching
			return wire.Refuse(wire.NoQuorum, "")
		case node == 0:
			return wire.Refuse(wire.NoQuorum, "")
		case isLookup && lookups.Add(1) == 1:
			close(searching)
			select {
			case <-r.Context().Done():
				t.Error("the site gave up a lookup because its own node refused")
			case <-time.After(nodeTime / 2):
			}
		}
		return nil
	}}
	// With a round trip that is not long, and so with a lookup, which then has seconds before the next node is asked.
	startSite(t, c, Path{BytesPerS: 2000, RTT: 50 * time.Millisecond}).upload(1)
}

func TestANodeThatSeemedBusyIsLeftOnceItSaysThatItIsSlow(t *testing.T) {
	t.Parallel()
	var lookedUpAt atomic.Pointer[time.Time]
	c := &fakeCluster{
		saysSlow: func(node int) bool { return node == 0 && lookedUpAt.Load() != nil },
		onRequest: func(node int, r *http.Request) *wire.Refusal {
			if node == 0 && strings.HasSuffix(r.URL.Path, "/uploads") {
				<-t.Context().Done()
			}
			lookedUpAt.CompareAndSwap(nil, new(time.Now()))
			return nil
		},
	}
	startSite(t, c, Path{}).upload(1)
	if waited := time.Since(*lookedUpAt.Load()); waited >= busyGrace {
		t.Errorf("the site stayed for %v after the lookup", waited)
	}
}

func TestANodeThatWasAskedSecondAndStayedSilentIsShunned(t *testing.T) {
	t.Parallel()
	c := new(fakeCluster).start(t)
	c.patience = time.Hour
	route := Route{nodes: []int{0, 1}, patience: time.Millisecond}
	_, err := Along(t.Context(), c, route, func(ctx context.Context, node int) (struct{}, error) {
		if node == 0 {
			time.Sleep(silence)
		} else {
			<-ctx.Done()
		}
		return struct{}{}, ctx.Err()
	})
	if now := time.Now(); err != nil || c.isShunned(0, now) || !c.isShunned(1, now) {
		t.Errorf("the error is %v, and the nodes are shunned: %v, %v", err, c.isShunned(0, now), c.isShunned(1, now))
	}
}

func TestCallsAvoidANodeThatSaysItIsSlow(t *testing.T) {
	t.Parallel()
	c := (&fakeCluster{saysSlow: func(node int) bool { return node == 0 }}).start(t)
	c.patience = time.Hour
	c.preferred.Store(0)
	if err := c.Call(t.Context(), http.MethodGet, "/generation", nil, nil); err != nil {
		t.Fatal(err)
	}
	if nodes := c.Route(0, NoNode).nodes; nodes[len(nodes)-1] != 0 {
		t.Errorf("the next call would ask %v", nodes)
	}
}

func TestReadsAreHedgedOnceEachAndOnlyAFewOfThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New(wire.Credentials{Addresses: []string{"a", "b", "c", "d", "e"}}, Options{})
		c.readTime.note(time.Millisecond)
		// triesOfRead makes one read while every node is busy.
		triesOfRead := func() int {
			var tries atomic.Int32
			_, _ = Along(t.Context(), c, c.ShardRoute(0, 0, NoNode), func(ctx context.Context, _ int) (bool, error) {
				tries.Add(1)
				return pace.Sleep(ctx, 500*time.Millisecond), nil
			})
			return int(tries.Load())
		}
		if tries := triesOfRead(); tries != 2 {
			t.Errorf("the first late read asked %d nodes", tries)
		}
		const reads = 1000
		hedged := 0
		for range reads {
			hedged += triesOfRead() - 1
		}
		if hedged < reads/readsPerHedge || hedged > reads/readsPerHedge+burstOfHedges {
			t.Errorf("%d of %d late reads were hedged", hedged, reads)
		}
	})
}

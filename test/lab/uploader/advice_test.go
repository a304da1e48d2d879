package uploader

import (
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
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
	if testing.Short() {
		t.Skip("slow")
	}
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
	time.Sleep(client.SilenceTimeout / 4) // for the site to act on what it saw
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

// A leader that loses its large packets says that it is slow, while the other nodes answer nothing until they have replaced it.
func TestASiteLeavesASlowNodeOnceTheOthersAnswer(t *testing.T) {
	t.Parallel()
	var asked [3]atomic.Bool
	c := &fakeCluster{
		saysSlow: func(node int) bool { return node == 0 },
		onRequest: func(node int, r *http.Request) *wire.Refusal {
			if node != 0 && !asked[node].Swap(true) {
				pace.Sleep(r.Context(), 3*time.Second)
			}
			return nil
		},
		onFrame: func(node int, _ wire.Frame) *wire.Refusal {
			if node == 0 {
				<-t.Context().Done()
			}
			return nil
		},
	}
	u := New(c.start(t), Options{Exchange: "x", FrameBytes: 134})
	last := make(chan Attempt, 1)
	u.Submit(&Upload{Revision: 1, Generation: 1, Body: &testBody{1, last}})
	var running sync.WaitGroup
	running.Go(func() { _ = u.Run(t.Context(), nil) })
	t.Cleanup(running.Wait)
	select {
	case <-last:
	case <-time.After(time.Minute):
		t.Error("the site stayed at the slow node")
	}
}

// Its own node, and the third, answer nothing until they have replaced the slow leader.
func TestASiteWaitsOutAnElectionBeforeItMovesToASlowNode(t *testing.T) {
	t.Parallel()
	c := &fakeCluster{
		saysSlow: func(node int) bool { return node == 0 },
		onRequest: func(node int, _ *http.Request) *wire.Refusal {
			if node != 0 {
				<-t.Context().Done()
			}
			return nil
		},
	}
	u := New(c.start(t), Options{Exchange: "x", FrameBytes: 134})
	began := time.Now()
	n, err := u.search(t.Context(), u.route(0, 1), []*Upload{{Revision: 1, Generation: 1, Body: &testBody{1, make(chan Attempt, 1)}}})
	if err != nil {
		t.Fatal(err)
	}
	defer n.discard()
	if took := time.Since(began); n.node != 0 || took < client.SilenceTimeout {
		t.Errorf("the site chose node %d after %v", n.node, took)
	}
}

// The site can reach only node 0, which is slow, and its first connection there has gone silent for good.
func TestASiteConnectsAgainToASlowNodeIfItCanReachNoOther(t *testing.T) {
	t.Parallel()
	var hung atomic.Bool
	c := &fakeCluster{
		saysSlow: func(node int) bool { return node == 0 },
		onRequest: func(node int, _ *http.Request) *wire.Refusal {
			if node != 0 {
				<-t.Context().Done()
			}
			return nil
		},
		onFrame: func(int, wire.Frame) *wire.Refusal {
			if !hung.Swap(true) {
				<-t.Context().Done()
			}
			return nil
		},
	}
	u := New(c.start(t), Options{Exchange: "x", FrameBytes: 134})
	last := make(chan Attempt, 1)
	u.Submit(&Upload{Revision: 1, Generation: 1, Body: &testBody{1, last}})
	var running sync.WaitGroup
	running.Go(func() { _ = u.Run(t.Context(), nil) })
	t.Cleanup(running.Wait)
	select {
	case <-last:
	case <-time.After(time.Minute):
		t.Error("the site never tried the only node that answers it again")
	}
}

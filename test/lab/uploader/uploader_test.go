package uploader

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// testSite runs an Uploader whose home is node 0.
type testSite struct {
	*Uploader
	t         *testing.T
	revisions uint64
	last      chan Attempt
}

func startSite(t *testing.T, c *fakeCluster, path Path) *testSite {
	s := &testSite{t: t, last: make(chan Attempt, 10_000)}
	s.Uploader = New(c.start(t), Options{Exchange: "x", FrameBytes: 134, Path: path})
	var running sync.WaitGroup
	running.Go(func() {
		if err := s.Run(t.Context(), nil); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(func() {
		if running.Wait(); len(s.last) > 0 {
			t.Errorf("%d uploads ended twice", len(s.last))
		}
	})
	return s
}

// upload submits n revisions, and returns how each ended once all have their receipts.
func (s *testSite) upload(n int) (ends []Attempt) {
	s.t.Helper()
	for range n {
		s.revisions++
		s.Submit(&Upload{Revision: s.revisions, Generation: 1, Body: &testBody{s.revisions, s.last}})
	}
	for range n {
		select {
		case a := <-s.last:
			if ends = append(ends, a); a.Answer.Receipt == nil {
				s.t.Fatalf("refused: %v", a.Answer.Refusal)
			}
		case <-time.After(time.Minute):
			s.t.Fatalf("only %d of %d uploads were answered", len(ends), n)
		}
	}
	return ends
}

func TestUploadsSurviveANodeAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	for name, fail := range map[string]func(hung <-chan struct{}) *wire.Refusal{
		"refusing": func(<-chan struct{}) *wire.Refusal { return wire.Refuse(wire.NoQuorum, "") },
		"dying":    func(<-chan struct{}) *wire.Refusal { panic(http.ErrAbortHandler) },
		"paused":   func(hung <-chan struct{}) *wire.Refusal { <-hung; panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failed atomic.Bool
			c := &fakeCluster{
				onRequest: func(node int, _ *http.Request) *wire.Refusal {
					if node == 0 && failed.Load() {
						return fail(t.Context().Done())
					}
					return nil
				},
				onFrame: func(node int, f wire.Frame) *wire.Refusal {
					if node == 0 && f.Revision >= 100 {
						failed.Store(true)
						return fail(t.Context().Done())
					}
					return nil
				},
			}
			startSite(t, c, Path{}).upload(500)
			c.mu.Lock()
			defer c.mu.Unlock()
			if len(c.accepted) != 500 || !slices.IsSorted(c.accepted) {
				t.Errorf("accepted %v", c.accepted)
			}
		})
	}
}

func TestUploadsSurviveHangUpsAndKeepTheirOrder(t *testing.T) {
	t.Parallel()
	var frames atomic.Int32
	c := &fakeCluster{hangsUp: func(wire.Frame) bool { n := frames.Add(1); return n == 100 || n == 300 }}
	startSite(t, c, Path{}).upload(500)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.accepted) != 500 || !slices.IsSorted(c.accepted) {
		t.Errorf("accepted %v", c.accepted)
	}
}

func TestASlowLinkAsksBeforeItSendsAgain(t *testing.T) {
	t.Parallel()
	c := &fakeCluster{afterFrame: func(node int, f wire.Frame, _ *http.Request) {
		if f.Revision == 1 {
			panic(http.ErrAbortHandler) // it has counted, and the answer is lost
		}
	}}
	startSite(t, c, Path{BytesPerS: 32_000, RTT: 10 * time.Millisecond}).upload(20)
	if sendings := c.sendings(1); len(sendings) != 1 {
		t.Errorf("sent %d times", len(sendings))
	}
}

func TestAStalledClusterIsSentNothingTwice(t *testing.T) {
	t.Parallel()
	// The stall ends only once the site has turned to every node.
	asked, over := make(chan int, 100), make(chan struct{})
	go func() {
		defer close(over)
		for nodes := map[int]bool{}; len(nodes) < 3; {
			nodes[<-asked] = true
		}
	}()
	c := &fakeCluster{
		onRequest: func(node int, r *http.Request) *wire.Refusal {
			if strings.HasSuffix(r.URL.Path, "/lookups") {
				asked <- node
				<-r.Context().Done()
			}
			return nil
		},
		afterFrame: func(int, wire.Frame, *http.Request) { <-over },
	}
	startSite(t, c, Path{}).upload(10)
	for revision := range uint64(10) {
		if sendings := c.sendings(revision + 1); len(sendings) != 1 {
			t.Errorf("revision %d was sent %d times", revision+1, len(sendings))
		}
	}
}

func TestOverloadIsWaitedOut(t *testing.T) {
	t.Parallel()
	var refused atomic.Bool
	c := &fakeCluster{onFrame: func(int, wire.Frame) *wire.Refusal {
		if refused.CompareAndSwap(false, true) {
			return wire.Refuse(wire.Overloaded, "")
		}
		return nil
	}}
	startSite(t, c, Path{}).upload(1)
	s := c.sendings(1)
	if wait := time.Duration(wire.Refuse(wire.Overloaded, "").RetryAfterMs) * time.Millisecond; len(s) != 2 || s[1].at.Sub(s[0].at) < wait {
		t.Errorf("sendings %v; want a second one after at least %v", s, wait)
	}
}

func TestASiteAtItsQuotaKeepsItsUploadsAndIsToldOnce(t *testing.T) {
	t.Parallel()
	var frames atomic.Int64
	c := &fakeCluster{onFrame: func(int, wire.Frame) *wire.Refusal {
		if frames.Add(1) > 10 {
			return nil
		}
		refusal := wire.Refuse(wire.OverQuota, "the numbers")
		refusal.RetryAfterMs = 1
		return refusal
	}}
	var log strings.Builder
	s := startSite(t, c, Path{})
	s.Log = slog.New(slog.NewTextHandler(&log, nil))
	s.upload(3)
	if strings.Count(log.String(), "at its quota") != 1 || !strings.Contains(log.String(), "the numbers") {
		t.Errorf("want one warning with the refusal's detail; the log has:\n%s", &log)
	}
}

func TestAnUploadThatIsSetAsideHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for _, reason := range []wire.Reason{wire.Withdrawn, wire.FixedModel, wire.Leap} {
		const barred = 1000
		c := &fakeCluster{onFrame: func(_ int, f wire.Frame) *wire.Refusal {
			if f.Revision == barred {
				return wire.Refuse(reason, "the cause")
			}
			return nil
		}}
		var log strings.Builder
		s := startSite(t, c, Path{})
		s.Log = slog.New(slog.NewTextHandler(&log, nil))
		handedBack := make(chan Attempt, 1)
		s.Submit(&Upload{Revision: barred, Generation: 1, Body: &testBody{barred, handedBack}})
		s.upload(3)
		if refusal := (<-handedBack).Answer.Refusal; refusal.Reason != reason || refusal.Final {
			t.Errorf("the upload was handed back with %+v", refusal)
		}
		if strings.Count(log.String(), "set aside") != 1 || !strings.Contains(log.String(), "the cause") {
			t.Errorf("want one warning with the refusal's detail; the log has:\n%s", &log)
		}
	}
}

// The link is so long that the stream itself would wait an hour for its node.
func TestAStreamLeavesANodeThatAnotherCallFoundFailing(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	c := &fakeCluster{
		onRequest: func(node int, _ *http.Request) *wire.Refusal {
			if node == 0 && failing.Load() {
				return wire.Refuse(wire.NoQuorum, "")
			}
			return nil
		},
		afterFrame: func(node int, _ wire.Frame, _ *http.Request) {
			if node == 0 && failing.Load() {
				<-t.Context().Done()
			}
		},
	}
	s := startSite(t, c, Path{RTT: time.Hour})
	s.upload(1)
	failing.Store(true)
	s.c.Shun(0, time.Hour)
	if end := s.upload(1)[0]; end.Node == 0 {
		t.Error("the failing node answered")
	}
}

func TestASiteReturnsToItsNode(t *testing.T) {
	t.Parallel()
	var back atomic.Bool
	c := &fakeCluster{onFrame: func(node int, _ wire.Frame) *wire.Refusal {
		if node == 0 && !back.Load() {
			return wire.Refuse(wire.CatchingUp, "")
		}
		return nil
	}}
	s := startSite(t, c, Path{})
	if s.upload(1)[0].Node == 0 {
		t.Fatal("the node that refuses gave a receipt")
	}
	back.Store(true)
	for deadline := time.Now().Add(time.Minute); s.upload(1)[0].Node != 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the site stayed away")
		}
	}
}

func TestABusySiteGoesHomeWithoutSendingTwice(t *testing.T) {
	t.Parallel()
	var back, home atomic.Bool
	c := &fakeCluster{onFrame: func(node int, _ wire.Frame) *wire.Refusal {
		switch {
		case node == 0 && !back.Load():
			return wire.Refuse(wire.CatchingUp, "")
		case node == 0:
			home.Store(true)
		default:
			time.Sleep(20 * time.Millisecond) // so that an upload is nearly always in flight
		}
		return nil
	}}
	s := startSite(t, c, Path{})
	s.upload(1)
	back.Store(true)
	for deadline := time.Now().Add(time.Minute); !home.Load(); s.upload(1) {
		if time.Now().After(deadline) {
			t.Fatal("the site stayed away")
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	seen := map[uint64]bool{}
	for _, f := range c.frames {
		if seen[f.revision] && f.revision > 1 {
			t.Errorf("revision %d was sent twice", f.revision)
		}
		seen[f.revision] = true
	}
}

func TestABadTokenEndsTheRun(t *testing.T) {
	t.Parallel()
	c := &fakeCluster{onRequest: func(int, *http.Request) *wire.Refusal { return wire.Refuse(wire.BadToken, "") }}
	u := New(c.start(t), Options{Exchange: "x", FrameBytes: 134})
	u.Submit(&Upload{Revision: 1, Generation: 1, Body: &testBody{revision: 1}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if refusal := wire.AsRefusal(u.Run(ctx, nil)); refusal == nil || refusal.Reason != wire.BadToken {
		t.Errorf("got %v", refusal)
	}
}

func TestABacklogOnANarrowLinkLeavesASlowNodeWithoutSendingTwice(t *testing.T) {
	t.Parallel()
	leaveSlowNode(t, Path{BytesPerS: 1e9}, 0) // a link counts as narrow if it has any known speed
}

// On a fast link it is quicker to send again what is in flight than to wait for its answers.
func TestABacklogOnAFastLinkRepeatsAtMostItsFirstWindow(t *testing.T) {
	t.Parallel()
	leaveSlowNode(t, Path{}, defaultWindow)
}

func leaveSlowNode(t *testing.T, path Path, mostRepeats int) {
	var moved atomic.Bool
	c := &fakeCluster{saysSlow: func(node int) bool { return node == 0 }, onFrame: func(node int, _ wire.Frame) *wire.Refusal {
		if moved.CompareAndSwap(false, node != 0); node == 0 {
			time.Sleep(50 * time.Millisecond)
		}
		return nil
	}}
	const uploads = 5000 // four minutes' work for node 0
	startSite(t, c, path).upload(uploads)
	c.mu.Lock() // the node that was left may still be reading what it was sent
	defer c.mu.Unlock()
	repeats := len(c.frames) - uploads
	if !moved.Load() || repeats < 0 || repeats > mostRepeats || !slices.IsSorted(c.accepted) {
		t.Errorf("moved: %v; %d frames for %d uploads; in order: %v", moved.Load(), len(c.frames), uploads, slices.IsSorted(c.accepted))
	}
}

// Starting again from two cost the uploads in flight five more commits' time, just when a failover had used up their 3 s.
func TestAFailoverKeepsTheWindow(t *testing.T) {
	t.Parallel()
	c := &fakeCluster{onFrame: func(node int, _ wire.Frame) *wire.Refusal {
		if node == 0 {
			return wire.Refuse(wire.NoQuorum, "")
		}
		return nil
	}}
	u := New(c.start(t), Options{Exchange: "x", FrameBytes: 134})
	const uploads = 10
	last := make(chan Attempt, uploads)
	for revision := uint64(1); revision <= uploads; revision++ {
		u.putBack(&Upload{Revision: revision, Generation: 1, Body: &testBody{revision, last}, turn: revision})
	}
	var running sync.WaitGroup
	running.Go(func() { _ = u.Run(t.Context(), nil) })
	t.Cleanup(running.Wait)
	first := <-last
	for range uploads - 1 {
		if a := <-last; a.Sent.After(first.Done) {
			t.Errorf("revision %d was held back until the first was answered", a.Answer.Revision)
		}
	}
}

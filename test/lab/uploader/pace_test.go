package uploader

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// settledWindow is where the window of a site with a backlog ends up, given how long an answer takes at each window.
func settledWindow(t *testing.T, path Path, took func(window int) time.Duration) int {
	u := New(new(fakeCluster).start(t), Options{Exchange: "x", FrameBytes: 7000, Path: path})
	u.pace(took(1), 1)
	for range 2000 {
		u.pace(took(u.window), u.window)
	}
	return u.window
}

// crowdedNode answers each site eight times a second, as one does that shares 5,000 a second among 634.
func crowdedNode(window int) time.Duration { return time.Duration(window) * time.Second / 8 }

// What is in flight when a node fails has waited once, and waits again at the next node. Both must fit in 3 s.
func TestASiteKeepsUnderASecondOfWorkAtACrowdedNode(t *testing.T) {
	if window := settledWindow(t, Path{}, crowdedNode); crowdedNode(window) >= time.Second {
		t.Errorf("%d uploads are in flight, which is %v of work", window, crowdedNode(window))
	}
}

func TestAClusterThatIsSlowWithoutAQueueGetsAWideWindow(t *testing.T) {
	window := settledWindow(t, Path{}, func(int) time.Duration { return 700 * time.Millisecond })
	if widest := (Path{}).Window(7000); window != widest {
		t.Errorf("the window is %d, and could be %d", window, widest)
	}
}

func TestASlowLinkKeepsEnoughInFlightToRideOutLostPackets(t *testing.T) {
	path := Path{BytesPerS: 1e6, RTT: 50 * time.Millisecond}
	if window := settledWindow(t, path, crowdedNode); window*7000 < 128<<10 {
		t.Errorf("the window is only %d", window)
	}
}

func TestTheWindowWidensCautiouslyOnceAQueueForms(t *testing.T) {
	u := New(new(fakeCluster).start(t), Options{Exchange: "x", FrameBytes: 7000})
	u.pace(10*time.Millisecond, 1)
	before := u.window
	for range before {
		u.pace(slowAnswer*3/4, u.window)
	}
	if u.window != before+1 {
		t.Errorf("one window of answers took it from %d to %d", before, u.window)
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

func TestUploadsThatMustGoAgainWidenTheWindowEvenAtASlowCluster(t *testing.T) {
	u := New(new(fakeCluster).start(t), Options{Exchange: "x", FrameBytes: 7000})
	u.pace(10*time.Millisecond, 1)
	u.window = firstWindow
	u.putBack(new(Upload))
	u.pace(2*slowAnswer, u.window)
	if u.window == firstWindow {
		t.Error("they would go two at a time")
	}
}

// If the node refuses or the site's link fails, the 3 s of all that is in flight are running. A crowded node then answers
// them one at a time.
func TestNoMoreIsSentThanANodeHasLatelyAnswered(t *testing.T) {
	c := new(fakeCluster).start(t)
	sentAfter := func(answers float64, ago time.Duration) int {
		u := New(c, Options{Exchange: "x", FrameBytes: 7000})
		for range u.window {
			u.Submit(new(Upload))
		}
		s := &stream{Uploader: u, conn: new(conn), look: time.NewTimer(0), answers: answers, answersAt: time.Now().Add(-ago)}
		ups, _ := s.board(nil, u.window)
		return len(ups)
	}
	if sent := sentAfter(0, 0); sent != firstWindow {
		t.Errorf("%d uploads went to a node that may be catching up", sent)
	}
	if sent := sentAfter(100, time.Minute); sent > firstWindow+1 {
		t.Errorf("%d uploads went on the strength of old answers", sent)
	}
	if sent := sentAfter(1e12, 0); sent != 16 {
		t.Errorf("only %d uploads went to a node that keeps up", sent)
	}
}

func TestAfterAStallOnlyAnUploadThatHasHadItsTimeIsGivenLess(t *testing.T) {
	u := New(new(fakeCluster).start(t), Options{Exchange: "x", FrameBytes: 134})
	s := &stream{Uploader: u, conn: new(conn), stalled: true, heard: time.Now()}
	for waited, want := range map[time.Duration]time.Duration{0: client.SilenceTimeout, client.SilenceTimeout / 2: client.SilenceTimeout / 2, 2 * client.SilenceTimeout: s.lateAfter(1)} {
		s.flight = []flying{{sent: s.heard.Add(-waited)}}
		if got := s.answerTimeout(1); got != want {
			t.Errorf("an upload that had waited %v at the last answer is given %v more; want %v", waited, got, want)
		}
	}
}

func TestOneSlowSpellDoesNotCloseTheWindow(t *testing.T) {
	u := New(new(fakeCluster).start(t), Options{Exchange: "x", FrameBytes: 7000})
	u.pace(10*time.Millisecond, 1)
	before := u.window
	for range before {
		u.pace(slowAnswer*5/4, u.window)
	}
	if u.window >= before || u.window < before*3/4 {
		t.Errorf("one window of answers that were a quarter too slow took it from %d to %d", before, u.window)
	}
}

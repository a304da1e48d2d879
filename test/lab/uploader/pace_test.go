package uploader

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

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

package client

import (
	"testing"
	"time"
)

// settledWindow is where the window of a site with a backlog ends up, given how long an answer takes at each window.
func settledWindow(t *testing.T, path Path, took func(window int) time.Duration) int {
	u := new(fakeCluster).start(t).NewUploader(UploaderOptions{Exchange: "x", FrameBytes: 7000, Path: path})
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
	u := new(fakeCluster).start(t).NewUploader(UploaderOptions{Exchange: "x", FrameBytes: 7000})
	u.pace(10*time.Millisecond, 1)
	before := u.window
	for range before {
		u.pace(slowAnswer*3/4, u.window)
	}
	if u.window != before+1 {
		t.Errorf("one window of answers took it from %d to %d", before, u.window)
	}
}

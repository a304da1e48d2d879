package uploader

import (
	"math"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// The node says how many uploads a site may have inside it, and how long it may gather them. The site adds only what its own
// path holds. How late an answer is changes nothing here. python/src/logitx/_window.py has the same rules.

const (
	// defaultWindow holds until a node has answered, and at a node that says no window.
	defaultWindow = 16
	// mostCarried is the most of a window that a site takes to a new stream, where it holds until the first answer.
	mostCarried = 64
	// probeWindow holds from when work was turned away until some is taken again, so that little is sent in vain.
	probeWindow = 2

	mostGathering = 200 * time.Millisecond
)

// A window is what a site may have in flight. The Uploader's mu guards it.
type window struct {
	path       Path
	frameBytes int

	// told and gather are the node's last word.
	told   int
	gather time.Duration
	// probing is true while probeWindow holds.
	probing bool
	// lately counts the answers up to latelyAt, each for less the more round trips ago it came.
	lately   float64
	latelyAt time.Time
}

// hear takes in an answer. A node gives its word on the first of a stream, and then whenever that changes.
func (w *window) hear(a *wire.Answer, now time.Time) {
	if a.Window > 0 {
		w.told = min(a.Window, wire.MaxWindow)
		w.gather = time.Duration(min(max(int64(a.GatherMs), 0), mostGathering.Milliseconds())) * time.Millisecond
	} else if a.Index == 0 {
		w.told = defaultWindow
		w.gather = 0
	}
	if w.path.BytesPerS == 0 && w.path.RTT > 0 {
		w.lately = 1 + w.lately*math.Exp(-now.Sub(w.latelyAt).Seconds()/w.path.RTT.Seconds())
		w.latelyAt = now
	}
}

// carryOver is for a new stream.
func (w *window) carryOver() { w.told = min(w.told, mostCarried) }

// limit is how many uploads may be unanswered.
func (w *window) limit() int {
	limit := min(w.told+w.onThePath(), w.path.Window(w.frameBytes))
	if w.probing {
		return min(limit, probeWindow)
	}
	return limit
}

// limitAgain is limit for uploads that go again. To keep those at the site would not spare them a second sending.
func (w *window) limitAgain() int {
	if w.probing || w.path.BytesPerS > 0 {
		return w.limit()
	}
	return mostCarried
}

// onThePath is how many uploads the path holds when it is full: those of one round trip. A slow link needs more, or it
// would be idle after each lost packet.
func (w *window) onThePath() int {
	const slowLinkRoundTrips, slowLinkBytes = 8, 128 << 10
	if w.path.BytesPerS == 0 {
		return int(w.lately)
	}
	roundTrip := w.path.BytesPerS * w.path.RTT.Seconds()
	return 1 + int(max(roundTrip, min(slowLinkRoundTrips*roundTrip, slowLinkBytes)))/w.frameBytes
}

package health

import (
	"sync/atomic"
	"time"
)

const (
	// A node sheds sites if they wait for room in over alwaysPercent of its rounds, and at some peer in under seldomPercent.
	alwaysPercent, seldomPercent = 80, 30
	// shedEvery spaces the sites that it asks to leave. They look home again after some seconds, so a few dozen stay away.
	shedEvery = 100 * time.Millisecond
)

// shedding evens out machines that are only a little unequal, which near the peak is enough to leave one's sites behind.
// Under an overload sites wait at every node, and then none is moved.
type shedding struct {
	// waited is set if an upload has waited for room since the last round.
	waited atomic.Bool
	// due is set while the next receipt is to carry the advice.
	due atomic.Bool

	// These belong to round.
	percent float64
	dueAt   time.Time
}

// WaitedForRoom notes that this node has kept an upload waiting before it admitted it.
func (t *Table) WaitedForRoom() { t.shedding.waited.Store(true) }

// AdvisesSite says whether the next receipt is to advise its site to leave.
func (t *Table) AdvisesSite() bool {
	return t.AdvisesAll() || t.shedding.due.Load() && t.shedding.due.CompareAndSwap(true, false)
}

// round returns the share of recent rounds in which sites have waited here.
func (s *shedding) round(now time.Time, links []Link) (percent uint8) {
	const meanRounds = 16
	s.percent -= s.percent / meanRounds
	if s.waited.Swap(false) {
		s.percent += 100.0 / meanRounds
	}
	peerHasRoom := false
	for _, l := range links {
		peerHasRoom = peerHasRoom || l.Answers && !l.theirs.OutOfSync && !l.theirs.Slow && l.theirs.CrowdedPercent < seldomPercent
	}
	if s.percent <= alwaysPercent || !peerHasRoom {
		s.due.Store(false)
	} else if now.Sub(s.dueAt) >= shedEvery {
		s.dueAt = now
		s.due.Store(true)
	}
	return uint8(s.percent)
}

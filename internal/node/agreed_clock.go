package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// A restore works out from the dates of its backup and its list how much time was lost, and the dates of a site's models
// decide which came first. One node's wall clock may be wrong by days, so the nodes date these together.

// clocksAgreeWithin is more than a poll takes.
const clocksAgreeWithin = 2 * time.Second

// clockErrorLasts keeps sites with wrong clocks from causing a poll with each request.
const clockErrorLasts = 10 * time.Second

// measuredClockError is the last clockError that was taken for a site.
type measuredClockError struct {
	sync.Mutex
	ahead time.Duration
	at    time.Time
}

// clockError is how far this node's wall clock is ahead of the median of those that answer. Earlier releases do not.
func (n *Node) clockError() time.Duration {
	asked, peers := n.WallClock(), n.otherMembers()
	answers := make(chan polled[time.Time], len(peers))
	for _, m := range peers {
		go func() { answers <- n.clocks.askAll(context.Background(), []ledger.Member{m}, struct{}{})[0] }()
	}
	ahead := []time.Duration{0}
	var agreeing int
	for range peers {
		a, answered := <-answers, n.WallClock()
		switch {
		case a.err != nil:
		case a.answer.After(asked.Add(-clocksAgreeWithin)) && a.answer.Before(answered.Add(clocksAgreeWithin)):
			ahead = append(ahead, 0)
			agreeing++
		default:
			ahead = append(ahead, answered.Sub(a.answer)) // which errs towards an earlier date, and so more lost time
		}
		if 2*agreeing >= len(peers) { // the rest cannot outvote this node, so a silent one delays nothing
			return 0
		}
	}
	slices.Sort(ahead)
	// Of two in the middle, the one that is nearer to this node's clock counts.
	return min(max(0, ahead[(len(ahead)-1)/2]), ahead[len(ahead)/2])
}

// agreedTime is the wall clock, less its error.
func (n *Node) agreedTime() time.Time {
	ahead := n.clockError()
	return n.WallClock().Add(-ahead).UTC()
}

// UnixMsBeside gives the time of a request in which a site has shown its clock, or 0 for none.
// The other nodes are asked only if that clock contradicts this node's.
func (n *Node) UnixMsBeside(siteMs int64) int64 {
	now := n.WallClock()
	if siteMs == 0 || now.Sub(time.UnixMilli(siteMs)).Abs() <= wire.RequestDelayMs*time.Millisecond {
		return now.UnixMilli()
	}
	return now.Add(-n.recentClockError()).UnixMilli()
}

// recentClockError is clockError for those who ask often.
func (n *Node) recentClockError() time.Duration {
	m := &n.measuredClockError
	m.Lock()
	defer m.Unlock()
	if time.Since(m.at) > clockErrorLasts {
		m.ahead = n.clockError()
		m.at = time.Now()
	}
	return m.ahead
}

package ledger

import (
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

// GatherLongerWhile has proposals and reads gather for a heartbeat while needsStarvedPeer, which must not block.
// Such a peer runs about that often, and the usual rounds would take more time than it has.
func (l *Ledger) GatherLongerWhile(needsStarvedPeer func() bool) {
	l.needsStarvedPeer.Store(&needsStarvedPeer)
}

// gathering needs the lock.
func (l *Ledger) gathering() time.Duration {
	if needs := l.needsStarvedPeer.Load(); needs != nil && (*needs)() {
		return timing.Heartbeat
	}
	return l.gathersFor
}

package node

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	incarnationPoll = 50 * time.Millisecond
	// incarnationClockWait is how long a node waits for its clock to pass an incarnation that another clock has numbered.
	incarnationClockWait = 2 * time.Second
	// forkStep is the most by which a fork raises the incarnation. That leaves the other log room for 2^33 versions of a shard,
	// and keeps a clock that is days ahead from taking the numbers away from the clocks that measure a later restore's lost time.
	forkStep = 1 << 12
)

func (n *Node) incarnation() (number uint32, provisional bool) {
	n.Machine.View(func(s *exchange.State) { number, provisional = s.Incarnation, s.IncarnationIsProvisional })
	return number, provisional
}

func (n *Node) incarnationIsProvisional() bool {
	_, provisional := n.incarnation()
	return provisional
}

// keepIncarnation begins a new incarnation whenever another log may have given receipts in the present one.
// Every node that knows of such a log asks, and the first to ask counts.
func (n *Node) keepIncarnation(ctx context.Context) {
	pace.Every(ctx, incarnationPoll, func() {
		if !n.Ledger.Follows() { // a side without a majority must not add to its log
			return
		}
		fork, rival := n.Ledger.Forks()
		switch incarnation, provisional := n.incarnation(); {
		case provisional:
			n.beginIncarnation(ctx, incarnation, math.MaxUint32, "at the first start after the restore")
		case rival >= incarnation && rival != 0:
			n.beginIncarnation(ctx, incarnation, afterFork(incarnation), "because another override had been made in the same second")
		case fork != 0 && n.beginIncarnation(ctx, incarnation, afterFork(incarnation), "because the ledger of a node differed"):
			n.Ledger.ForkAnnounced(fork)
		}
	})
}

// afterFork is the highest incarnation that may follow another at a fork. It is random, since the other log may have met
// a fork of its own, and sites must still see a change.
func afterFork(incarnation uint32) uint32 { return incarnation + forkStep - rand.Uint32N(forkStep/2) }

// isAboutToPass is true of a clock that is worth waiting for, so that it can number the next incarnation.
func isAboutToPass(now time.Time, incarnation uint32) bool {
	_, hasPassed := wire.IncarnationAt(now, incarnation)
	_, soon := wire.IncarnationAt(now.Add(incarnationClockWait), incarnation)
	return soon && !hasPassed
}

// beginIncarnation says whether a later incarnation than after has begun, at this node's request or another's.
func (n *Node) beginIncarnation(ctx context.Context, after, highest uint32, why string) bool {
	// The incarnation is that of the next second, and begins only then, so that no later request can get the same number.
	now := n.WallClock().UTC()
	c := exchange.BeginIncarnation{After: after, Time: now.Truncate(time.Second).Add(time.Second), Why: why}
	var ok bool
	c.Incarnation, ok = wire.IncarnationAfter(after, c.Time)
	if !ok {
		if isAboutToPass(c.Time, after) {
			return false
		}
		n.Log.Warn("this node's clock does not fit the history, and cannot number the next one", "clock", now, "history", after)
	}
	c.Incarnation = min(c.Incarnation, highest)
	if !pace.Sleep(ctx, c.Time.Sub(now)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	_, _ = n.propose(ctx, n.Ledger.ProposeFollowing, exchange.Command{BeginIncarnation: &c}) // the state says how that went
	incarnation, _ := n.incarnation()
	return incarnation > after
}

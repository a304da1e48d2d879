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
	historyPoll = 50 * time.Millisecond
	// historyClockWait is how long a node waits for its clock to pass a history that another clock has numbered.
	historyClockWait = 2 * time.Second
	// historySpread is the range of the random step that numbers a history if the clock is further behind than that.
	historySpread = 1 << 10
	// forkStep is the most by which a fork raises the history. That leaves the other log room for 2^33 versions of a shard,
	// and keeps a clock that is days ahead from blocking every override and restore until the others have caught up with it.
	forkStep = 1 << 12
)

func (n *Node) history() (number uint32, provisional bool) {
	n.Machine.View(func(s *exchange.State) { number, provisional = s.History, s.HistoryIsProvisional })
	return number, provisional
}

func (n *Node) historyIsProvisional() bool {
	_, provisional := n.history()
	return provisional
}

// keepHistory begins a new history whenever another log may have given receipts in the present one.
// Every node that knows of such a log asks, and the first to ask counts.
func (n *Node) keepHistory(ctx context.Context) {
	pace.Every(ctx, historyPoll, func() {
		if !n.Ledger.Follows() { // a side without a majority must not add to its log
			return
		}
		fork, rival := n.Ledger.Forks()
		switch history, provisional := n.history(); {
		case provisional:
			n.beginHistory(ctx, history, math.MaxUint32, "at the first start after the restore")
		case rival >= history && rival != 0:
			n.beginHistory(ctx, history, afterFork(history), "because another override had been made in the same second")
		case fork != 0 && n.beginHistory(ctx, history, afterFork(history), "because the ledger of a node differed"):
			n.Ledger.ForkAnnounced(fork)
		}
	})
}

// afterFork is the highest history that may follow another at a fork. It is random, since the other log may have met
// a fork of its own, and sites must still see a change.
func afterFork(history uint32) uint32 { return history + forkStep - rand.Uint32N(forkStep/2) }

// beginHistory says whether a later history than after has begun, at this node's request or another's.
func (n *Node) beginHistory(ctx context.Context, after, highest uint32, why string) bool {
	// The history is that of the next second, and begins only then, so that no later request can get the same number.
	now := n.WallClock().UTC()
	c := exchange.BeginHistory{After: after, Time: now.Truncate(time.Second).Add(time.Second), Why: why}
	var ok bool
	c.History, ok = wire.HistoryAt(c.Time, after)
	if !ok {
		if _, soon := wire.HistoryAt(c.Time.Add(historyClockWait), after); soon {
			return false
		}
		// A fixed step would give the same number to each cluster that is restored from the same files.
		c.History = after + 1 + rand.Uint32N(historySpread)
		n.Log.Warn("this node's clock does not fit the history, and cannot number the next one", "clock", now, "history", after)
	}
	c.History = min(c.History, highest)
	if !pace.Sleep(ctx, c.Time.Sub(now)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_, _ = n.propose(ctx, n.Ledger.ProposeFollowing, exchange.Command{BeginHistory: &c}) // the state says how that went
	history, _ := n.history()
	return history > after
}

package node

import (
	"context"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/pace"
	"github.com/lanternway/logitx/internal/wire"
)

const confirmLossesEvery = 500 * time.Millisecond

// confirmLosses finds which of the payloads that no node has are still needed. A node that lags asks for some that
// its peers have rightly freed, and learns so only when it has applied as much of the ledger as they had.
func (n *Node) confirmLosses() {
	suspects := n.Payloads.GivenUp()
	if len(suspects) > 0 {
		ctx, cancel := n.inContact()
		defer cancel()
		if n.Ledger.Barrier(ctx) != nil || !n.awaitUses(ctx) {
			return
		}
		suspects = slices.DeleteFunc(suspects, func(d wire.Digest) bool { return !n.Payloads.IsMissing(d) })
	}
	n.lost.Store(int64(len(suspects)))
}

// awaitUses waits until the payload store has been told of all that has been applied; false if ctx ends first.
func (n *Node) awaitUses(ctx context.Context) bool {
	for index := n.Machine.Mark().Index; !n.Machine.Counted(index); {
		if !pace.Sleep(ctx, watchEvery) {
			return false
		}
	}
	return true
}

package ledger

import (
	"context"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

// HandOver prepares a planned stop, so that the others need not hold an election. It returns once this node no longer
// leads, or no other can. The node goes on following and voting until Close, which also waits for the machine to be saved.
func (l *Ledger) HandOver() {
	ctx, cancel := context.WithTimeout(l.ctx, timing.PlannedStop)
	defer cancel()
	l.stopping.Store(true)
	led := l.Leads()
	l.step((*replica.Replica).Stop)
	l.poll(ctx, func(r *replica.Replica) bool {
		successorNeedsVote := led && r.Leader() == ""
		return !r.HandsOver() && !successorNeedsVote
	})
}

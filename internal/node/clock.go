package node

import (
	"context"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/pace"
)

const (
	clockStep = 250 * time.Millisecond
	// clockRetry is how soon to look again after a step that was not ours to take, or failed.
	clockRetry = 50 * time.Millisecond
)

// keepTime moves the ledger's clock while this node leads. Any node could: Advance ignores all but the first.
func (n *Node) keepTime(ctx context.Context) {
	for wait := time.Duration(0); pace.Sleep(ctx, wait); {
		if wait = clockRetry; n.Ledger.Ready() != nil || !n.Ledger.Leads() {
			continue
		}
		clock := n.Machine.Clock()
		passed := time.Since(clock.Since)
		if due := n.nextStep(); passed < due {
			wait = due - passed
		} else if n.command(exchange.Command{Step: &exchange.Step{FromMs: clock.Ms, StepMs: uint64(passed.Milliseconds())}}) == nil {
			wait = 0
		}
	}
}

// nextStep is shorter than usual when a generation is about to end, so that it ends on time.
func (n *Node) nextStep() time.Duration {
	stepMs := uint64(clockStep.Milliseconds())
	n.Machine.View(func(s *exchange.State) {
		for _, e := range s.Exchanges {
			if due := e.DueInMs(); due > 0 {
				stepMs = min(stepMs, due)
			} else {
				stepMs = min(stepMs, uint64(time.Duration(e.GenerationPeriod).Milliseconds()/4))
			}
		}
	})
	return time.Duration(max(stepMs, 10)) * time.Millisecond
}

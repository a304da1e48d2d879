package node

import (
	"context"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
)

const (
	clockStep   = 250 * time.Millisecond
	longestStep = exchange.MaxStepMs * time.Millisecond * 9 / 10
	// clockRetry is how soon to look again after a step that was not ours to take, or failed.
	clockRetry = 50 * time.Millisecond
)

// keepTime moves the ledger's clock while this node leads. Any node could: Advance ignores all but the first.
// The node need not be in sync, since it may take the space that only the clock can free to get there.
func (n *Node) keepTime(ctx context.Context) {
	step := clockStep
	for wait := time.Duration(0); pace.Sleep(ctx, wait); {
		if wait = clockRetry; !n.Ledger.Follows() || !n.Ledger.Leads() {
			continue
		}
		clock := n.Machine.Clock()
		passed := time.Since(clock.Since)
		if due := n.nextStep(step); passed < due {
			wait = due - passed
		} else if n.commandFollowing(ctx, exchange.Command{Tick: n.tick(clock.Ms, passed)}) == nil {
			// The time that a step takes to commit is lost to the clock. A slow disk would so keep payloads for longer, and grow slower.
			took := time.Since(clock.Since) - passed
			wait, step = 0, min(max(clockStep, 20*took), longestStep)
		}
	}
}

// tick has the time of day only if the ledger's clock has drifted from it. The other nodes are asked only then.
func (n *Node) tick(fromMs uint64, passed time.Duration) *exchange.Tick {
	step := exchange.Tick{FromMs: fromMs, StepMs: uint64(passed.Milliseconds())}
	hasDrifted := func(now time.Time) (drifted bool) {
		n.Machine.View(func(s *exchange.State) { drifted = s.NeedsClockMark(step, now.Unix()) })
		return drifted
	}
	if hasDrifted(n.WallClock()) {
		if now := n.WallClock().Add(-n.recentClockError()); hasDrifted(now) {
			step.UnixS = now.Unix()
		}
	}
	return &step
}

// nextStep is shorter than usual when a generation is about to end, so that it ends on time.
func (n *Node) nextStep(usual time.Duration) time.Duration {
	stepMs := uint64(usual.Milliseconds())
	n.Machine.View(func(s *exchange.State) {
		for _, e := range s.Existing() {
			if due := e.DueInMs(); due > 0 {
				stepMs = min(stepMs, due)
			} else {
				stepMs = min(stepMs, uint64(time.Duration(e.GenerationPeriod).Milliseconds()/4))
			}
		}
	})
	return time.Duration(max(stepMs, 10)) * time.Millisecond
}

package fsm

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/wire"
)

// Nodes cut the log into batches at different places. One that left a check out could not compare it with a peer that lags.
func TestEveryCheckOfABatchIsReported(t *testing.T) {
	const steps, stepMs = 3, 250
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	r.TakeChecks()
	var entries []ledger.Entry
	for i := range uint64(steps) {
		r.index++
		step := exchange.Command{Tick: &exchange.Tick{FromMs: i * stepMs, StepMs: stepMs}}
		entries = append(entries, ledger.Entry{Index: r.index, Command: step.Encode(), Membership: r.members})
	}
	r.Apply(entries, ledger.Mark{Index: r.index, Opaque: replica.Mark{Membership: r.members}.Encode()})
	if checks := r.TakeChecks(); len(checks) != steps || checks[0].Number != 1 || checks[steps-1].Number != steps {
		t.Errorf("%d steps gave the checks %v", steps, checks)
	}
}

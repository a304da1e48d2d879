package exchange

import (
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestASensitivityNeedsLevel3AndOutlastsOtherChanges(t *testing.T) {
	r := newRollOut(t, wire.Level2)
	set := func(percent uint32) *wire.Refusal {
		return r.adminOp(AdminOp{Change: &wire.ExchangeChange{SensitivityPercent: &percent}}).Refusal
	}
	if refusal := set(90); refusal == nil || refusal.Reason != wire.NeedsUpgrade {
		t.Errorf("at level 2, a sensitivity got %v", refusal)
	}
	r.Apply(Command{SetLevel: &SetLevel{Level: wire.Level3}})
	if refusal := set(100); refusal == nil || refusal.Reason != wire.Malformed {
		t.Errorf("a sensitivity of 100%% got %v", refusal)
	}
	for _, percent := range []uint32{90, 0} {
		if set(percent) != nil || r.setParticipation(percent/10) != nil || r.x().SensitivityPercent != percent {
			t.Errorf("the sensitivity is %d, want %d", r.x().SensitivityPercent, percent)
		}
	}
}

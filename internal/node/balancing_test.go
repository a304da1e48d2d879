package node

import (
	"testing"

	"github.com/lanternway/logitx/internal/node/balance"
	"github.com/lanternway/logitx/internal/wire"
)

func TestANodeWithAFullDiskIsAbsentToThePlannerInAnyState(t *testing.T) {
	for _, s := range []wire.NodeStatus{{State: wire.NodeHealthy, DiskFull: true}, {State: wire.NodeCatchingUp, DiskFull: true}} {
		if got := conditionOf(s); got != balance.Absent {
			t.Errorf("a full node that is %s has the condition %d", s.State, got)
		}
	}
}

package torture

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/test/lab/cluster"
)

// The journal cites this seed for receipts that reads starved on a narrow link, so no later kind of fault may be added to it.
func TestTheSeedWithANarrowMajorityKeepsItsFaults(t *testing.T) {
	var kinds []cluster.Kind
	for _, f := range NewSchedule(940041).Faults {
		kinds = append(kinds, f.Do)
	}
	want := []cluster.Kind{cluster.Rollback, cluster.NoDescriptors, cluster.Rollback, cluster.Throttle, cluster.Wipe, cluster.CleanReboot}
	if !slices.Equal(kinds, want) {
		t.Errorf("the faults are %v, want %v", kinds, want)
	}
}

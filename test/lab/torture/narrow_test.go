package torture

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// Seed 220106007 meets this only when its last challenge falls within its throttle. The labels are 5.6 MB, which is under a tenth
// of what the two healthy nodes' links can send in the time.
func TestVirtualLabelsCanBeReadWhileEveryLinkIsNarrowAndOneNodeRepairs(t *testing.T) {
	t.Parallel()
	from := NewSchedule(220106007)
	s := Schedule{Seed: from.Seed, Name: Random, Workload: from.Workload, KeepLogBytes: from.KeepLogBytes, Lists: from.Lists, MarkerOnDevice: true}
	s.Faults = []cluster.Fault{
		{At: 500 * time.Millisecond, For: 5 * time.Second, Do: cluster.Throttle, Target: cluster.All, Kbit: 20_000},
		{At: time.Second, For: 200 * time.Millisecond, Do: cluster.Wipe, Target: "3"},
	}
	s.ChallengeAt = 4 * time.Second
	virtual.Test(t, func(t *testing.T) {
		o, err := Play(t.Context(), s, Options{KeepDir: t.TempDir()})
		if err != nil || o.ChallengesAmidFaults == 0 || len(o.Violations) > 0 {
			t.Errorf("%v, after %d challenges: %+v", err, o.ChallengesAmidFaults, o.Violations)
		}
	})
}

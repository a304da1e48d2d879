package torture

import (
	"testing"
	"time"
)

func TestADisasterEndsAsThePlanOfItsOverrideSays(t *testing.T) {
	for disaster, seed := range map[Disaster]uint64{LostMajority: 1, Divergence: FirstZoned + 1} {
		t.Run(string(disaster), func(t *testing.T) {
			t.Parallel()
			// The schedule's own faults are left out, so that the disaster comes at once.
			s := NewSchedule(seed)
			s.Disaster = disaster
			s.Faults = nil
			s.ChallengeAt = 0
			s.WithdrawAt = 0
			s.Workload.Events = nil
			s.Workload.Duration = time.Second
			if o := playHere(t, s, nil); len(o.Violations) > 0 || o.Disaster != disaster {
				t.Errorf("%+v", o)
			}
		})
	}
}

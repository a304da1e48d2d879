package torture

import (
	"fmt"
	"testing"
	"time"
)

func TestSitesAreMutedWhileNodesFailUnderLoad(t *testing.T) {
	for _, seed := range []uint64{2, FirstZoned + 2} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := NewSchedule(seed)
			s.MuteAt = 2 * time.Second
			if o := playHere(t, s, nil); len(o.Violations) > 0 {
				t.Errorf("%+v", o)
			}
		})
	}
}

package health

import (
	"testing"
	"testing/synctest"
	"time"
)

// The repair gives way on a node that is busy.
func TestADiskIsBusyOnlyWhileItsWritesTakeLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.verdict.Store(new(verdict))
		for _, took := range []time.Duration{2 * busyDiskAfter, busyDiskAfter / 2} {
			piece := table.Store.Begin()
			time.Sleep(took)
			piece.Done()
			if busy := table.Busy(); busy != (took > busyDiskAfter) {
				t.Errorf("after a write of %v, busy is %t", took, busy)
			}
		}
	})
}

func TestANodeIsBusyWhileSitesWaitAtAPeerThatIsNotSlow(t *testing.T) {
	for name, test := range map[string]struct {
		peer Link
		want bool
	}{
		"sites often wait":  {Link{Answers: true, theirs: row{CrowdedPercent: 50}}, true},
		"they seldom do":    {Link{Answers: true, theirs: row{CrowdedPercent: 10}}, false},
		"the peer is slow":  {Link{Answers: true, theirs: row{CrowdedPercent: 100, Slow: true}}, false},
		"the peer has died": {Link{theirs: row{CrowdedPercent: 100}}, false},
	} {
		table := new(Table)
		table.verdict.Store(&verdict{sitesWait: Sample{Links: []Link{test.peer}}.sitesWait(row{})})
		if table.Busy() != test.want {
			t.Errorf("%s: busy is %t", name, table.Busy())
		}
	}
}

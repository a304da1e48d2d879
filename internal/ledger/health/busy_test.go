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

package copies

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// batchesAtOnce runs batches on a node that is busy or not, and then counts how many may begin together.
func batchesAtOnce(p *repairPace, busy, counted bool) int {
	for range repairWorkers {
		p.begin()
		p.note(busy, counted)
		p.end()
	}
	var begun atomic.Int32
	finish := make(chan struct{})
	for range 2 * repairWorkers {
		go func() {
			p.begin()
			begun.Add(1)
			<-finish
			p.end()
		}()
	}
	synctest.Wait()
	count := int(begun.Load())
	close(finish)
	synctest.Wait()
	return count
}

func TestRepairGivesWayOnlyOnABusyDiskThatReceiptsMayNeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newRepairPace()
		for _, step := range []struct {
			name    string
			busy    bool
			counted bool
			want    int
		}{
			{"in sync, with a busy disk", true, true, 1},
			{"in sync, with capacity to spare", false, true, repairWorkers},
			{"catching up, with a busy disk", true, false, repairWorkers},
		} {
			if got := batchesAtOnce(p, step.busy, step.counted); got != step.want {
				t.Errorf("%s: %d batches at once, want %d", step.name, got, step.want)
			}
		}
	})
}

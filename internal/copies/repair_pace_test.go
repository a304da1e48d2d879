package copies

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// batchesAtOnce runs batches whose syncs take so long, and then counts how many may begin together.
func batchesAtOnce(p *repairPace, waited time.Duration, counted bool) int {
	for range repairWorkers {
		p.begin()
		p.note(waited, counted)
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
			waited  time.Duration
			counted bool
			want    int
		}{
			{"in sync, with a busy disk", 2 * busyDiskAfter, true, 1},
			{"in sync, with capacity to spare", busyDiskAfter / 2, true, repairWorkers},
			{"catching up, with a busy disk", 2 * busyDiskAfter, false, repairWorkers},
		} {
			if got := batchesAtOnce(p, step.waited, step.counted); got != step.want {
				t.Errorf("%s: %d batches at once, want %d", step.name, got, step.want)
			}
		}
	})
}

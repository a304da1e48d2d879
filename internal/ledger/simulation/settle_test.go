package simulation

import (
	"testing"
	"time"
)

// The disks are slow enough that a receipt which did not wait for the second sync would be seen before it.
func TestNoReceiptIsGivenBeforeAMajorityHasSavedItsCommit(t *testing.T) {
	for _, size := range []int{3, 5} {
		w := newWorld(*first, size, "")
		if err := w.play(func(w *world) {
			w.settle(10 * time.Second)
			w.run(time.Second)
			leader := w.leader()
			for _, n := range without(w.nodes, leader) {
				n.syncTime = 100 * ms
			}
			for _, n := range w.nodes {
				w.awaitAnswers(5*time.Second, n)
				saved := 0
				for _, other := range w.nodes {
					if other.disk.log.Commit >= w.uploads[len(w.uploads)-1].index {
						saved++
					}
				}
				if 2*saved <= size {
					w.fail("unsettled", "%s gave a receipt that only %d of %d disks know to be committed", n.Name, saved, size)
				}
				w.run(time.Second)
			}
		}); err != nil {
			t.Error(err)
		}
	}
}

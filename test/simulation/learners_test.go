package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestANodeWithoutAVoteSyncsItsLogSeldomAndLosesNothingByAPowerCut(t *testing.T) {
	if err := newZonedWorld(*first, 6, 3, "").play(func(w *world) {
		w.load(10)
		w.settle(10 * time.Second)
		learner := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return !slices.Contains(w.voters(), n) })]
		syncs, stamp, answers := 0, learner.disk.stamp, learner.process.answers
		w.runUntil(2*time.Second, func() bool {
			if learner.disk.stamp != stamp {
				syncs, stamp = syncs+1, learner.disk.stamp
			}
			return false
		})
		if answers = learner.process.answers - answers; syncs < 4 || syncs > 10 || answers < 150 {
			t.Errorf("in 2 s, it synced %d times and answered %d reads", syncs, answers)
		}
		learner.powerCut()
		learner.start()
		w.settle(10 * time.Second)
	}); err != nil {
		t.Fatal(err)
	}
}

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

// One follower may know of a commit that the next leader does not. It can apply that entry only once the leader has
// committed one of its own, so it must take that one however long its log is.
func TestAFollowerWithALongLogTakesTheEntryThatSettlesIt(t *testing.T) {
	for cutAfter := time.Duration(0); cutAfter < 80*ms; cutAfter += 4 * ms {
		w := newWorld(*first+uint64(cutAfter/ms), 5, "")
		w.delay = 10 * ms
		if err := w.play(func(w *world) {
			w.settle(10 * time.Second)
			w.run(time.Second)
			leader := w.leader()
			others := without(w.nodes, leader)
			uninformed, doomed, informed := others[:2], others[2], others[3] // the first in this order stand for election first
			informed.process.replica.KeepBytes = 1
			leader.process.do(leader.process.upload)
			w.run(cutAfter)
			w.cut([]*node{leader}, others[:3])
			w.run(30 * ms)
			leader.kill()
			doomed.kill()
			w.awaitAnswers(5*time.Second, uninformed...)
		}); err != nil {
			t.Errorf("cut after %v: %v", cutAfter, err)
		}
	}
}

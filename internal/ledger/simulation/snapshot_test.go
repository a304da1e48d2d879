package simulation

import (
	"slices"
	"testing"
	"time"
)

// A follower that catches up by a snapshot never sees the entries that it stands for, though its own proposals may be among them.
func TestAProposalThatASnapshotCoversIsAnsweredAtOnce(t *testing.T) {
	var waits []time.Duration
	for seed := range uint64(20) {
		w := newWorld(seed, 3, "")
		w.keepBytes = 1 << 10
		if err := w.play(func(w *world) {
			w.settle(10 * time.Second)
			w.run(time.Second)
			leader := w.leader()
			follower := w.nodes[(slices.Index(w.nodes, leader)+1)%3].process
			way := w.way(leader, follower.node)
			way.losesEntries = true
			floor := w.unique()
			follower.do(follower.upload)
			w.run(50 * ms)
			committed := uint64(len(w.history))
			for range 20 { // until the leader's log has moved on
				for range 10 {
					leader.process.do(leader.process.upload)
				}
				w.run(10 * ms)
			}
			w.run(200 * ms)
			way.losesEntries = false
			if !w.runUntil(time.Second, func() bool { return follower.mark.At.Index >= committed }) || follower.receiptFor > floor {
				return // it has not caught up by a snapshot
			}
			restoredAt := w.now
			w.runUntil(5*time.Second, func() bool { return follower.receiptFor > floor })
			waits = append(waits, w.now-restoredAt)
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if len(waits) == 0 {
		t.Fatal("no follower took a snapshot")
	}
	if longest := slices.Max(waits); longest > 400*ms {
		t.Errorf("in %d runs, the answer came up to %v after the snapshot", len(waits), longest)
	}
}

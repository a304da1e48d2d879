package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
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
			committed := uint64(len(w.incarnation))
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

// snapshotStream is the stream of a seed's random numbers from which the lengths of its snapshots are drawn.
const snapshotStream = 1

// sendLongSnapshot takes up to some seconds, in which the sender may count as slow, and the lead may move.
// The snapshot breaks off if either process has ended by then, or the way between them is cut.
func (p *process) sendLongSnapshot(offer replica.Offer) {
	w, mark, received := p.w, p.mark, offer
	received.Address = p.Address()
	takes := time.Duration(w.longSnapshots.Int64N(int64(4 * time.Second)))
	w.logf("%s offers %s a snapshot of entry %d, which takes %v", p.Name, offer.Address.Name, mark.At.Index, takes)
	crowding := w.longSnapshots.IntN(2)
	var receiver *process
	var over, taken bool
	w.send(p.node, w.at(offer.Address), false, func(to *process) {
		receiver = to
		to.toMachine(func() {
			if !to.replica.WantsSnapshot(received, mark) {
				over = true
				return
			}
			to.restoring = true
			p.crowding += crowding
			w.after(takes, func() { p.crowding -= crowding })
			to.after(takes, func() {
				over = true
				taken = p.process == p && w.way(p.node, to.node).cuts == 0
				if taken {
					to.restore(received, mark)
				} else {
					to.replica.RestoreFailed()
				}
				to.restoring = false
				to.runMachineJobs()
			})
		})
	})
	var poll func()
	poll = func() {
		if receiver != nil && receiver.process == receiver && !over {
			p.after(100*ms, poll)
			return
		}
		delete(p.offers, offer.To)
		p.replica.SnapshotSent(offer, taken)
	}
	p.after(2*w.delay+300*ms, poll)
}

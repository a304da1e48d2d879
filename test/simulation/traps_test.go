package simulation

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// These windows are too narrow for random faults to find.

func TestSoleVoterReadsNothingBeforeItHasCommitted(t *testing.T) {
	eachSeed(t, 1, ms, func(w *world, n *node, _ []*node) {
		n.kill()
		n.syncTime = 200 * ms
		n.start()
		n.process.do(n.process.read)
		w.settle(5 * time.Second)
	})
}

func TestCandidateLeadsOnlyOnceItsTermIsDurable(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, _ *node, _ []*node) {
		for _, n := range w.nodes {
			n.kill()
			n.start()
		}
		w.run(10 * ms)
		w.nodes[0].syncTime = 2 * time.Second // it has the first turn
		w.settle(20 * time.Second)
	})
}

func TestVoterThatForgetsARemovalIsReminded(t *testing.T) {
	eachSeed(t, 2, ms, func(w *world, leader *node, others []*node) {
		leader.syncTime = 150 * ms
		leader.process.replica.Ask(&roster.Change{Verb: roster.Remove, Node: others[0].Member})
		if !w.runUntil(5*time.Second, func() bool { return len(others[0].process.replica.Status().Members) == 1 }) {
			w.stuck("no removal")
		}
		leader.kill()
		leader.start()
		w.settle(10 * time.Second)
	})
}

// A leader commits a promotion with the old voter, and what follows with the new one, which never hears of either.
func TestNewVoterIsNotCountedBeforeItKnows(t *testing.T) {
	eachSeed(t, 2, ms, func(w *world, leader *node, others []*node) {
		old, fresh := others[0], w.newNode("c")
		old.syncTime = 200 * ms
		fresh.start()
		leader.process.replica.Ask(&roster.Change{Verb: roster.Add, Node: fresh.Member})
		var backup disk
		if !w.runUntil(10*time.Second, func() bool {
			promotes := func(e *pb.Entry) bool { m := replica.MembershipOf(e); return m != nil && len(m.Voters()) == 3 }
			if slices.ContainsFunc(leader.disk.log.Entries, promotes) {
				return true
			}
			backup = leader.disk.clone()
			return false
		}) {
			w.stuck("no promotion")
		}
		healOld := w.cut([]*node{leader}, []*node{old})
		leader.process.do(func() { leader.process.replica.Propose(make([]byte, 8)) })
		w.run(20 * ms)
		healFresh := w.cut([]*node{leader}, []*node{fresh})
		w.run(500 * ms)
		leader.replaceDisk(backup)
		for _, n := range w.nodes {
			n.powerCut()
			n.start()
		}
		healOld()
		healFresh()
		w.settle(30 * time.Second)
	})
}

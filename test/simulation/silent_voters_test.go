package simulation

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// vouchUntilAnswers repeats a true word for each node, since one that comes too early is refused.
func (w *world) vouchUntilAnswers(nodes ...*node) {
	for range 5 {
		w.run(4 * time.Second)
		for _, n := range nodes {
			_ = n.vouch(replica.Vouch{Stopped: n.stoppedHolders()})
		}
	}
	w.awaitAnswers(20*time.Second, nodes...)
}

// All lose power while a new node's promotion is in a log, and the new node stays dead.
func TestAVouchBesideADeadNodeWhosePromotionIsPending(t *testing.T) {
	eachSeed(t, 3, 40*ms, func(w *world, leader *node, _ []*node) {
		old, fresh, p := slices.Clone(w.nodes), w.newNode("d"), leader.process
		fresh.start()
		p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Add, Node: fresh.Member}) })
		promotes := func(e *pb.Entry) bool { m := replica.MembershipOf(e); return m != nil && len(m.Voters()) == 4 }
		w.runUntil(time.Minute, func() bool { return slices.ContainsFunc(leader.disk.log.Entries, promotes) })
		fresh.powerCut()
		w.rebootAll(old)
		w.vouchUntilAnswers(old...)
	})
}

// After a power cut x hears one of the others, and then nothing more, while they still hear it and each other.
func TestAVouchBesideANodeThatHasGoneDeaf(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, x *node, others []*node) {
		others[1].powerCut()
		w.rebootAll([]*node{x, others[0]})
		w.run(3 * time.Second)
		w.cut(others, []*node{x})
		others[1].start()
		w.vouchUntilAnswers(others...)
	})
}

func TestAVouchAsksAboutAHolderThatTheLogDoesNotShowAsAVoter(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, x *node, others []*node) {
		others[1].powerCut()
		x.powerCut()
		x.disk.notes.Holder = "d"
		w.rebootAll([]*node{x, others[0]})
		w.run(5 * time.Second)
		if needed, _, err := x.process.replica.PlanVouch(); err != nil || !slices.Equal(needed.Stopped, []string{"d"}) {
			w.fail("vouched", "the operator is asked about %v, and the error is %v", needed.Stopped, err)
		}
	})
}

// The case that replaceDisk keeps inside the fault model.
func TestASecondRestoreBesideAMarkerThatWasPutBack(t *testing.T) {
	if _, err := playRandom(625011299, ""); err != nil {
		t.Error(err)
	}
}

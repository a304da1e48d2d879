package simulation

import (
	"slices"
	"testing"
	"time"
)

// hangUnnoticed stops a node's log as a full disk does, which the judge of health does not take for slowness.
func (n *node) hangUnnoticed() {
	n.syncTime = time.Hour
	var forget func()
	forget = func() {
		if p := n.process; p != nil {
			p.syncBegan = n.w.now
		}
		n.w.after(10*ms, forget)
	}
	forget()
}

// termsWithin says how many terms begin at a node in some time.
func (w *world) termsWithin(d time.Duration, n *node) uint64 {
	before := n.disk.log.Term
	w.run(d)
	return n.disk.log.Term - before
}

func TestALeaderThatCannotWriteGivesWayToAFollowerThatItCannotHear(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		leader.hangUnnoticed()
		w.separate(leader, others[0])
		w.awaitAnswers(4*time.Second, others...)
	})
}

func TestALeaderWhoseOnlyMajorityHasAHungDiskGivesWay(t *testing.T) {
	eachSeed(t, 5, ms, func(w *world, leader *node, others []*node) {
		others[0].hangUnnoticed()
		w.separate(leader, others[2])
		w.separate(leader, others[3])
		w.awaitAnswers(8*time.Second, others[1:]...) // which leaves time for a split vote
	})
}

func TestANewLeaderWhoseOnlyMajorityHasAHungDiskGivesWay(t *testing.T) {
	eachSeed(t, 5, 100*ms, func(w *world, former *node, _ []*node) {
		leads := func(n *node) bool { return n.process.replica.Leads() }
		former.kill()
		former.start()
		if !w.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(w.nodes, leads) }) {
			w.fail("election", "no node leads")
		}
		leader := w.nodes[slices.IndexFunc(w.nodes, leads)]
		others := without(w.nodes, leader)
		others[0].hangUnnoticed()
		w.separate(leader, others[2])
		w.separate(leader, others[3])
		w.awaitAnswers(40*time.Second, others[1:]...)
	})
}

func TestALeaderOfFiveThatLosesOneLinkBesideTwoHungDisksGivesWay(t *testing.T) {
	loseOneLinkBesideTwoHungDisks(t, 20*time.Second)
}

func TestALeaderOfFiveThatLosesOneLinkBesideTwoHungDisksGivesWayInTime(t *testing.T) {
	loseOneLinkBesideTwoHungDisks(t, 3*time.Second)
}

func loseOneLinkBesideTwoHungDisks(t *testing.T, limit time.Duration) {
	eachSeed(t, 5, ms, func(w *world, leader *node, others []*node) {
		leader.hangUnnoticed()
		others[0].hangUnnoticed()
		w.separate(leader, others[1])
		w.awaitAnswers(limit, others[1:]...)
	})
}

// The roll call lets the follower follow only a later term.
func TestAPowerCutBesideANodeThatCannotWriteIsNoLastingOutage(t *testing.T) {
	cutPowerBesideANodeThatCannotWrite(t, 20*time.Second)
}

func TestAnswersResumeInTimeAfterAPowerCutBesideANodeThatCannotWrite(t *testing.T) {
	cutPowerBesideANodeThatCannotWrite(t, 3*time.Second)
}

func cutPowerBesideANodeThatCannotWrite(t *testing.T, limit time.Duration) {
	for name, leaderHangs := range map[string]bool{"it leads": true, "it follows": false} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, ms, func(w *world, healthy *node, others []*node) {
				rebooting, hung := others[0], others[1]
				if leaderHangs {
					healthy, hung = hung, healthy
				}
				w.repairsInTurn = true
				hung.hangUnnoticed()
				w.run(2 * time.Second)
				rebooting.powerCut()
				w.run(time.Second)
				rebooting.start()
				w.awaitAnswers(limit, healthy, rebooting)
			})
		})
	}
}

func TestALeaderStaysWhenTheVoterThatItWaitsForComesBack(t *testing.T) {
	for _, size := range []int{3, 5} {
		eachSeed(t, size, ms, func(w *world, leader *node, others []*node) {
			away := others[0]
			others[1].hangUnnoticed()
			if size == 5 {
				others[2].powerCut()
				away.kill()
			} else {
				w.stopCleanly(0, away)
				away.powerCut()
			}
			w.run(12 * time.Second)
			away.start()
			if terms := w.termsWithin(8*time.Second, leader); terms > 0 || !leader.process.replica.Leads() {
				w.fail("churn", "the leader gave up its term")
			}
			w.awaitAnswers(5*time.Second, leader)
		})
	}
}

// catchUpHeadStart is how long needSnapshot lets its node run.
const catchUpHeadStart = 2 * time.Second

// needSnapshot has a follower come back from a power cut so late that it needs a snapshot, which some nodes cannot give it.
func (w *world) needSnapshot(n *node, failing ...*node) {
	for _, from := range failing {
		w.way(from, n).losesSnapshots = true
	}
	n.powerCut()
	for _, other := range w.nodes {
		if p := other.process; p != nil {
			p.replica.KeepBytes = 1 << 10
		}
	}
	w.run(20 * time.Second)
	for _, other := range without(w.nodes, n) {
		if other.disk.log.Base.Index <= n.disk.log.Base.Index+uint64(len(n.disk.log.Entries)) {
			w.fail("snapshot", "%s can bring the node up to date without one", other.Name)
		}
	}
	n.start()
	w.run(catchUpHeadStart)
}

func TestALeaderWhoseEntriesAreLostGivesWayWhileANodeCatchesUp(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		w.needSnapshot(others[0], leader)
		w.separate(leader, others[0])
		w.way(leader, others[1]).losesEntries = true
		w.awaitAnswers(15*time.Second, others...)
	})
}

func TestALeaderWhoseSnapshotsFailLetsAnotherTry(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		w.needSnapshot(others[0], leader)
		w.awaitAnswers(15*time.Second, others...)
	})
}

// Snapshots are small here, and had the leader died, the next one's would have arrived at once.
func TestALeaderWhoseSnapshotsFailLetsAnotherTryInTime(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		w.repairsInTurn = true
		w.needSnapshot(others[0], leader)
		w.awaitAnswers(3*time.Second-catchUpHeadStart, others...)
	})
}

func TestALeaderWhoseSnapshotsFailDoesNotHandOverToOneThatCannotReachTheNode(t *testing.T) {
	for _, size := range []int{3, 5} {
		eachSeed(t, size, ms, func(w *world, leader *node, others []*node) {
			behind := others[0]
			for _, other := range others[1:] {
				w.separate(other, behind)
			}
			w.needSnapshot(behind, leader)
			w.run(6 * time.Second)
			w.way(leader, behind).losesSnapshots = false
			if !w.runUntil(10*time.Second, func() bool { return behind.process.mark.At.Index >= leader.disk.log.Base.Index }) {
				w.fail("snapshot", "the node was left behind")
			}
		})
	}
}

func TestTheLeadSettlesIfNoSnapshotCanBeTaken(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		w.needSnapshot(others[0], leader, others[1])
		if terms := w.termsWithin(30*time.Second, leader); terms > 2 {
			w.fail("churn", "%d terms began", terms)
		}
		w.awaitAnswers(time.Second, leader, others[1])
	})
}

func TestTheLeaderStaysIfEveryDiskIsSlowBesideADeadNode(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, size := range []int{3, 5} {
		eachSeed(t, size, ms, func(w *world, leader *node, others []*node) {
			others[0].powerCut()
			for _, n := range w.nodes {
				n.syncTime = 1500 * ms
			}
			committed := len(w.incarnation)
			if terms := w.termsWithin(20*time.Second, leader); terms > 0 || len(w.incarnation) == committed {
				w.fail("churn", "%d terms began, and %d entries were committed", terms, len(w.incarnation)-committed)
			}
		})
	}
}

func TestANodeWithoutAVoteThatRebootsOutOfTheLeadersReachIsReadmitted(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	err := newZonedWorld(1, 6, 3, "").play(func(w *world) {
		w.load(50)
		w.settle(10 * time.Second)
		leader := w.leader()
		rebooting := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool {
			member, _ := w.membership.Named(n.Name)
			return !member.Voter && n.Zone != leader.Zone
		})]
		w.separate(leader, rebooting)
		w.rebootCleanly(0, rebooting)
		if !w.runUntil(20*time.Second, func() bool { _, healthy := rebooting.process.replica.Healthy(); return healthy }) {
			w.fail("fenced", "the node was not readmitted")
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}

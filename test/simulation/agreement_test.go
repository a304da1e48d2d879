package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/fence"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// check stands in for the hash of the machine's state. It is made at every entry, and a flaw makes it differ for good.
func (p *process) check() {
	p.replica.Checked([]replica.Check{{Number: p.mark.At.Index, Hash: p.mark.LogHash ^ p.disk.flaw}})
}

func (n *node) outvoted() bool { return n.disk.divergence.Outvoted }

func (n *node) diverged() bool { return n.process.replica.Condition() == replica.Diverged }

// fork has b and c commit for a while without their leader a. Then c dies, and b returns with a disk and a rollback marker from
// before, which the fence cannot see. It returns once a and b are serving, in the term that b and c had.
func (w *world) fork(a, b, c *node, apart time.Duration) {
	w.divergent = true
	disk, marker := b.disk.clone(), b.marker
	a.kill()
	w.awaitAnswers(5*time.Second, b, c)
	w.run(apart)
	b.kill()
	c.kill()
	// What the dead c has sent to the dead b can never reach b's next process, which has connections of its own.
	w.way(c, b).resets++
	b.disk, b.marker = disk, marker
	a.start()
	b.start()
	w.awaitAnswers(10*time.Second, a, b)
}

// wantOutvoted demands that a node stops for good, and that until then it neither answers nor loses an entry.
func (w *world) wantOutvoted(n *node) {
	before := n.disk.clone()
	n.start()
	if !w.runUntil(10*time.Second, func() bool { return n.outvoted() || n.ready() }) || n.ready() {
		w.fail("diverged", "%s was not outvoted, or answered first", n.Name)
	}
	last := before.log.Entries[len(before.log.Entries)-1]
	if entries := n.disk.log.Entries; !slices.Contains(entries, last) || n.disk.machine.At.Index > last.GetIndex() {
		w.fail("diverged", "the disk of %s was overwritten", n.Name)
	}
}

func (w *world) wantServing(nodes ...*node) {
	w.run(3 * time.Second)
	w.awaitAnswers(5*time.Second, nodes...)
}

func TestANodeFromAnotherForkIsOutvotedBeforeItAnswers(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for name, c := range map[string]struct {
		// apart is how long the forgotten fork lasted, and later how long the other has when the node returns.
		apart, later time.Duration
		keepBytes    int
	}{
		"its log is longer":          {apart: 5 * time.Second, keepBytes: 1 << 20},
		"its log is shorter":         {later: 5 * time.Second, keepBytes: 1 << 20},
		"the logs are about as long": {apart: time.Second, later: time.Second, keepBytes: 1 << 20},
		"it would need a snapshot":   {later: 10 * time.Second, keepBytes: 2 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 3, ms, func(w *world, a *node, others []*node) {
				w.keepBytes = c.keepBytes
				w.fork(a, others[0], others[1], c.apart)
				w.run(c.later)
				w.wantOutvoted(others[1])
				w.wantServing(a, others[0])
			})
		})
	}
}

// Only the entries themselves can show the fork here, and Raft would take them for the leader's.
func TestEntriesOfAnotherForkAreFoundEvenIfUncommitted(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, a *node, others []*node) {
		b, c := others[0], others[1]
		old := c.disk.clone()
		w.fork(a, b, c, time.Second)
		c.disk.log.Commit, c.disk.machine = old.log.Commit, old.machine
		last := c.disk.log.Entries[len(c.disk.log.Entries)-1]
		if a.process.replica.Status().Term != last.GetTerm() {
			return // Raft can tell these logs apart, and rightly drops what was never known to be committed
		}
		w.run(3 * time.Second)
		w.wantOutvoted(c)
	})
}

func TestTwoForksWaitForTheThirdNode(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, a *node, others []*node) {
		b, c := others[0], others[1]
		w.fork(a, b, c, time.Second)
		b.kill()
		c.start()
		w.silent(a, c)
		if !a.diverged() || !c.diverged() || a.outvoted() || c.outvoted() {
			w.fail("diverged", "two nodes that differ must both say so, and neither is outvoted")
		}
		b.start()
		w.wantOutvoted(c)
		w.wantServing(a, b)
	})
}

func (w *world) awaitOutvoted(n *node) {
	if !w.runUntil(5*time.Second, n.outvoted) {
		w.fail("diverged", "%s was not outvoted", n.Name)
	}
}

func TestAStateThatDiffersIsOutvoted(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, size := range []int{3, 5} {
		for _, ofLeader := range []bool{false, true} {
			eachSeed(t, size, ms, func(w *world, leader *node, others []*node) {
				w.divergent = true
				flawed := others[0]
				if ofLeader {
					flawed = leader
				}
				flawed.disk.flaw = 1
				w.awaitOutvoted(flawed)
				w.wantServing(slices.DeleteFunc(w.members(), func(n *node) bool { return n == flawed })...)
				flawed.replaceDisk(blankDisk())
				flawed.start()
				w.settle(20 * time.Second)
			})
		}
	}
}

func TestANodeWithoutAVoteIsCheckedToo(t *testing.T) {
	w := newZonedWorld(*first, 6, 3, "")
	if err := w.play(func(w *world) {
		w.load(50)
		w.settle(10 * time.Second)
		w.divergent = true
		voters := w.voters()
		flawed := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return !slices.Contains(voters, n) })]
		flawed.disk.flaw = 1
		w.awaitOutvoted(flawed)
	}); err != nil {
		t.Fatal(err)
	}
}

func TestTwoStatesThatDifferWaitEvenAcrossRestartsUntilALaggingNodeDecides(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		w.divergent = true
		healthy, lagging := others[0], others[1]
		lagging.kill()
		w.run(time.Second)
		leader.disk.flaw = 1
		w.silent(leader, healthy)
		for _, n := range []*node{leader, healthy} {
			n.kill()
			n.start()
		}
		if w.runUntil(5*time.Second, func() bool { return leader.ready() || healthy.ready() || leader.outvoted() || healthy.outvoted() }) {
			w.fail("diverged", "a restart has settled the contest")
		}
		lagging.start()
		w.awaitOutvoted(leader)
		w.wantServing(healthy, lagging)
	})
}

func TestAllStopIfNoTwoStatesAgree(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		w.divergent = true
		others[0].disk.flaw = 1
		others[1].disk.flaw = 2
		w.silent(w.nodes...)
		if _, err := leader.process.replica.PlanOverride(); err != nil {
			w.fail("diverged", "the operator cannot choose a node: %v", err)
		}
		leader.process.do(func() { _ = leader.process.replica.Override(inDoubt, make([]byte, 8), roster.Remains{}) })
		w.awaitOutvoted(others[0])
		w.awaitOutvoted(others[1])
		w.wantServing(leader)
	})
}

func restart(nodes ...*node) {
	for _, n := range nodes {
		n.kill()
		n.start()
	}
}

// add starts a new node, and returns once it votes.
func (w *world) add(name string) *node {
	fresh := w.newNode(name)
	fresh.start()
	n := &nemesis{world: w, change: &roster.Change{Verb: roster.Add, Node: fresh.Member}}
	voted := func() bool {
		n.ask()
		return n.change == nil && w.settled()
	}
	if !w.runUntil(time.Minute, voted) {
		w.stuck(name + " never gets a vote")
	}
	return fresh
}

// A founder that goes back to when it was alone needs nobody for a majority, and knows of no peer to compare with.
func TestAFounderThatGoesOnAloneStopsWhenItHearsTheClusterThatItHadGrownInto(t *testing.T) {
	for name, c := range map[string]struct {
		// alone is how long the founder runs before the others reach it. With each readmission its epoch rises by one.
		alone        time.Duration
		readmissions int
	}{
		"it hears them at its start":       {},
		"it has served alone":              {alone: 2 * time.Second},
		"its log and its epoch are higher": {alone: 20 * time.Second, readmissions: 8},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 1, ms, func(w *world, founder *node, _ []*node) {
				disk, marker := founder.disk.clone(), founder.marker
				others := []*node{w.add("b"), w.add("c")}
				w.settle(10 * time.Second)
				founder.kill()
				heal := w.isolate(founder)
				w.awaitAnswers(5*time.Second, others...)
				restart(others...) // so that no leader remembers how far the founder's log went
				w.awaitAnswers(5*time.Second, others...)

				w.divergent = true
				founder.disk, founder.marker = disk, marker
				founder.start()
				for range c.readmissions {
					founder.kill()
					founder.marker.trust = fence.Voting
					founder.start()
					founder.process.mustHold = 0 // the oracle's payloads are those of the other history
					w.run(time.Second)
				}
				for range c.alone / (5 * ms) {
					founder.process.do(func() { founder.process.replica.Propose([]byte("filler")) })
					w.run(5 * ms)
				}
				heal()
				w.awaitOutvoted(founder)
				w.wantServing(others...)
			})
		})
	}
}

func (w *world) wantOperator(needed bool, nodes ...*node) {
	for _, n := range nodes {
		if status := n.process.replica.Status(); status.NeedsOperator != needed {
			w.fail("status", "%s says %q, and that it needs an operator: %v", n.Name, status.Why, status.NeedsOperator)
		}
	}
}

func TestNodesThatDifferSayWhetherOnlyAnOperatorCanDecide(t *testing.T) {
	t.Run("the third node is away", func(t *testing.T) {
		eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
			w.divergent = true
			others[1].kill()
			others[0].disk.flaw = 1
			w.silent(leader, others[0])
			w.wantOperator(false, leader, others[0])
		})
	})
	t.Run("the other two agree but are slow to elect a leader", func(t *testing.T) {
		eachSeed(t, 3, ms, func(w *world, a *node, others []*node) {
			b, c := others[0], others[1]
			w.fork(a, b, c, time.Second)
			w.run(time.Second)
			heal := w.cut([]*node{a, b}, []*node{a, b})
			w.run(3 * time.Second)
			c.start()
			w.silent(w.nodes...)
			w.wantOperator(false, w.nodes...)
			heal()
			w.awaitOutvoted(c)
		})
	})
	t.Run("no two states agree", func(t *testing.T) {
		eachSeed(t, 3, ms, func(w *world, _ *node, others []*node) {
			w.divergent = true
			// Both must go wrong at the same check. Otherwise the later one still agrees with the leader
			// at the check at which the earlier one differs, and the two rightly outvote it.
			if !w.runUntil(time.Second, func() bool { return others[0].process.mark.At == others[1].process.mark.At }) {
				w.stuck("the followers never stand at the same entry")
			}
			others[0].disk.flaw = 1
			others[1].disk.flaw = 2
			w.silent(w.nodes...)
			w.wantOperator(true, w.nodes...)
		})
	})
	t.Run("the third node needs a snapshot", func(t *testing.T) {
		eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
			w.divergent = true
			w.keepBytes = 2 << 10
			others[1].kill()
			restart(leader, others[0]) // from now on they trim their logs
			w.run(10 * time.Second)
			others[0].disk.flaw = 1
			w.silent(leader, others[0])
			others[1].start()
			w.run(3 * time.Second)
			w.wantOperator(true, leader, others[0])
		})
	})
	t.Run("the logs differ and the third node has lost its disk", func(t *testing.T) {
		eachSeed(t, 3, ms, func(w *world, a *node, others []*node) {
			b, c := others[0], others[1]
			w.fork(a, b, c, time.Second)
			b.replaceDisk(blankDisk())
			b.start()
			c.start()
			w.silent(w.nodes...)
			w.wantOperator(true, a, c)
		})
	})
}

// The node went down before a majority could tell it whether it was right. By now nobody remembers that check.
func TestAContestedNodeThatCanNoLongerBeComparedKeepsItsStateAndAsksForAnOperator(t *testing.T) {
	eachSeed(t, 5, ms, func(w *world, leader *node, others []*node) {
		w.divergent = true
		w.keepBytes = 2 << 10
		flawed, away := others[0], others[1]
		rest := without(w.nodes, flawed, away)
		// It hears only the leader and the flawed node, so no majority can confirm its state.
		heal := w.cut(without(rest, leader), []*node{away})
		w.run(time.Second)
		flawed.disk.flaw = 1
		if !w.runUntil(5*time.Second, away.diverged) {
			return // the flawed node was outvoted before this one had compared a check with it
		}
		away.kill()
		heal()
		w.awaitOutvoted(flawed)
		restart(rest...) // from now on they trim their logs
		w.run(10 * time.Second)
		restart(rest...) // they remember no check from before their saved states
		w.wantServing(rest...)
		away.start()
		w.wantServing(rest...)
		if !away.diverged() || away.process.mark.At.Index >= leader.disk.log.Base.Index {
			w.fail("diverged", "the state of %s has been replaced, though it may have been the wrong one", away.Name)
		}
		w.wantOperator(true, away)
	})
}

// The marker vouches for the old disk, but the leader still knows how far the node's log went.
func TestANodeThatIsRestoredWithItsMarkerUnderTheSameLeaderIsFencedAndCatchesUp(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, _ *node, others []*node) {
		w.divergent = true
		n := others[0]
		disk, marker := n.disk.clone(), n.marker
		w.run(time.Second)
		n.replaceDisk(disk)
		n.marker = marker
		n.start()
		fenced := func() bool {
			_, healthy := n.process.replica.Healthy()
			return !healthy
		}
		if !w.runUntil(time.Second, fenced) {
			w.fail("answered", "%s has not noticed that its disk is old", n.Name)
		}
		n.process.mustHold = uint64(len(w.incarnation))
		w.settle(20 * time.Second)
		if n.process.replica.Mismatches() == 0 {
			w.fail("status", "%s has not raised the alarm", n.Name)
		}
	})
}

func TestAForkIsFoundHoweverOftenTheLeaderHasChangedSince(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, elections := range []int{200, 300} {
		t.Run(fmt.Sprint(elections, " elections"), func(t *testing.T) {
			if err := newWorld(*first, 3, "").play(func(w *world) {
				w.settle(10 * time.Second)
				w.keepBytes = 2 << 10
				a := w.leader()
				others := without(w.nodes, a)
				b, c := others[0], others[1]
				w.load(500)
				w.fork(a, b, c, 2*time.Second)
				for range elections {
					restart(a, b)
					w.awaitAnswers(20*time.Second, a, b)
				}
				w.wantOutvoted(c)
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestASoundNodeRejoinsHoweverOftenTheLeaderHasChangedSince(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	if err := newWorld(*first, 3, "").play(func(w *world) {
		w.keepBytes = 2 << 10
		w.load(500)
		w.settle(10 * time.Second)
		a, b, away := w.nodes[0], w.nodes[1], w.nodes[2]
		w.awaitAnswers(20*time.Second, away)
		away.kill()
		for range 300 {
			restart(a, b)
			w.awaitAnswers(20*time.Second, a, b)
		}
		away.start()
		w.awaitAnswers(time.Minute, away)
	}); err != nil {
		t.Fatal(err)
	}
}

// The leader dies just after giving a receipt. Its last entry is not the only one of its term.
func TestAForkIsFoundEvenIfItIsOnlyTheLastReceiptOfANode(t *testing.T) {
	if err := newWorld(*first, 3, "").play(func(w *world) {
		w.settle(10 * time.Second)
		w.run(time.Second)
		c := w.leader()
		others := without(w.nodes, c)
		a, b := others[0], others[1]
		w.divergent = true
		disk, marker, machine := b.disk.clone(), b.marker, c.disk.machine
		a.kill()
		w.awaitAnswers(time.Second, c)
		c.kill()
		c.disk.machine = machine // the state is saved only now and then
		b.kill()
		w.way(c, a).resets++
		w.way(c, b).resets++
		b.disk, b.marker = disk, marker
		a.start()
		b.start()
		w.load(50)
		w.awaitAnswers(10*time.Second, a, b)
		w.wantOutvoted(c)
	}); err != nil {
		t.Fatal(err)
	}
}

// The node that gave the receipt is the one that forgets it. The other had the entry, and must know that it was committed.
func TestAForkIsFoundEvenIfItIsOnlyTheLastReceiptOfTheNodeThatForgets(t *testing.T) {
	if err := newWorld(*first, 3, "").play(func(w *world) {
		w.settle(10 * time.Second)
		w.run(time.Second)
		b := w.leader()
		others := without(w.nodes, b)
		a, c := others[0], others[1]
		w.divergent = true
		disk, marker, machine := b.disk.clone(), b.marker, c.disk.machine
		a.kill()
		w.awaitAnswers(time.Second, b)
		c.kill()
		c.disk.machine = machine
		b.kill()
		w.way(b, a).resets++
		w.way(c, b).resets++
		b.disk, b.marker = disk, marker
		a.start()
		b.start()
		w.load(50)
		w.awaitAnswers(10*time.Second, a, b)
		w.wantOutvoted(c)
	}); err != nil {
		t.Fatal(err)
	}
}

func TestAFounderThatStopsHasToldTheClusterOfItsFork(t *testing.T) {
	eachSeed(t, 1, ms, func(w *world, founder *node, _ []*node) {
		disk, marker := founder.disk.clone(), founder.marker
		others := []*node{w.add("b"), w.add("c")}
		w.settle(10 * time.Second)
		founder.kill()
		heal := w.isolate(founder)
		w.awaitAnswers(5*time.Second, others...)
		restart(others...)
		w.awaitAnswers(5*time.Second, others...)
		w.divergent = true
		founder.disk, founder.marker = disk, marker
		founder.start()
		w.awaitAnswers(5*time.Second, founder)
		w.run(w.upTo(time.Second))
		heal()
		w.awaitOutvoted(founder)
		w.run(3 * time.Second)
		if !slices.ContainsFunc(others, func(n *node) bool { return n.process.replica.Mismatches() > 0 }) {
			w.fail("fork", "the founder gave receipts alone and has stopped, and no other node knows of the fork")
		}
	})
}

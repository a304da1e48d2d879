package simulation

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// eachSeed plays a script on a cluster under load, whose leader it is given with the others.
func eachSeed(t *testing.T, size int, roundTrip time.Duration, script func(w *world, leader *node, others []*node)) {
	t.Helper()
	for seed := *first; seed < *first+max(*seeds/10, 1); seed++ {
		w := newWorld(seed, size, "")
		if w.delay = roundTrip / 2; *narrate {
			w.trace = os.Stdout
		}
		if err := w.play(func(w *world) {
			w.load(50)
			w.settle(10 * time.Second)
			w.run(w.upTo(time.Second))
			leader := w.leader()
			others := slices.DeleteFunc(w.members(), func(n *node) bool { return n == leader })
			w.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
			script(w, leader, others)
		}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// silent demands that the nodes answer nothing, and that nothing is committed, for a good while.
func (w *world) silent(nodes ...*node) {
	w.run(3 * time.Second)
	committed := len(w.incarnation)
	if w.runUntil(10*time.Second, func() bool { return len(w.incarnation) > committed || slices.ContainsFunc(nodes, (*node).ready) }) {
		w.fail("answered", "without a sound majority")
	}
}

// The case that the fence exists for.
func TestForgetfulNodeAndLaggardWaitForTheThird(t *testing.T) {
	for _, reboot := range []bool{false, true} {
		for _, empty := range []bool{false, true} {
			eachSeed(t, 3, ms, func(w *world, _ *node, _ []*node) {
				a, b, c := w.nodes[0], w.nodes[1], w.nodes[2]
				old, heal := a.disk.clone(), w.isolate(c)
				w.awaitAnswers(3*time.Second, a, b)
				if b.process.paused = true; empty {
					old = blankDisk()
				}
				if a.replaceDisk(old); reboot {
					a.powerCut()
				}
				a.start()
				heal()
				w.silent(a, c)
				b.process.resume()
				w.settle(10 * time.Second)
			})
		}
	}
}

func TestRestartBesideADeadNodeNeedsNobody(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		others[0].powerCut()
		for _, n := range []*node{leader, others[1], leader} {
			n.kill()
			w.run(w.upTo(time.Second))
			n.start()
			w.awaitAnswers(3*time.Second, leader, others[1])
		}
	})
}

func TestPowerCuts(t *testing.T) {
	for _, c := range []struct{ size, cut, wiped int }{{1, 1, 0}, {3, 1, 0}, {3, 2, 0}, {3, 3, 0}, {3, 3, 1}, {5, 3, 0}, {5, 5, 2}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			var longest time.Duration
			eachSeed(t, c.size, ms, func(w *world, leader *node, others []*node) {
				for i, n := range append([]*node{leader}, others...)[:c.cut] {
					if n.powerCut(); i < c.wiped {
						n.replaceDisk(blankDisk())
					}
					w.after(w.upTo(100*ms), n.start)
				}
				began := w.now
				w.settle(20 * time.Second)
				longest = max(longest, w.now-began)
			})
			t.Logf("all answer after at most %v", longest)
		})
	}
}

func TestRejoinInterruptedAtAnyMoment(t *testing.T) {
	eachSeed(t, 3, 20*ms, func(w *world, leader *node, _ []*node) {
		leader.replaceDisk(blankDisk())
		for range 10 {
			leader.start()
			w.run(w.upTo(1500 * ms))
			pick(w, leader.kill, leader.powerCut, func() { leader.replaceDisk(blankDisk()) }, func() {
				for _, n := range w.nodes {
					n.powerCut()
					n.start()
				}
			})()
		}
		leader.start()
		w.settle(20 * time.Second)
	})
}

// A node that has merely rebooted keeps its seat all along, so it costs nothing of the minority.
func TestWipeWhileAnotherIsRebooting(t *testing.T) {
	eachSeed(t, 3, 20*ms, func(w *world, leader *node, others []*node) {
		others[0].powerCut()
		others[0].start()
		w.run(w.upTo(400 * ms))
		leader.replaceDisk(blankDisk())
		leader.start()
		w.settle(20 * time.Second)
	})
}

func TestLogOutlastsAMachineThatIsMissingForAWhile(t *testing.T) {
	eachSeed(t, 1, ms, func(w *world, n *node, _ []*node) {
		n.process.replica.KeepBytes = 1 << 10
		w.run(3 * time.Second)
		n.kill()
		machine := n.disk.machine
		n.disk.machine = replica.Origin()
		n.start()
		w.silent(n)
		n.kill()
		n.disk.machine = machine
		n.start()
		w.settle(time.Second)
	})
}

func TestSoleVotersOldDiskDoesNotPassForTheCluster(t *testing.T) {
	eachSeed(t, 1, ms, func(w *world, founder *node, _ []*node) {
		for _, name := range []string{"b", "c"} {
			n := w.newNode(name)
			n.start()
			founder.process.replica.Ask(&roster.Change{Verb: roster.Add, Node: n.Member})
			w.run(time.Second)
			w.settle(10 * time.Second)
		}
		for _, n := range w.nodes {
			n.powerCut()
		}
		founder.replaceDisk(founder.backups[0])
		founder.start()
		w.silent(founder)
		for _, n := range w.nodes {
			n.start()
		}
		w.settle(20 * time.Second)
	})
}

func TestAMajorityKnownToBeOldWaits(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		for _, n := range []*node{leader, others[0]} {
			n.replaceDisk(n.backups[0])
			n.start()
		}
		w.silent(w.nodes...)
		for _, n := range w.nodes { // the rollback markers go, but not what they showed
			n.powerCut()
			n.start()
		}
		w.silent(w.nodes...)
	})
}

// The copy has the replica id of the node that it was taken from, which is higher than this node's.
func TestANodeWithACopyOfAnothersDiskDoesNotTakeThatNodesPart(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, _ *node, _ []*node) {
		clone, original := w.nodes[0], w.nodes[2]
		original.kill()
		clone.replaceDisk(original.disk)
		clone.powerCut()
		clone.start()
		if id, _ := clone.process.replica.Healthy(); id == original.Replica {
			w.fail("two nodes", "%s has the id of %s", clone.Name, original.Name)
		}
		original.start()
		w.settle(20 * time.Second)
	})
}

func TestDisksThatWereSwappedForOneStartServeOnceTheyAreBack(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, a *node, others []*node) {
		b := others[0]
		for range 2 {
			for _, n := range w.nodes {
				n.powerCut()
			}
			a.disk, b.disk = b.disk, a.disk
			a.unrecovered, b.unrecovered = true, true
			for _, n := range w.nodes {
				n.start()
			}
			w.run(5 * time.Second)
		}
		w.settle(20 * time.Second)
	})
}

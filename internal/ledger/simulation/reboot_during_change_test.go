package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// A zone's voter is dead for good, and has been removed. One other voter reboots cleanly at some step of what follows.
func TestACleanRebootWhileTheVoteOfADeadNodeMoves(t *testing.T) {
	for changes := uint64(1); changes <= 5; changes++ {
		t.Run(fmt.Sprint(changes), func(t *testing.T) {
			if err := newZonedWorld(*first, 6, 3, "").play(func(w *world) {
				w.load(50)
				w.settle(10 * time.Second)
				leader := w.leader()
				others := without(w.voters(), leader)
				dead, rebooting := others[0], others[1]
				dead.powerCut()
				w.run(3 * time.Second)
				began, p := w.membership.Epoch, leader.process
				p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Remove, Node: dead.Member}) })
				w.runUntil(time.Minute, func() bool { return w.membership.Epoch >= began+changes })
				if w.stopCleanly(0, rebooting)[0] == nil {
					w.stuck("no holder")
				}
				rebooting.powerCut()
				w.run(10 * time.Second)
				rebooting.start()
				w.awaitAnswers(time.Minute, leader, rebooting)
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// One node of three is dead for good, and a fourth is catching up in its place.
func TestACleanRebootJustBeforeAPromotionBesideADeadNode(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		dead, rebooting := others[0], others[1]
		dead.powerCut()
		w.run(3 * time.Second)
		fresh, p := w.newNode("d"), leader.process
		fresh.start()
		p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Add, Node: fresh.Member}) })
		if !w.runUntil(time.Minute, fresh.ready) || slices.Contains(w.voters(), fresh) {
			return
		}
		if w.stopCleanly(0, rebooting)[0] == nil {
			w.stuck("no holder")
		}
		rebooting.powerCut()
		w.run(10 * time.Second)
		rebooting.start()
		w.awaitAnswers(time.Minute, leader, rebooting)
	})
}

// As many nodes are dead as may be. The leader or another shuts down at any moment around a promotion.
func TestACleanRebootAroundAPromotionBesideDeadNodes(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, roundTrip := range []time.Duration{ms, 80 * ms} {
			eachSeed(t, size, roundTrip, func(w *world, leader *node, others []*node) {
				for _, dead := range others[:size/2] {
					dead.powerCut()
				}
				w.run(3 * time.Second)
				living := append(slices.Clone(others[size/2:]), leader)
				rebooting := living[w.rand.IntN(len(living))]
				fresh, p := w.newNode("z"), leader.process
				fresh.start()
				p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Add, Node: fresh.Member}) })
				w.runUntil(time.Minute, fresh.ready)
				if w.stopCleanly(200*ms+2*roundTrip, rebooting)[0] == nil {
					w.stuck("no holder")
				}
				rebooting.powerCut()
				w.run(10 * time.Second)
				rebooting.start()
				w.awaitAnswers(time.Minute, living...)
			})
		}
	}
}

// One node of five is dead. A living one is removed or replaced while another shuts down cleanly. The old voters can commit
// that without the node that is shutting down, but the new ones have no majority without it.
func TestACleanRebootWhileALivingVoterIsTakenOutBesideADeadNode(t *testing.T) {
	for _, verb := range []roster.Verb{roster.Remove, roster.Replace} {
		for _, lead := range []time.Duration{0, 20 * ms, 50 * ms, 100 * ms, 200 * ms, 400 * ms} {
			t.Run(fmt.Sprint(verb, lead), func(t *testing.T) {
				eachSeed(t, 5, 20*ms, func(w *world, leader *node, others []*node) {
					dead, rebooting, leaving, staying := others[0], others[1], others[2], others[3]
					dead.powerCut()
					w.run(3 * time.Second)
					change, p := &roster.Change{Verb: verb, Node: leaving.Member}, leader.process
					if verb == roster.Replace {
						fresh := w.newNode(leaving.Name)
						fresh.start()
						change.Node = fresh.Member
					}
					p.do(func() { p.replica.Ask(change) })
					w.run(lead)
					if holder := w.stopCleanly(0, rebooting)[0]; holder != leader && holder != staying {
						return
					}
					rebooting.powerCut()
					w.run(10 * time.Second)
					rebooting.start()
					w.awaitAnswers(time.Minute, leader, rebooting, staying)
				})
			})
		}
	}
}

// The leader has committed a promotion with the help of a distant node, which shuts down before it has heard of that.
func TestACleanRebootJustAfterAPromotionBesideDeadNodes(t *testing.T) {
	for _, size := range []int{3, 5} {
		for early := time.Duration(0); early <= 160*ms; early += 40 * ms {
			var promotedAfter time.Duration
			for _, rehearsal := range []bool{true, false} {
				w := newWorld(*first, size, "")
				w.delay = 40 * ms
				if err := w.play(func(w *world) {
					w.load(50)
					w.settle(10 * time.Second)
					leader := w.leader()
					others := without(w.members(), leader)
					for _, dead := range others[:size/2] {
						dead.powerCut()
					}
					w.run(3 * time.Second)
					fresh, p, rebooting, began := w.newNode("z"), leader.process, others[size/2], w.now
					fresh.start()
					p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Add, Node: fresh.Member}) })
					if rehearsal {
						w.runUntil(time.Minute, func() bool { return slices.Contains(w.voters(), fresh) })
						promotedAfter = w.now - began
						return
					}
					w.run(promotedAfter - early)
					w.stopCleanly(0, rebooting)
					rebooting.powerCut()
					w.run(10 * time.Second)
					rebooting.start()
					w.awaitAnswers(time.Minute, leader, rebooting)
				}); err != nil {
					t.Fatal(size, early, err)
				}
			}
		}
	}
}

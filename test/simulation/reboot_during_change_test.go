package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/lanternway/logitx/internal/ledger/replica"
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
	if testing.Short() {
		t.Skip("slow")
	}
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
	if testing.Short() {
		t.Skip("slow")
	}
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

// The node's disk, or the leader's, is so slow that a change of voters is still under way when the node has to go.
func TestACleanRebootDuringASlowChangeOfVotersBesideDeadNodes(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, size := range []int{3, 5} {
		for _, syncTime := range []time.Duration{1700 * ms, 5 * time.Second} {
			for _, late := range []time.Duration{0, 400 * ms} {
				t.Run(fmt.Sprint(size, syncTime, late), func(t *testing.T) {
					eachSeed(t, size, 80*ms, func(w *world, leader *node, others []*node) {
						for _, dead := range others[:size/2] {
							dead.powerCut()
						}
						w.run(3 * time.Second)
						living := append(slices.Clone(others[size/2:]), leader)
						rebooting, slow := pick(w, living...), pick(w, living...)
						fresh, p := w.newNode("z"), leader.process
						fresh.start()
						p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Add, Node: fresh.Member}) })
						w.awaitPending(leader, func(voters []string) bool { return slices.Contains(voters, fresh.Name) })
						slow.syncTime = syncTime
						w.run(late)
						w.rebootAfterSlowSync(rebooting, slow)
						w.awaitAnswers(time.Minute, living...)
					})
				})
			}
		}
	}
}

// A holder that is removed could not return the marker, so the node must pass it over, however early it offers.
func TestACleanRebootDuringASlowRemovalBesideADeadNode(t *testing.T) {
	eachSeed(t, 5, 80*ms, func(w *world, leader *node, others []*node) {
		dead, rebooting, leaving, staying := others[0], others[1], others[2], others[3]
		dead.powerCut()
		w.run(3 * time.Second)
		p := leader.process
		p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Remove, Node: leaving.Member}) })
		w.awaitPending(leader, func(voters []string) bool { return !slices.Contains(voters, leaving.Name) })
		rebooting.syncTime, staying.syncTime = 2*time.Second, 2*time.Second
		rebooting.badLinks = []string{leader.Name, staying.Name}
		w.rebootAfterSlowSync(rebooting, rebooting, staying)
		w.awaitAnswers(time.Minute, leader, rebooting, staying)
	})
}

// Both steps of the move need the node, which may be the one that loses its vote.
func TestACleanRebootDuringASlowMoveOfAVoteBesideADeadZone(t *testing.T) {
	for _, voters := range []int{4, 3} {
		for _, oldVoterReboots := range []bool{false, true} {
			w := newZonedWorld(*first, 6, 3, "")
			w.delay = 40 * ms
			if err := w.play(func(w *world) {
				w.load(50)
				w.settle(10 * time.Second)
				leader := w.leader()
				others := without(w.voters(), leader)
				leaving, dead := others[0], others[1]
				for _, n := range w.nodes {
					if n.Zone == dead.Zone {
						n.powerCut()
					}
				}
				w.run(3 * time.Second)
				p := leader.process
				p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Remove, Node: leaving.Member}) })
				w.awaitPending(leader, func(names []string) bool {
					return len(names) == voters && slices.Contains(names, leaving.Name) == (voters == 4)
				})
				rebooting := leader
				if oldVoterReboots {
					rebooting = leaving
				}
				leaving.syncTime = 5 * time.Second
				w.rebootAfterSlowSync(rebooting, leaving)
				w.awaitAnswers(time.Minute, leader)
			}); err != nil {
				t.Error(voters, oldVoterReboots, err)
			}
		}
	}
}

// awaitPending returns once a node has logged a membership with such voters, and before that is committed.
func (w *world) awaitPending(n *node, such func(voters []string) bool) {
	isPending := func(e *pb.Entry) bool {
		m := replica.MembershipOf(e)
		return m != nil && m.Epoch > w.membership.Epoch && such(m.Voters())
	}
	if !w.runUntil(time.Minute, func() bool { return slices.ContainsFunc(n.disk.log.Entries, isPending) }) {
		w.stuck("no such change of voters")
	}
}

func (w *world) rebootAfterSlowSync(n *node, slow ...*node) {
	if w.stopCleanly(0, n)[0] == nil {
		w.stuck("no holder")
	}
	n.powerCut()
	for _, recovered := range slow {
		recovered.syncTime = 0
	}
	w.run(10 * time.Second)
	n.start()
}

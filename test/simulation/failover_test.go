package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/timing"
)

func TestFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	one := func(n *node) []*node { return []*node{n} }
	// Each fault returns the nodes that it leaves in a working majority, whoever comes to lead.
	for _, fault := range []struct {
		name string
		do   func(w *world, leader *node, others []*node) []*node
	}{
		{"kill", func(_ *world, l *node, o []*node) []*node { l.kill(); l.hangUp(); return o }},
		{"power cut", func(_ *world, l *node, o []*node) []*node { l.powerCut(); return o }},
		{"isolate", func(w *world, l *node, o []*node) []*node { w.isolate(l); return o }},
		{"deaf leader", func(w *world, l *node, o []*node) []*node { w.cut(o, one(l)); return o }},
		{"mute leader", func(w *world, l *node, o []*node) []*node { w.cut(one(l), o); return o }},
		{"stalled disk", func(_ *world, l *node, o []*node) []*node { l.syncTime = time.Hour; return o }},
		{"deaf follower", func(w *world, l *node, o []*node) []*node { w.cut(w.nodes, o[:1]); return append(o[1:], l) }},
		{"largest minority", func(w *world, l *node, o []*node) []*node {
			for _, n := range append(one(l), o[:len(o)/2-1]...) {
				n.process.paused = true
			}
			return o[len(o)/2-1:]
		}},
	} {
		for _, size := range []int{3, 5} {
			for _, roundTrip := range []time.Duration{ms, 100 * ms} {
				t.Run(fmt.Sprint(fault.name, "/", size, "/", roundTrip), func(t *testing.T) {
					t.Parallel()
					var gaps []time.Duration
					eachSeed(t, size, roundTrip, func(w *world, leader *node, others []*node) {
						rest := fault.do(w, leader, others)
						gaps = append(gaps, w.awaitAnswers(3*time.Second, rest...))
						for range 5 {
							w.awaitAnswers(3*time.Second, rest...)
						}
					})
					slices.Sort(gaps)
					t.Logf("median %v, longest %v", gaps[len(gaps)/2], gaps[len(gaps)-1])
				})
			}
		}
	}
}

func TestFollowerCutFromTheLeaderAloneRefusesAndDisturbsNobody(t *testing.T) {
	for _, towardsLeader := range []bool{true, false} {
		eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
			from, to, terms := []*node{leader}, others[:1], len(w.leaders)
			if towardsLeader {
				from, to = to, from
			}
			heal := w.cut(from, to)
			w.run(3 * time.Second)
			if w.runUntil(5*time.Second, others[0].ready) {
				w.fail("answered", "without a way to the leader and back")
			}
			w.awaitAnswers(time.Second, leader, others[1])
			heal()
			if w.settle(time.Second); len(w.leaders) != terms {
				w.fail("election", "for one follower's sake")
			}
		})
	}
}

func TestNoElectionWithoutAFault(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	eachSeed(t, 3, 100*ms, func(w *world, _ *node, _ []*node) {
		terms := len(w.leaders)
		for w.jitter = 100 * ms; w.now < 20*time.Second; {
			p := pick(w, w.nodes...).process // a busy machine
			p.paused = true
			w.run(w.upTo(300 * ms))
			p.resume()
			w.run(100 * ms)
		}
		if len(w.leaders) != terms {
			w.fail("election", "on a slow network of busy machines")
		}
	})
}

func TestALeaderThatKeepsBeingStoppedHandsOver(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		stall := func(ticks int) {
			leader.process.do(func() { leader.process.judge(time.Duration(ticks) * replica.TickInterval) })
			w.run(60 * ms)
		}
		stall(100)
		stall(100)
		if w.run(time.Second); !leader.process.replica.Leads() {
			w.fail("stalls", "two stalls cost the leader its lead")
		}
		for range 5 {
			stall(6)
		}
		if leader.process.replica.Leads() {
			w.fail("stalls", "the leader kept the lead")
		}
		w.awaitAnswers(time.Second, others...)
	})
}

func TestSlowDiskSetsNoPaceAndLosesTheLead(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		leader.syncTime = 500 * ms
		if !w.runUntil(5*time.Second, func() bool { return !leader.process.replica.Leads() }) {
			w.fail("slow", "the leader kept the lead")
		}
		w.awaitAnswers(time.Second, others...)
		for range 10 { // a receipt at the slow node itself needs none of its syncs
			w.awaitAnswers(450*ms, w.nodes...)
		}
	})
}

func TestElectionOnDisksSlowerThanItsTimeout(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		others[0].syncTime, others[1].syncTime = 1500*ms, 1500*ms
		leader.kill()
		w.awaitAnswers(time.Minute, others...)
	})
}

func TestALeaderThatIsAskedToStopHandsOverFirst(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, roundTrip := range []time.Duration{ms, 100 * ms} {
			eachSeed(t, size, roundTrip, func(w *world, leader *node, others []*node) {
				p, terms := leader.process, len(w.leaders)
				p.stop(func() {
					if p.replica.Leads() {
						w.fail("stop", "the node still leads as it stops")
					}
					leader.kill()
					leader.hangUp()
				})
				w.awaitAnswers(timing.PlannedStop, others...)
				w.run(2 * time.Second)
				if len(w.leaders) != terms+1 {
					w.fail("churn", "%d terms began", len(w.leaders)-terms)
				}
			})
		}
	}
}

// Each write of the log is two syncs of 120 ms.
func TestAnElectionOnSlowDisksTakesOneTerm(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		for _, n := range w.nodes {
			n.syncTime = 240 * ms
		}
		w.run(2 * time.Second)
		leader.kill()
		leader.hangUp()
		if terms := w.termsWithin(3*time.Second, others[0]); terms != 1 {
			w.fail("churn", "%d terms began", terms)
		}
	})
}

package simulation

import (
	"slices"
	"testing"
	"time"
)

// The survivors hear of a kill at different moments, and either may have the longer log.
func TestAnElectionAfterAKillWaitsForNoTimer(t *testing.T) {
	const roundTrip = 40 * ms
	for _, laterBy := range []time.Duration{0, 60 * ms} {
		for _, shorterLog := range []int{0, 1} {
			eachSeed(t, 3, roundTrip, func(w *world, leader *node, others []*node) {
				w.cut([]*node{leader}, others[shorterLog:shorterLog+1])
				leader.process.do(func() { leader.process.replica.Propose([]byte("filler")) })
				w.run(roundTrip)
				leader.kill()
				w.run(roundTrip)
				for _, n := range others {
					n.process.do(func() { n.process.replica.Disconnected(leader.Name) })
					w.run(laterBy)
				}
				// The wrong one may ask first. Then come the pre-votes, and the votes with their two syncs.
				limit := 3*roundTrip - laterBy
				elected := func() bool {
					return slices.ContainsFunc(others, func(n *node) bool { return n.process.replica.Leads() })
				}
				if !w.runUntil(limit, elected) {
					w.fail("slow election", "nobody leads %v after both have heard of the kill", 3*roundTrip)
				}
			})
		}
	}
}

// No later read comes to its rescue, as none does at a quiet node.
func TestAReadThatWaitsForAnElectionIsNotAskedTwice(t *testing.T) {
	const roundTrip = 40 * ms
	w := newWorld(*first, 3, "")
	w.delay = roundTrip / 2
	if err := w.play(func(w *world) {
		w.runUntil(10*time.Second, func() bool { return !slices.ContainsFunc(w.nodes, func(n *node) bool { return !n.ready() }) })
		leader := w.leader()
		leader.kill()
		leader.hangUp()
		others := slices.DeleteFunc(w.members(), func(n *node) bool { return n == leader })
		for _, n := range others {
			n.process.do(n.process.read)
		}
		answered := func() bool { return len(others[0].process.reads)+len(others[1].process.reads) == 0 }
		if !w.runUntil(8*roundTrip, answered) {
			w.fail("slow read", "a read still waits %v after the kill", 8*roundTrip)
		}
	}); err != nil {
		t.Fatal(err)
	}
}

// The leader's silence, the election and the first commit together take a little over timing.NoContact.
func TestNobodyRefusesJustBeforeANewLeadersFirstCommit(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		leader.kill()
		w.run(500 * ms)
		for _, n := range others {
			n.syncTime = 360 * ms
		}
		if w.runUntil(4*time.Second, func() bool { return !others[0].ready() || !others[1].ready() }) {
			w.fail("refused", "although a leader had been elected")
		}
	})
}

// The followers run once in 100 ms, so they skip every second tick, and the failover takes over timing.NoContactByClock.
func TestStarvedNodesDoNotRefuseJustBeforeANewLeadersFirstCommit(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		leader.kill()
		for _, n := range others {
			n.syncTime = 150 * ms
		}
		for range 45 {
			for _, n := range others {
				n.process.paused = true
			}
			w.run(100 * ms)
			for _, n := range others {
				n.process.resume()
			}
			if w.runUntil(ms/10, func() bool { return !others[0].ready() || !others[1].ready() }) {
				w.fail("refused", "although a leader had been elected")
			}
		}
	})
}

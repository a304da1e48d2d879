package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/health"
)

// judge gives the real judge of health a round, in which the process has been kept waiting for so long.
// Links take no time here, and it sees its peers' averages without asking.
func (p *process) judge(kept time.Duration) {
	sample := health.Sample{Elapsed: health.RoundEvery + kept}
	if len(p.syncing) > 0 {
		sample.Disk = p.w.now - p.syncBegan
	}
	for _, n := range p.w.nodes {
		if other := n.process; other == nil {
			sample.Links = append(sample.Links, health.Link{})
		} else if other != p {
			sample.Links = append(sample.Links, health.Link{Answers: true, Theirs: other.health.Averages()})
		}
	}
	p.replica.SetSlow(p.health.Round(sample) != "" || p.crowding > 0)
}

// The judge of health sees nothing here, so it is the lack of commits alone that must end the lead.
func TestALeaderWhoseEntriesAreLostGivesUpTheLeadForGood(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for _, size := range []int{3, 5} {
		eachSeed(t, size, 20*ms, func(w *world, leader *node, others []*node) {
			for _, other := range others {
				w.way(leader, other).losesEntries = true
			}
			w.awaitAnswers(3*time.Second, others...)
			if w.runUntil(20*time.Second, leader.process.replica.Leads) {
				w.fail("half-deaf", "the node took the lead back")
			}
			w.awaitAnswers(time.Second, others...)
		})
	}
}

func TestALeaderThatWaitsForItsFollowersDisksKeepsTheLead(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		others[0].syncTime, others[1].syncTime = 2*time.Second, 2*time.Second
		if w.runUntil(20*time.Second, func() bool { return !leader.process.replica.Leads() }) {
			w.fail("slow", "the lead moved, although any leader would have waited for one of those disks")
		}
	})
}

// A connection that has lost a large packet carries nothing more, so such a leader may lose touch with one follower altogether.
func TestALeaderWhoseEntriesAreLostGivesWayToAFollowerThatItCannotHear(t *testing.T) {
	eachSeed(t, 3, 20*ms, func(w *world, leader *node, others []*node) {
		w.cut(others[:1], []*node{leader})
		w.cut([]*node{leader}, others[:1])
		w.runUntil(2*time.Second, func() bool { return false })
		w.way(leader, others[1]).losesEntries = true
		w.awaitAnswers(3*time.Second, others...)
	})
}

// What a leader has sent goes on arriving for seconds after it has stepped down.
func TestOldHeartbeatsOnANarrowLinkDoNotHoldUpTheElection(t *testing.T) {
	for _, size := range []int{3, 5} {
		eachSeed(t, size, 20*ms, func(w *world, leader *node, others []*node) {
			for _, other := range others {
				w.way(leader, other).trickle = 300 * ms
			}
			replaced := func() bool {
				return slices.ContainsFunc(others, func(n *node) bool { return n.process.replica.Leads() })
			}
			if !w.runUntil(2500*ms, replaced) {
				w.fail("narrow", "the followers still wait for a leader that has stepped down")
			}
		})
	}
}

// To wait until a majority has saved a commit is no lag of this node's.
func TestAMajorityWithVerySlowDisksKeepsAnswering(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		others[0].kill()
		others[1].syncTime = 1800 * ms
		w.run(10 * time.Second)
		if w.runUntil(30*time.Second, func() bool { return !leader.ready() }) {
			w.fail("slow", "the leader refuses, though it commits: %s", leader.process.replica.Status().Why)
		}
	})
}

// stutter lets the process run for only a moment after each pause, until done or for at most so long. It says whether it got done.
func (p *process) stutter(pause, limit time.Duration, done func() bool) bool {
	for began := p.w.now; p.w.now-began+pause <= limit; {
		p.paused = true
		p.w.run(pause)
		p.resume()
		if p.w.runUntil(ms/10, done) {
			return true
		}
	}
	return false
}

// Each pause is too short for an election, and the moments between them are too short for a handover.
func TestASlowLeaderThatIsPausedAgainAndAgainGivesUpTheLeadByTheClock(t *testing.T) {
	eachSeed(t, 3, 20*ms, func(w *world, leader *node, others []*node) {
		for _, other := range others {
			w.way(leader, other).losesEntries = true
		}
		p := leader.process
		p.do(p.upload) // so that no successor is up to date
		w.run(20 * ms)
		p.crowding++ // which makes it slow
		if !p.stutter(400*ms, 1700*ms, func() bool { return !p.replica.Leads() }) {
			w.fail("stutter", "the leader kept the lead")
		}
	})
}

func TestAStarvedNodeThatIsCutOffRefusesByTheClock(t *testing.T) {
	for _, pause := range []time.Duration{150 * ms, 700 * ms} {
		for _, leads := range []bool{true, false} {
			eachSeed(t, 3, ms, func(w *world, starved *node, others []*node) {
				if !leads {
					starved = others[0]
				}
				w.isolate(starved)
				if !starved.process.stutter(pause, 3600*ms, func() bool { return !starved.ready() }) {
					w.fail("starved", "with pauses of %v, the node still keeps its clients waiting", pause)
				}
			})
		}
	}
}

func TestOneLongPauseDoesNotMakeAFollowerRefuse(t *testing.T) {
	eachSeed(t, 3, 20*ms, func(w *world, _ *node, others []*node) {
		heal := w.isolate(others[0]) // so that it wakes to no news
		if others[0].process.stutter(5*time.Second, 5*time.Second, func() bool { return !others[0].ready() }) {
			w.fail("pause", "the node took its own pause for the silence of its peers")
		}
		heal()
	})
}

// The leader's last heartbeat and its word that it has stepped down arrive together, and no further report follows.
func TestFollowersDoNotWaitForALeaderThatStepsDownAndIsPaused(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, leader *node, others []*node) {
		for _, other := range others {
			w.way(leader, other).losesEntries = true
		}
		p := leader.process
		p.do(p.upload) // so that no successor is up to date
		w.run(20 * ms)
		p.crowding++
		if !w.runUntil(2*time.Second, func() bool { return !p.replica.Leads() }) {
			w.fail("resigned", "the leader kept the lead")
		}
		p.paused = true
		replaced := func() bool {
			return slices.ContainsFunc(others, func(n *node) bool { return n.process.replica.Leads() })
		}
		if !w.runUntil(500*ms, replaced) {
			w.fail("resigned", "the followers still wait for a leader that has stepped down")
		}
	})
}

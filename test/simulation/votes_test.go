package simulation

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// A zone's vote moves in two commits, which the other random runs seldom strike. The runs in this file strike nowhere else.

// voteStream is the stream of a seed's random numbers from which such a run is drawn.
const voteStream = 5

func TestRandomFaultsWhileVotesMove(t *testing.T) { playSeedsWith(t, playVoteMoves, *first, *seeds) }

func playVoteMoves(seed uint64, s sabotage) (*world, error) {
	zones := []int{3, 3, 3, 5}[seed%4]
	w := newZonedWorld(seed, 2*zones, zones, s)
	w.rand = rand.New(rand.NewPCG(seed, voteStream))
	w.cleanReboots = seed%3 == 0
	if *narrate {
		w.trace = os.Stdout
	}
	return w, w.play(func(w *world) {
		w.keepBytes = pick(w, 4<<10, 1<<20)
		w.delay, w.jitter = pick(w, ms/4, 10*ms, 50*ms), pick(w, ms, 20*ms)
		w.load(300)
		for _, zone := range w.membership.Zones()[:3] {
			w.settle(time.Minute)
			(&nemesis{world: w}).moveVote(zone)
		}
		w.settle(time.Minute)
	})
}

// moveVote removes a zone's voter, and strikes from when the promotion or the dismissal is first in a log.
func (n *nemesis) moveVote(zone string) {
	w := n.world
	old := w.voters()[slices.IndexFunc(w.voters(), func(n *node) bool { return n.Zone == zone })]
	for _, member := range w.members() {
		member.backUp()
	}
	n.change = &roster.Change{Verb: roster.Remove, Node: old.Member}
	w.runUntil(time.Minute, func() bool { n.ask(); return n.change == nil })
	gone := func(m *roster.Membership) bool { _, listed := m.Named(old.Name); return !listed }
	moving := func(m *roster.Membership) bool { _, _, moving := m.MovingVote(); return moving }
	step := pick(w, moving, moving, gone)
	w.runUntil(time.Minute, func() bool { return gone(w.membership) || w.isBeingWritten(step) })
	for range 1 + w.rand.IntN(6) {
		switch w.rand.IntN(4) {
		case 0:
			n.strikeZone(pick(w, zone, zone, pick(w, w.membership.Zones()...)))
		case 1:
			n.split()
		default:
			n.strike()
		}
		w.run(w.upTo(pick(w, 5*ms, 2*w.delay+5*ms, 2*w.delay+50*ms, 2*time.Second)))
		w.checkPayloads()
	}
	w.run(w.upTo(4 * time.Second))
	for _, undo := range n.undo {
		undo()
	}
	w.runUntil(2*time.Minute, w.settled)
}

// isBeingWritten says whether such a membership is on its way to some disk.
func (w *world) isBeingWritten(such func(*roster.Membership) bool) bool {
	for _, n := range w.nodes {
		if n.process == nil {
			continue
		}
		for _, write := range n.process.syncing {
			for _, e := range write.Entries {
				if m := replica.MembershipOf(e); m != nil && such(m) {
					return true
				}
			}
		}
	}
	return false
}

func (n *nemesis) strikeZone(zone string) {
	losesDisks := n.chance(50)
	for _, member := range n.members() {
		if member.Zone == zone && losesDisks {
			n.loseDisk(member)
		} else if member.Zone == zone {
			member.powerCut()
			n.lasting("cut the power of "+member.Name, member.start)
		}
	}
}

// split cuts the nodes in two at random, so that the old voter and the new one may each be with another zone.
func (n *nemesis) split() {
	some := slices.DeleteFunc(slices.Clone(n.nodes), func(*node) bool { return n.chance(50) })
	rest := without(n.nodes, some...)
	in, out := n.cut(some, rest), n.cut(rest, some)
	n.lasting("split the nodes", func() { in(); out() })
}

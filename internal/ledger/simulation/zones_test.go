package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/knownbug"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// settled says whether no member is still to get a vote, or slices, or to leave.
func (w *world) settled() bool {
	m := w.membership
	if !m.Zoned() {
		return len(w.voters()) == len(w.members())
	}
	return len(w.voters()) == len(m.Zones()) &&
		!slices.ContainsFunc(m.Members, func(member roster.Member) bool { return !member.Settled() || member.Leaving })
}

// checkZones demands each payload of a majority of the zones. It is forgiven only to a holder that is recovering.
func (w *world) checkZones() {
	zones, nodes := len(w.membership.Zones()), w.members()
	for _, u := range w.uploads {
		having := map[string]bool{}
		for i, member := range w.membership.Members {
			if n := nodes[i]; member.Holds.Has(shardOf(u.payload)) && (n.unrecovered || n.disk.payloads[u.payload]) {
				having[member.Zone] = true
			}
		}
		if 2*len(having) <= zones && !w.rotten[u.payload] {
			w.fail("lost payload", "the payload of entry %d is only in %v", u.index, having)
		}
	}
}

// affordableInZones says whether, with this disk lost too, the losses are in a minority of the zones.
func (n *nemesis) affordableInZones(target *node, change *roster.Change) bool {
	lost, lostVoters := map[string]bool{}, 0
	for _, member := range n.members() {
		if member.unrecovered || member == target {
			lost[member.Zone] = true
			// Both voters of a zone that is handing its vote on are half of four: see docs/design.md.
			if now, _ := n.membership.Named(member.Name); now.Voter || n.membership.MayVote(now) || n.leavingVoterIn(member.Zone) {
				lostVoters++
			}
		}
	}
	zones := len(n.membership.Zones())
	if change != nil && change.Verb == roster.Replace {
		zones--
	}
	return 2*len(lost) < zones && 2*lostVoters < zones
}

func (n *nemesis) leavingVoterIn(zone string) bool {
	return slices.ContainsFunc(n.membership.Members, func(m roster.Member) bool {
		return m.Zone == zone && (m.Voter || m.Heir) && (m.Leaving || n.change != nil && n.change.Node.Name == m.Name)
	})
}

func (n *nemesis) planInZone(target *node) {
	change := &roster.Change{Verb: pick(n.world, roster.Add, roster.Remove, roster.Remove, roster.Replace), Node: target.Member}
	if change.Verb != roster.Remove {
		if change.Node.Peer = "elsewhere"; change.Verb == roster.Add {
			change.Node.Name = string(rune('a' + len(n.nodes)))
		}
	}
	if _, err := change.Apply(n.membership); err != nil || !n.affordable(nil, change) {
		return
	}
	if change.Verb != roster.Remove {
		fresh := n.newNode(change.Node.Name)
		fresh.Zone, fresh.unrecovered = target.Zone, change.Verb == roster.Replace
		change.Node = fresh.Member
		n.lasting("wait with the start of "+fresh.Peer, fresh.start)
	}
	n.logf("ask to %s", change)
	n.change = change
}

// Nodes d and e keep the same slices in two zones, and have no vote. While e is dead, d's disk must stay.
func TestNoReplacementLeavesASliceInOneZone(t *testing.T) {
	w := newZonedWorld(1, 6, 3, "")
	if err := w.play(func(w *world) {
		w.load(50)
		w.settle(10 * time.Second)
		d, e, fresh := w.nodes[3], w.nodes[4], w.newNode("d")
		fresh.start()
		replace := func() (done bool, refusal error) {
			asked := w.leader().process
			asked.do(func() { asked.replica.Ask(&roster.Change{Verb: roster.Replace, Node: fresh.Member}) })
			w.runUntil(10*time.Second, func() bool { done, refusal = asked.replica.Answer(); return done || refusal != nil })
			return done, refusal
		}
		e.kill()
		if done, refusal := replace(); done || refusal == nil {
			w.fail("lost payload", "the replacement was not refused")
		}
		e.start()
		w.settle(30 * time.Second)
		d.kill()
		if done, refusal := replace(); !done {
			w.stuck(fmt.Sprint("not replaced: ", refusal))
		}
		fresh.unrecovered = true
		w.settle(30 * time.Second)
	}); err != nil {
		t.Fatal(err)
	}
}

// Sound tells the operator that another disk may go. With a voter short, that would be half of the votes.
func TestTheHeirOfAZonesVoterIsSoundOnlyOnceItVotes(t *testing.T) {
	w := newZonedWorld(1, 6, 3, "")
	if err := w.play(func(w *world) {
		w.load(50)
		w.settle(10 * time.Second)
		asked := w.leader().process
		old := w.voters()[slices.IndexFunc(w.voters(), func(n *node) bool { return n != asked.node })]
		fresh := w.newNode(old.Name)
		fresh.unrecovered = true
		fresh.start()
		asked.do(func() { asked.replica.Ask(&roster.Change{Verb: roster.Replace, Node: fresh.Member}) })
		if !w.runUntil(30*time.Second, func() bool { return !fresh.unrecovered }) || !slices.Contains(w.voters(), fresh) {
			w.stuck("the heir is not sound, or is so without a vote")
		}
	}); err != nil {
		t.Fatal(err)
	}
}

// The zone is lost at each change of the membership in turn. It only loses power: its disks are all still there.
func TestTheOtherZonesGoOnIfAZoneIsLostWhileItsVoteMoves(t *testing.T) {
	if knownbug.Expect(t, "KNOWN-A24", "stuck") {
		return
	}
	for changes, done := uint64(1), false; !done; changes++ {
		if err := newZonedWorld(*first, 6, 3, "").play(func(w *world) {
			w.load(50)
			w.settle(10 * time.Second)
			asked, began := w.leader(), w.membership.Epoch
			old := w.voters()[slices.IndexFunc(w.voters(), func(n *node) bool { return n != asked })]
			p := asked.process
			p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Remove, Node: old.Member}) })
			w.runUntil(time.Minute, func() bool {
				_, listed := w.membership.Named(old.Name)
				done = !listed
				return done || w.membership.Epoch >= began+changes
			})
			var rest []*node
			for _, n := range w.nodes {
				if n.Zone == old.Zone {
					n.powerCut()
				} else {
					rest = append(rest, n)
				}
			}
			w.run(10 * time.Second)
			w.awaitAnswers(10*time.Second, rest...)
		}); err != nil {
			t.Errorf("after change %d: %v", changes, err)
		}
	}
}

package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// settled says whether no member is still to get a vote, or partitions, or to leave.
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
	lost := map[string]bool{}
	for _, member := range n.members() {
		if member.unrecovered || member == target {
			lost[member.Zone] = true
		}
	}
	zones := len(n.membership.Zones())
	if change != nil && change.Verb == roster.Replace {
		zones--
	}
	return 2*len(lost) < zones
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

// Nodes d and e keep the same partitions in two zones, and have no vote. While e is dead, d's disk must stay.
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

// A healthy state tells the operator that another disk may go. With a voter short, that would be half of the votes.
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

// A zone is lost at each change of the membership in turn, and must hold up neither the others nor its own return.
func TestTheOtherZonesGoOnIfAZoneIsLostWhileItsVoteMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	losses := map[string]func(*node){
		"power": (*node).powerCut,
		"disks": func(n *node) { n.replaceDisk(blankDisk()) },
	}
	for how, lose := range losses {
		for _, c := range []voteMove{{zones: 3}, {zones: 3, ofLeader: true}, {zones: 3, otherZone: true}, {zones: 5, otherZone: true, ofLeader: true}} {
			t.Run(fmt.Sprintf("%s/%+v", how, c), func(t *testing.T) {
				t.Parallel()
				for changes, done := uint64(1), false; !done; changes++ {
					if err := newZonedWorld(*first, 2*c.zones, c.zones, "").play(func(w *world) { done = c.play(w, changes, lose) }); err != nil {
						t.Fatalf("after change %d: %v", changes, err)
					}
				}
			})
		}
	}
}

// voteMove is the removal of a zone's voter, which may lead. The zones that are lost are as many as the cluster can bear.
// They include the voter's, unless otherZone is set and there are only three.
type voteMove struct {
	zones               int
	ofLeader, otherZone bool
}

// play loses the zones after so many changes of the membership, and says whether the voter had gone by then.
func (c voteMove) play(w *world, changes uint64, lose func(*node)) (done bool) {
	w.load(50)
	w.settle(10 * time.Second)
	asked, began := w.leader(), w.membership.Epoch
	old := w.voters()[slices.IndexFunc(w.voters(), func(n *node) bool { return (n == asked) == c.ofLeader })]
	p := asked.process
	p.do(func() { p.replica.Ask(&roster.Change{Verb: roster.Remove, Node: old.Member}) })
	w.runUntil(time.Minute, func() bool {
		_, listed := w.membership.Named(old.Name)
		done = !listed
		return done || w.membership.Epoch >= began+changes
	})
	lost := []string{old.Zone}
	if c.otherZone {
		other := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.Zone != old.Zone })]
		lost = []string{other.Zone, old.Zone}[:c.zones/2]
	}
	var rest, down []*node
	for _, n := range w.nodes {
		if slices.Contains(lost, n.Zone) {
			lose(n)
			down = append(down, n)
		} else if n != old {
			rest = append(rest, n)
		}
	}
	w.run(10 * time.Second)
	w.awaitAnswers(10*time.Second, rest...)
	for _, n := range down {
		n.start()
	}
	w.settle(time.Minute)
	return done
}

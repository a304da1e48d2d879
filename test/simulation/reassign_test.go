package simulation

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// The runs in this file have the leader reassign partitions, and so move votes, with no regard for how the nodes are doing.
// No plan may cost a payload or an entry, however bad it is.

// reassignStream is the stream of a seed's random numbers from which such a run is drawn.
const reassignStream = 11

// deal asks the leader, if there is one, to give a zone's partitions to some of its members.
func (w *world) deal(takers ...*node) {
	leader := w.leader()
	if leader == nil {
		return
	}
	due := map[string]roster.Partitions{}
	for _, member := range w.membership.Members {
		if member.Zone != takers[0].Zone {
			due[member.Name] = member.Due
		}
	}
	for partition := range roster.Everything.All() {
		name := takers[int(partition)%len(takers)].Name
		own := due[name]
		own.Add(partition)
		due[name] = own
	}
	p, epoch := leader.process, w.membership.Epoch
	p.do(func() { p.replica.Reassign(epoch, due) })
}

func (w *world) inZone(zone string) []*node {
	return slices.DeleteFunc(w.members(), func(n *node) bool { return n.Zone != zone })
}

// Each zone's voter stays dead in turn. The cluster needs two of its three votes, so it goes on only if they have moved.
func TestEachZoneMakesUpForItsDeadVoterAndTakesItBack(t *testing.T) {
	if err := newZonedWorld(*first, 6, 3, "").play(func(w *world) {
		w.load(100)
		w.settle(10 * time.Second)
		dead := w.voters()
		for _, old := range dead {
			old.powerCut()
			w.run(3 * time.Second)
			w.deal(without(w.inZone(old.Zone), old)...)
			if !w.runUntil(time.Minute, func() bool { return w.settled() && !slices.Contains(w.voters(), old) }) {
				w.stuck(old.Name + " still has partitions or its vote")
			}
			w.checkPayloads()
		}
		w.awaitAnswers(10*time.Second, without(w.nodes, dead...)...)
		for _, old := range dead {
			old.start()
		}
		w.settle(time.Minute)
		for _, old := range dead {
			w.deal(w.inZone(old.Zone)...)
			w.run(time.Second)
			w.settle(time.Minute)
			if member, _ := w.membership.Named(old.Name); member.Keeps.Len() != roster.PartitionCount/2 {
				w.stuck(old.Name + " has not got its share back")
			}
		}
	}); err != nil {
		t.Fatal(err)
	}
}

func TestRandomFaultsWhilePartitionsAreReassigned(t *testing.T) {
	playSeedsWith(t, playReassignments, *first, max(*seeds/3, 1))
}

func playReassignments(seed uint64, s sabotage) (*world, error) {
	zones := []int{3, 3, 3, 5}[seed%4]
	w := newZonedWorld(seed, 2*zones+int(seed%3), zones, s)
	w.rand = rand.New(rand.NewPCG(seed, reassignStream))
	w.cleanReboots = seed%5 < 2
	if *narrate {
		w.trace = os.Stdout
	}
	return w, w.play(func(w *world) {
		w.keepBytes = pick(w, 4<<10, 1<<20)
		w.delay, w.jitter = pick(w, ms/4, 10*ms, 50*ms), pick(w, ms, 20*ms)
		w.load(300)
		for range 4 {
			w.settle(time.Minute)
			(&nemesis{world: w}).reassign(pick(w, w.membership.Zones()...))
		}
		w.settle(time.Minute)
	})
}

// reassign takes a zone's partitions from its voter. It strikes at once, or from when the vote begins to move.
func (n *nemesis) reassign(zone string) {
	w := n.world
	old := w.voters()[slices.IndexFunc(w.voters(), func(n *node) bool { return n.Zone == zone })]
	for _, member := range w.members() {
		if w.chance(50) {
			member.backUp()
		}
	}
	w.deal(without(w.inZone(zone), old)...)
	if w.chance(60) {
		moving := func(m *roster.Membership) bool { _, _, moving := m.MovingVote(); return moving }
		w.runUntil(time.Minute, func() bool { return !slices.Contains(w.voters(), old) || w.isBeingWritten(moving) })
	}
	for range 1 + w.rand.IntN(8) {
		switch w.rand.IntN(5) {
		case 0:
			n.strikeZone(pick(w, zone, zone, pick(w, w.membership.Zones()...)))
		case 1:
			n.split()
		case 2:
			members := w.inZone(pick(w, zone, pick(w, w.membership.Zones()...)))
			w.deal(pick(w, members...), pick(w, members...))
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

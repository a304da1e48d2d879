package roster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

// dealt is what is due once a zone's partitions have been dealt to some of its members.
func dealt(m *Membership, takers ...Member) map[string]Partitions {
	due := map[string]Partitions{}
	for _, member := range m.Members {
		if member.Zone != takers[0].Zone {
			due[member.Name] = member.Due
		}
	}
	for partition := range Everything.All() {
		name := takers[int(partition)%len(takers)].Name
		own := due[name]
		own.Add(partition)
		due[name] = own
	}
	return due
}

func filled(t *testing.T, m *Membership) *world {
	w := &world{T: t, m: m, has: map[string]*[PartitionCount]uint64{}, current: map[string]bool{}}
	for _, member := range m.Members {
		w.has[member.Name] = new([PartitionCount]uint64)
		for partition := range member.Keeps.All() {
			w.has[member.Name][partition] = 1<<64 - 1
		}
	}
	return w
}

// finish has the members fetch, all but the dead, until the leader has no step left.
func (w *world) finish(dead ...string) {
	for steps, more := 0, true; more; steps++ {
		for _, member := range w.m.Members {
			if !slices.Contains(dead, member.Name) {
				w.fetch(member)
			}
		}
		if more = w.lead(); steps > 100 {
			w.Fatalf("it does not settle: %+v", w.m)
		}
	}
}

func TestAZoneMakesUpForItsVoterAndKeepsItAsAMember(t *testing.T) {
	w := filled(t, zoned(3, 9))
	was, _ := w.m.Named("node1")
	node4, _ := w.m.Named("node4")
	node7, _ := w.m.Named("node7")
	w.enter(w.m.Reassign(dealt(w.m, node4, node7)))
	w.finish("node1")
	is, listed := w.m.Named("node1")
	if !listed || is.Voter || is.Share != (Share{}) || is.Replica <= was.Replica || len(w.m.Voters()) != 3 {
		t.Errorf("node1 was %+v and is %+v, among the voters %v", was, is, w.m.Voters())
	}
	if len(w.m.Retired) > 0 || len(w.m.Gone) > 0 || len(w.m.Former) > 0 {
		t.Errorf("node1 could not come back with its certificate: %+v", w.m)
	}

	// It may be back, so another's removal gives it a share, which the planner passes on if it is not. So does a replacement.
	if removed, _ := after(t, w.m, Change{Verb: Remove, Node: node7}).Named("node1"); removed.Due.Len() != 120 || !removed.Keeps.IsZero() {
		t.Errorf("after a removal it is %+v", removed)
	}
	if replaced, _ := after(t, w.m, Change{Verb: Replace, Node: Member{Name: "node1", Peer: "new:1"}}).Named("node1"); replaced.Due.Len() != 80 {
		t.Errorf("after its replacement it is %+v", replaced)
	}
}

func TestAReassignmentMustGiveEachPartitionToOneMemberThatStays(t *testing.T) {
	m := after(t, zoned(3, 6), Change{Verb: Remove, Node: Member{Name: "node4"}})
	node1, _ := m.Named("node1")
	node4, _ := m.Named("node4")
	twice, nobody := dealt(m, node1), dealt(m, node1)
	twice["node5"] = Everything
	delete(nobody, "node5")
	for name, due := range map[string]map[string]Partitions{
		"no change": dealt(m, node1), "a leaving member": dealt(m, node1, node4), "two members": twice, "no member": nobody,
	} {
		if next := m.Reassign(due); next != nil {
			t.Errorf("%s: %+v", name, next)
		}
	}
}

func TestNoZoneLosesAPayloadOrItsVoteWhilePartitionsAreReassigned(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 3))
		w := filled(t, zoned(3, 6+random.IntN(4)))
		voted := map[uint64]bool{}
		for step := range 400 {
			some := w.m.Members[random.IntN(len(w.m.Members))]
			other := *w.m.in(some.Zone)[random.IntN(len(w.m.in(some.Zone)))]
			change := []Change{
				{Verb: Add, Node: node(fmt.Sprint("new", step), some.Zone)},
				{Verb: Remove, Node: Member{Name: some.Name}},
				{Verb: Replace, Node: Member{Name: some.Name, Peer: fmt.Sprint("new:", step)}},
			}[random.IntN(3)]
			var next *Membership
			from, _, moving := w.m.MovingVote()
			switch roll := random.IntN(40); {
			case moving: // the leader then makes no other change
				next = w.m.Dismiss(from)
			case roll == 0:
				next, _ = change.Apply(w.m)
			case roll < 3:
				next = w.m.Reassign(dealt(w.m, some, other))
			case roll < 15:
				w.lead()
			default:
				w.fetch(some)
			}
			if next != nil {
				w.enter(next)
			}
			for _, member := range w.m.Members {
				if voted[member.Replica] && !member.Voter {
					t.Fatalf("seed %d: %+v has lost its vote and kept its id", seed, member)
				}
				voted[member.Replica] = member.Voter
			}
			if _, _, moving := w.m.MovingVote(); !moving && len(w.m.Voters()) > 3 {
				t.Fatalf("seed %d: a zone has two votes: %+v", seed, w.m)
			}
		}
		w.finish()
		for _, member := range w.m.Members {
			if !member.Settled() || member.Leaving || member.Heir || member.Voter && member.spent() || len(w.m.Voters()) != 3 {
				t.Fatalf("seed %d ends with %+v among the voters %v", seed, member, w.m.Voters())
			}
		}
	}
}

package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// A world has unequal disks and partitions. Its nodes fetch all that they hold, a little in each round.
type world struct {
	*testing.T
	random  *rand.Rand
	planner Planner
	m       *roster.Membership
	sizes   [roster.PartitionCount]int64
	total   int64
	disks   map[string]*disk
	plans   int
}

type disk struct {
	Condition
	capacity int64
	has      [roster.PartitionCount]int64
}

func (d *disk) stored() (bytes int64) {
	for _, b := range d.has {
		bytes += b
	}
	return bytes
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{T: t, random: rand.New(rand.NewPCG(seed, 3)), disks: map[string]*disk{}}
	for i := range w.sizes {
		w.sizes[i] = 1 << 20
	}
	for range 3 {
		w.sizes[w.random.IntN(len(w.sizes))] = w.random.Int64N(200 << 20)
	}
	for _, size := range w.sizes {
		w.total += size
	}
	w.m = newCluster(t, 6+w.random.IntN(7)).m
	for _, member := range w.m.Members {
		d := &disk{Condition: Well}
		for partition := range member.Keeps.All() {
			d.has[partition] = w.sizes[partition]
		}
		d.capacity = d.stored()*3/2 + w.random.Int64N(w.total)
		w.disks[member.Name] = d
	}
	return w
}

// fetch also lets go of what the member no longer holds. It says whether the member has all that it does.
func (w *world) fetch(member roster.Member) (isCurrent bool) {
	d := w.disks[member.Name]
	for partition := range roster.Everything.Without(member.Holds).All() {
		d.has[partition] = 0
	}
	left := d.capacity / 20
	for partition := range member.Holds.All() {
		fetched := min(w.sizes[partition]-d.has[partition], left)
		d.has[partition] += fetched
		left -= fetched
	}
	if stored := d.stored(); stored > d.capacity*9/10 {
		w.Fatalf("%s has %d of %d bytes: %+v", member.Name, stored, d.capacity, w.m.Members)
	}
	return left > 0
}

func (w *world) run(d time.Duration) {
	for range d / RoundEvery {
		o := Observation{Membership: w.m, Nodes: make([]Node, len(w.m.Members))}
		for i, member := range w.m.Members {
			if d := w.disks[member.Name]; d.Condition != Absent {
				o.Nodes[i] = Node{Condition: d.Condition, PayloadBytes: d.stored(), HeadroomBytes: d.capacity - d.stored(), PartitionBytes: d.has[:]}
			}
		}
		if plan := w.planner.Round(o); plan != nil {
			w.plans++
			if w.m = w.m.Reassign(plan.Due); w.m == nil {
				w.Fatalf("the ledger would drop the plan %+v", plan)
			}
		}
		current := map[string]bool{}
		for _, member := range w.m.Members {
			current[member.Name] = w.disks[member.Name].Condition != Absent && w.fetch(member)
		}
		if next := w.m.Move(func(m roster.Member) bool { return current[m.Name] }); next != nil {
			w.m = next
		}
	}
}

func (w *world) change(verb roster.Verb, member roster.Member) {
	if next, err := (roster.Change{Verb: verb, Node: member}).Apply(w.m); err == nil { // such as for the last node of a zone
		w.m = next
	}
}

func (w *world) healAll() {
	for _, d := range w.disks {
		d.Condition = Well
	}
}

func TestThePlannerFillsNoDiskAndComesToRest(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(10) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			for step := range 12 {
				member := w.m.Members[w.random.IntN(len(w.m.Members))]
				switch w.random.IntN(6) {
				case 0:
					w.planner = Planner{} // another leader
				case 1: // the guide has the operator begin with a healthy cluster
					w.healAll()
					w.run(20 * time.Minute)
					name := fmt.Sprint("new", step)
					w.disks[name] = &disk{Condition: Well, capacity: w.total/10 + w.random.Int64N(w.total)}
					w.change(roster.Add, roster.Member{Name: name, Peer: name, Zone: member.Zone})
					w.run(RoundEvery * 3)
				default:
					w.disks[member.Name].Condition = min(Condition(w.random.IntN(5)), Well)
				}
				w.run(time.Duration(w.random.IntN(300)) * time.Second)
			}
			w.healAll()
			w.run(8 * time.Hour)
			plans := w.plans
			w.run(time.Hour)
			if w.plans > plans || slices.ContainsFunc(w.m.Members, func(m roster.Member) bool { return !m.Settled() }) {
				t.Errorf("after %d plans, and %d in the last hour: %+v", plans, w.plans-plans, w.m.Members)
			}
		})
	}
}

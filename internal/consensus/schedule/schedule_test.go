package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// network asks on behalf of sites and remembers their plans, as a node does.
type network struct {
	*Board
	all        []Site
	generation uint32
}

func newNetwork(shards uint32, hospitals, clinics int, hospitalShards, clinicShards uint32) *network {
	n := &network{Board: NewBoard(shards), generation: 1}
	for i := range hospitals + clinics {
		n.all = append(n.all, Site{ID: uint32(i), Hospital: i < hospitals, Region: fmt.Sprint(i % 6), Present: true})
		if i < hospitals {
			n.ask(i, Request{Capacity: hospitalShards})
		} else {
			n.ask(i, Request{Capacity: clinicShards})
		}
	}
	return n
}

func (n *network) ask(i int, r Request) (changed bool) {
	site := &n.all[i]
	plan := n.Advise(*site, r, n.generation)
	changed = !plan.Equal(site.Plan)
	site.Plan = DecodePlan(n.shards, plan.Encode())
	n.Put(*site)
	return changed
}

// settle lets generations pass until no plan changes, and says how many did change something.
func (n *network) settle(t *testing.T) int {
	t.Helper()
	for rounds := range 100 {
		n.generation++
		changed := false
		for i, site := range n.all {
			changed = site.Present && n.ask(i, Request{}) || changed
		}
		if !changed {
			return rounds
		}
	}
	t.Fatal("plans never settle")
	return 0
}

// checkGoal counts from the plans, not from the board.
func (n *network) checkGoal(t *testing.T) {
	t.Helper()
	for shard := range n.shards {
		sites, hospital, regions := 0, false, map[string]bool{}
		for _, s := range n.all {
			if s.Present && s.Plan.Shards.Has(shard) {
				sites, hospital, regions[s.Region] = sites+1, hospital || s.Hospital, true
			}
		}
		if sites < GoalSites || !hospital || len(regions) < GoalRegions {
			t.Fatalf("shard %d has %d sites from %d regions; hospital: %v", shard, sites, len(regions), hospital)
		}
	}
}

func TestJustEnoughCapacityMeetsTheGoalAtOnce(t *testing.T) {
	n := newNetwork(400, 4, 90, 100, 40)
	n.checkGoal(t)
	if rounds := n.settle(t); rounds != 0 {
		t.Errorf("plans that met the goal changed for %d generations", rounds)
	}
}

func TestVanishedSitesShardsGoToOthers(t *testing.T) {
	n := newNetwork(400, 8, 160, 100, 40)
	lost := 0
	for i := range n.all {
		if i%6 < 2 {
			n.all[i].Present = false
			n.Put(n.all[i])
			lost += n.all[i].Plan.Shards.Len()
		}
	}
	n.settle(t)
	n.checkGoal(t)
	fetched := 0
	for _, s := range n.all {
		fetched += s.Plan.Past.Len() - s.Plan.Shards.Len()
	}
	if fetched == 0 || fetched > lost/4 {
		t.Errorf("others fetched %d shards to cover for %d", fetched, lost)
	}

	for i := range n.all {
		if !n.all[i].Present && n.ask(i, Request{}) {
			t.Fatalf("site %d was moved on its return", i)
		}
		n.all[i].Present = true
		n.Put(n.all[i])
	}
	// Hospitals are scarce here, so those that covered for others must now go back to the shards that they left thin.
	before := slices.Clone(n.all)
	n.settle(t)
	n.checkGoal(t)
	if fewest, most := n.hospitalRange(); fewest != most {
		t.Errorf("after their return, shards have %d to %d hospitals", fewest, most)
	}
	for i, s := range n.all {
		if fetched := s.Plan.Past.Len() - before[i].Plan.Past.Len(); fetched > 0 {
			t.Errorf("their return made site %d fetch %d shards", i, fetched)
		}
		if !s.Hospital && !s.Plan.Equal(before[i].Plan) {
			t.Errorf("their return moved clinic %d", i)
		}
	}
}

// hospitalRange gives the fewest and the most present hospitals that are advised to run any shard.
func (n *network) hospitalRange() (fewest, most int) {
	counts := make([]int, n.shards)
	for _, s := range n.all {
		if s.Present && s.Hospital {
			for shard := range s.Plan.Shards.All() {
				counts[shard]++
			}
		}
	}
	return slices.Min(counts), slices.Max(counts)
}

func TestHospitalsReachEightOnEveryShardOrAreSpreadEvenly(t *testing.T) {
	const shards, hospitals, vanished = 400, 14, 4
	for _, c := range []struct {
		capacity     uint32
		fewest, most int
	}{
		{capacity: 60, fewest: 1, most: 2},
		{capacity: 120, fewest: 3, most: 3},
		{capacity: 230, fewest: 5, most: 6},
		{capacity: 320, fewest: 8, most: 8},
		{capacity: 360, fewest: 8, most: 10},
		{capacity: shards, fewest: 10, most: 10},
	} {
		n := newNetwork(shards, hospitals, 120, c.capacity, 40)
		n.settle(t)
		for i := range vanished {
			n.all[i].Present = false
			n.Put(n.all[i])
		}
		n.settle(t)
		if fewest, most := n.hospitalRange(); fewest < c.fewest || most > c.most {
			t.Errorf("at a capacity of %d, shards have %d to %d hospitals; want %d to %d", c.capacity, fewest, most, c.fewest, c.most)
		}
	}
}

func TestHospitalsStayPutOnceEveryShardHasEight(t *testing.T) {
	n := newNetwork(400, 14, 120, 360, 40)
	n.settle(t)
	for i := range 2 {
		n.all[i].Present = false
		n.Put(n.all[i])
	}
	if fewest, most := n.hospitalRange(); fewest < GoalHospitals || most-fewest < 2 {
		t.Fatalf("the test needs shards that meet the goal unevenly, and has %d to %d hospitals", fewest, most)
	}
	if rounds := n.settle(t); rounds != 0 {
		t.Errorf("sites were moved for %d generations, though no shard was short", rounds)
	}
}

func TestOneRegionsShardsGainOthers(t *testing.T) {
	n := newNetwork(4, 1, 0, 4, 0)
	for i := 1; i <= 48; i++ { // each shard starts with twelve clinics of one region
		own := NewSet(4, uint32(i%4))
		plan := Plan{Capacity: 1, Shards: own, Past: own, First: 1, Changed: 1}
		n.all = append(n.all, Site{ID: uint32(i), Region: fmt.Sprint(i % 4), Present: true, Plan: plan})
		n.Put(n.all[i])
	}
	n.settle(t)
	n.checkGoal(t)
}

func TestSizes(t *testing.T) {
	for _, c := range []struct {
		name         string
		shards       uint32
		hospital     bool
		ask          Request
		want, ofHeld int
	}{
		{"clinic's default", 4000, false, Request{}, DefaultClinicShards, 0},
		{"hospital's default", 4000, true, Request{}, 4000, 0},
		{"small exchange", 3, false, Request{}, 3, 0},
		{"more capacity than shards", 9, false, Request{Capacity: 1 << 31}, 9, 0},
		{"only what it holds", 50, true, Request{Held: NewSet(50, 7, 8, 49)}, 3, 3},
		{"some of what it holds", 50, false, Request{Capacity: 2, Held: NewSet(50, 7, 8, 49)}, 2, 2},
		{"more than it holds", 50, false, Request{Capacity: 5, Held: NewSet(50, 7, 8, 49)}, 5, 3},
		{"a clinic that holds nothing, and states no capacity", 50, false, Request{Held: NewSet(50)}, 0, 0},
		{"a hospital that holds nothing, and states no capacity", 50, true, Request{Held: NewSet(50)}, 0, 0},
		{"holds nothing yet", 50, false, Request{Capacity: 5, Held: NewSet(50)}, 5, 0},
	} {
		got := NewBoard(c.shards).Advise(Site{Hospital: c.hospital}, c.ask, 1).Shards
		ofHeld := got.Len() + c.ask.Held.Len() - union(c.shards, got, c.ask.Held).Len()
		if got.Len() != c.want || ofHeld != c.ofHeld {
			t.Errorf("%s: %d shards, %d of them held; want %d and %d", c.name, got.Len(), ofHeld, c.want, c.ofHeld)
		}
	}
}

// Whatever sites say and do, each gets its full share within what it holds, and a board made anew agrees with the one kept.
func TestRandomHistories(t *testing.T) {
	const shards = 61
	r := rand.New(rand.NewPCG(1, 2))
	n := newNetwork(shards, 3, 40, 30, 12)
	for range 3000 {
		i, ask := r.IntN(len(n.all)), Request{}
		switch r.IntN(6) {
		case 0:
			n.generation++
		case 1:
			n.all[i].Present = !n.all[i].Present
		case 2:
			ask.Capacity = 1 + r.Uint32N(30)
		case 3:
			if i%2 == 0 {
				ask.Held = NewSet(shards)
				for range r.IntN(25) {
					ask.Held.add(r.Uint32N(shards))
				}
			}
		}
		fresh := NewBoard(shards)
		for _, j := range r.Perm(len(n.all)) {
			fresh.Put(n.all[j])
		}
		want := fresh.Advise(n.all[i], ask, n.generation)
		n.ask(i, ask)
		plan := n.all[i].Plan
		if diff := cmp.Diff(want, plan); diff != "" {
			t.Fatalf("two boards disagree:\n%s", diff)
		}
		if plan.Shards.Len() != int(plan.Capacity) {
			t.Fatalf("%d shards for a capacity of %d", plan.Shards.Len(), plan.Capacity)
		}
		if all := union(shards, plan.Shards, plan.Held).Len(); all > max(plan.Held.Len(), int(plan.Capacity)) {
			t.Fatalf("needs the images of %d shards; holds %d and can run %d", all, plan.Held.Len(), plan.Capacity)
		}
		if n.ask(i, Request{}) {
			t.Fatal("asking again changed the plan")
		}
	}
}

func TestOrder(t *testing.T) {
	got := NewBoard(5).Order(0, []Need{{0, 30, 5}, {1, 30, 0}, {2, 7, 0}, {3, 2, 0}, {4, 30, 4}})
	if want := []uint32{3, 2, 1, 4, 0}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestReturningSitesDoNotAllStartOnTheNeediestShard(t *testing.T) {
	n := newNetwork(50, 0, 200, 0, 50)
	needs := make([]Need, 50)
	for i := range needs {
		needs[i] = Need{Shard: uint32(i), Live: 14}
	}
	needs[17].Live = 0
	starts := make([]int, 50)
	for _, s := range n.all {
		starts[n.Order(s.ID, needs)[0]]++
	}
	if starts[17] < GoalSites/2 || slices.Max(starts) > 3*GoalSites {
		t.Errorf("of 200 sites, these start on each shard: %v", starts)
	}
}

func TestUnreadablePlanIsNoPlan(t *testing.T) {
	good := NewBoard(20).Advise(Site{}, Request{}, 1).Encode()
	for _, b := range [][]byte{nil, good[:len(good)-1], append([]byte{9}, good[1:]...)} {
		if plan := DecodePlan(20, b); plan.First != 0 {
			t.Errorf("%v read as %v", b, plan)
		}
	}
}

// BenchmarkAsk is all that a node does for a site's first request in a generation.
func BenchmarkAsk(b *testing.B) {
	for _, size := range []struct{ clinics, shards int }{{620, 100}, {20000, 1250}} {
		b.Run(fmt.Sprint(size.clinics), func(b *testing.B) {
			n := newNetwork(4000, 14, size.clinics, 4000, uint32(size.shards))
			for b.Loop() {
				n.generation++
				for _, s := range n.all {
					n.Put(s)
				}
				n.ask(100, Request{})
				var needs []Need
				for shard := range n.all[100].Plan.Shards.All() {
					needs = append(needs, Need{Shard: shard, Live: 12})
				}
				n.Order(100, needs)
			}
		})
	}
}

func TestEverySiteWithRoomIsAdvisedTheAppendedShards(t *testing.T) {
	for generations := range uint32(2) {
		n := newNetwork(10, 14, 30, 0, 0)
		n.Board = NewBoard(20)
		n.generation += generations
		for i := range n.all {
			n.all[i].Plan = n.all[i].Plan.Lengthened(20)
			n.Put(n.all[i])
		}
		for i := range n.all {
			n.ask(i, Request{})
			if got := n.all[i].Plan.Shards.Len(); got != 20 {
				t.Fatalf("%d generations later, site %d is advised %d shards of 20", generations, i, got)
			}
		}
	}
}

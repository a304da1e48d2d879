package balance

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/test/knownbug"
)

// cluster has three zones. node1, node4 and so on are in the first. Its moves end at once, unless their taker is out.
type cluster struct {
	*testing.T
	planner Planner
	m       *roster.Membership
	// conditions and diskBytes are by name. A node that they lack is well, and has a large disk.
	conditions     map[string]Condition
	diskBytes      map[string]int64
	overdue        string
	partitionBytes int64
	// largeBytes has the partitions of another size.
	largeBytes map[uint32]int64
	plans      int
}

func newCluster(t *testing.T, nodes int) *cluster {
	var founders []roster.Member
	for i := range nodes {
		name := fmt.Sprint("node", i+1)
		founders = append(founders, roster.Member{Name: name, Peer: name, Zone: string(rune('a' + i%3))})
	}
	return &cluster{T: t, m: roster.Found(founders), conditions: map[string]Condition{}, diskBytes: map[string]int64{}, partitionBytes: 1 << 20}
}

func (c *cluster) condition(name string) Condition {
	if condition, ok := c.conditions[name]; ok {
		return condition
	}
	return Well
}

func (c *cluster) run(d time.Duration) {
	c.Helper()
	for range d / RoundEvery {
		o := Observation{Membership: c.m}
		for _, member := range c.m.Members {
			n := Node{Condition: c.condition(member.Name), HeadroomBytes: 1 << 50, PartitionBytes: make([]int64, roster.PartitionCount)}
			for partition := range member.Keeps.All() {
				n.PartitionBytes[partition] = cmp.Or(c.largeBytes[partition], c.partitionBytes)
				n.PayloadBytes += n.PartitionBytes[partition]
			}
			n.IsOverdue = member.Name == c.overdue
			if size, ok := c.diskBytes[member.Name]; ok {
				n.HeadroomBytes = size - n.PayloadBytes
			}
			o.Nodes = append(o.Nodes, n)
		}
		if plan := c.planner.Round(o); plan != nil {
			c.plans++
			if c.m = c.m.Reassign(plan.Due); c.m == nil {
				c.Fatalf("the ledger would drop the plan %+v", plan)
			}
		}
		for next := c.m; next != nil; next = c.m.Move(func(m roster.Member) bool { return c.condition(m.Name) >= Strained }) {
			c.m = next
		}
	}
}

// expect takes the numbers of partitions that the nodes of the first zone keep.
func (c *cluster) expect(when string, want ...int) {
	c.Helper()
	var got []int
	for i := range want {
		member, _ := c.m.Named(fmt.Sprint("node", 3*i+1))
		got = append(got, member.Keeps.Len())
	}
	if !slices.Equal(got, want) {
		c.Fatalf("%s, the first zone's shares are %v, want %v", when, got, want)
	}
}

// groups counts the different sets of owners.
func (c *cluster) groups() int {
	owners := map[string]bool{}
	for partition := range roster.Everything.All() {
		var names string
		for _, member := range c.m.Members {
			if member.Keeps.Has(partition) {
				names += member.Name
			}
		}
		owners[names] = true
	}
	return len(owners)
}

func TestAZoneMakesUpForADeadNodeAndGivesItTheSamePartitionsBack(t *testing.T) {
	c := newCluster(t, 15)
	before := slices.Clone(c.m.Members)
	c.conditions["node4"] = Absent
	c.run(leastPatience)
	c.expect("during a restart", 48, 48, 48, 48, 48)
	c.run(RoundEvery)
	c.expect("after that", 60, 0, 60, 60, 60)
	c.conditions["node4"] = Recovering
	c.run(time.Hour)
	c.expect("while it catches up", 60, 0, 60, 60, 60)
	c.conditions["node4"] = Well
	c.run(time.Hour)
	if !slices.Equal(c.m.Members, before) || c.plans != 2 {
		t.Errorf("after %d plans there are %d groups of owners: %+v", c.plans, c.groups(), c.m.Members)
	}
}

func TestMoreDataMakesForMorePatience(t *testing.T) {
	c := newCluster(t, 9)
	c.partitionBytes = 1 << 30
	c.conditions["node4"] = Absent
	c.run(mostPatience)
	c.expect("during a long reboot", 80, 80, 80)
	c.run(RoundEvery)
	c.expect("after that", 120, 0, 120)
}

func TestTheFirstNodeOfAZoneToReturnDoesNotGetEverything(t *testing.T) {
	c := newCluster(t, 9)
	c.conditions = map[string]Condition{"node1": Absent, "node4": Absent, "node7": Absent}
	c.run(time.Hour)
	c.conditions["node4"] = Well
	c.run(leastPatience / 2)
	clear(c.conditions)
	if c.run(time.Hour); c.plans > 0 {
		t.Errorf("%d plans", c.plans)
	}
}

func TestNoDiskIsFilledByAMove(t *testing.T) {
	c := newCluster(t, 9)
	c.diskBytes = map[string]int64{"node1": 100 * c.partitionBytes, "node7": 151 * c.partitionBytes}
	c.conditions["node4"] = Absent
	c.run(time.Hour)
	c.expect("with one disk at four fifths and one at a half", 80, 60, 100)
	delete(c.diskBytes, "node1")
	c.run(RoundEvery)
	c.expect("once the first has been enlarged", 140, 0, 100)
}

func TestWhatIsOnItsWayToANodeThatDiesGoesElsewhere(t *testing.T) {
	c := newCluster(t, 9)
	due := map[string]roster.Partitions{}
	for _, member := range c.m.Members {
		due[member.Name] = member.Due
	}
	due["node4"], due["node7"] = due["node4"].Or(due["node7"]), roster.Partitions{}
	c.m = c.m.Reassign(due)
	c.conditions["node4"] = Absent
	c.run(leastPatience + RoundEvery)
	c.expect("in the end", 120, 0, 120)
}

func TestASlowNodeKeepsAQuarterAndGetsTheRestBackInSteps(t *testing.T) {
	c := newCluster(t, 9)
	c.conditions["node4"] = Strained
	c.run(leastPatience + RoundEvery)
	c.expect("at first", 96, 48, 96)
	c.run(time.Hour)
	if member, _ := c.m.Named("node4"); member.Keeps.Len() < 26 || member.Keeps.Len() > 27 || c.plans != 2 {
		t.Fatalf("after %d plans it keeps %d partitions", c.plans, member.Keeps.Len())
	}
	clear(c.conditions)
	c.run(time.Hour)
	c.expect("once it is well", 80, 80, 80)
	if c.groups() != 3 {
		t.Errorf("%d groups of owners", c.groups())
	}
}

func TestANodeThatIsSlowOnlyWithItsWholeShareIsSeldomTriedAgain(t *testing.T) {
	c := newCluster(t, 9)
	for range 24 * time.Hour / RoundEvery {
		clear(c.conditions)
		if member, _ := c.m.Named("node4"); member.Keeps.Len() > 60 {
			c.conditions["node4"] = Strained
		}
		c.run(RoundEvery)
	}
	if c.plans > 20 {
		t.Errorf("%d plans in a day", c.plans)
	}
}

func TestNothingMovesForTroublesThatPassOrThatAllShare(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, round := range map[string]func(c *cluster){
		"moments of slowness": func(c *cluster) {
			c.conditions["node4"] = []Condition{Well, Well, Well, Well, Strained}[random.IntN(5)]
		},
		"all are slow": func(c *cluster) {
			for _, member := range c.m.Members {
				c.conditions[member.Name] = Strained
			}
		},
	} {
		c := newCluster(t, 9)
		for range time.Hour / RoundEvery {
			round(c)
			c.run(RoundEvery)
		}
		if c.plans > 0 {
			t.Errorf("%s: %d plans", name, c.plans)
		}
	}
}

func TestEveryZoneEndsEvenWhateverHasHappened(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 2))
		c := newCluster(t, 6+random.IntN(10))
		for range 20 {
			c.conditions[c.m.Members[random.IntN(len(c.m.Members))].Name] = min(Condition(random.IntN(6)), Well)
			c.run(time.Duration(random.IntN(300)) * time.Second)
		}
		clear(c.conditions)
		c.run(6 * time.Hour)
		for _, member := range c.m.Members {
			mates := slices.DeleteFunc(slices.Clone(c.m.Members), func(m roster.Member) bool { return m.Zone != member.Zone })
			if ratio := float64(member.Keeps.Len()*len(mates)) / roster.PartitionCount; ratio < 0.97 || ratio > 1.03 {
				t.Errorf("seed %d: %s, one of %d, keeps %d partitions", seed, member.Name, len(mates), member.Keeps.Len())
			}
		}
	}
}

func TestANodeThatReturnsGetsItsPartOfAFewShards(t *testing.T) {
	const shards = 50
	c := newCluster(t, 4)
	c.conditions["node4"] = Absent
	c.run(time.Hour)
	clear(c.conditions)
	c.run(time.Hour)
	member, _ := c.m.Named("node4")
	own := 0
	for shard := range uint32(shards) {
		if member.Keeps.Has(shard) {
			own++
		}
	}
	if own < shards/2-2 || own > shards/2+2 {
		t.Errorf("it keeps %d of %d shards", own, shards)
	}
}

func TestANodeIsNotRelievedForPayloadsThatItsPeersCannotGive(t *testing.T) {
	c := newCluster(t, 6)
	c.conditions = map[string]Condition{"node2": Absent, "node5": Absent}
	c.overdue = "node4"
	c.run(time.Hour)
	c.expect("while another zone is down", 120, 120)
	clear(c.conditions)
	c.run(leastPatience + RoundEvery)
	c.expect("once it is overdue by itself", 160, 80)
}

func TestAMoveGoesByTheBytesOfEachPartition(t *testing.T) {
	c := newCluster(t, 6)
	c.largeBytes = map[uint32]int64{1: 1000 * c.partitionBytes}
	c.diskBytes["node1"] = 1000 * c.partitionBytes
	c.conditions["node4"] = Absent
	c.run(time.Hour)
	c.expect("with room for all but the large partition", 239, 1)
}

func TestANodeThatLostOnlyAPartOfItsShareGetsItBack(t *testing.T) {
	c := newCluster(t, 6)
	c.diskBytes["node1"] = 300 * c.partitionBytes
	c.conditions["node4"] = Absent
	c.run(time.Hour)
	c.expect("while it is out", 200, 40)
	clear(c.conditions)
	c.planner = Planner{} // a new leader
	c.run(leastPatience + RoundEvery)
	c.expect("once it is back", 120, 120)
}

func (c *cluster) change(verb roster.Verb, name string) {
	c.Helper()
	next, err := roster.Change{Verb: verb, Node: roster.Member{Name: name, Peer: name, Zone: "a"}}.Apply(c.m)
	if err != nil {
		c.Fatal(err)
	}
	c.m = next
}

func TestARemovalGivesAShareToAMemberThatHasNone(t *testing.T) {
	for condition, want := range map[Condition][]int{Well: {0, 120, 120}, Absent: {0, 240, 0}} {
		c := newCluster(t, 9)
		c.conditions["node7"] = Absent
		c.run(time.Hour)
		c.conditions["node7"] = condition
		c.change(roster.Remove, "node1")
		c.run(RoundEvery)
		c.expect("after the removal", want...)
	}
}

func TestAMoveToANodeWithTooLittleRoomIsCalledOff(t *testing.T) {
	c := newCluster(t, 6)
	c.diskBytes["node7"] = 30 * c.partitionBytes
	c.change(roster.Add, "node7")
	c.run(RoundEvery)
	c.expect("at once", 120, 120, 0)
	c.run(time.Hour)
	c.expect("in the end", 110, 110, 20)
}

func TestOnlyOneZoneAtATimeMovesForEvenness(t *testing.T) {
	c := newCluster(t, 6)
	c.conditions = map[string]Condition{"node4": Strained, "node5": Strained, "node6": Strained}
	c.run(leastPatience + RoundEvery)
	if unmoved, _ := c.m.Named("node5"); c.plans != 1 || unmoved.Keeps.Len() != 120 {
		t.Errorf("after %d plans, the second zone has %+v", c.plans, unmoved)
	}
	c.run(2 * RoundEvery)
	if last, _ := c.m.Named("node6"); last.Keeps.Len() != 80 {
		t.Errorf("the last zone has %+v", last)
	}
}

func TestARemovalIsNotLetToFillTheLastNodeOfItsZone(t *testing.T) {
	if knownbug.Expect(t, "LOG-202", "has room for 200") {
		return
	}
	c := newCluster(t, 6)
	c.diskBytes["node4"] = 200 * c.partitionBytes
	c.change(roster.Remove, "node1")
	c.run(RoundEvery)
	if last, _ := c.m.Named("node4"); last.Holds.Len() > 200 {
		t.Errorf("node4 is given %d partitions, and has room for 200", last.Holds.Len())
	}
}

func TestPartitionsMoveThoughAllTheirOwnersAreFull(t *testing.T) {
	c := newCluster(t, 6)
	for _, name := range []string{"node1", "node2", "node3"} {
		c.conditions[name] = Absent
	}
	c.run(2 * leastPatience)
	c.expect("once the small disks are full", 0, 240)
}

func TestAnEmptyNodeIsNotLetToFillItsDiskWithWhatItKeeps(t *testing.T) {
	if knownbug.Expect(t, "LOG-312", "is left to fetch") {
		return
	}
	o := Observation{Membership: newCluster(t, 6).m}
	for _, member := range o.Membership.Members {
		n := Node{Condition: Well, HeadroomBytes: 1 << 50, PartitionBytes: make([]int64, roster.PartitionCount)}
		for partition := range member.Keeps.All() {
			n.PartitionBytes[partition] = 1 << 20
		}
		if member.Name == "node4" {
			n = Node{Condition: Recovering, HeadroomBytes: 50 << 20, PartitionBytes: make([]int64, roster.PartitionCount)}
		}
		o.Nodes = append(o.Nodes, n)
	}
	if new(Planner).Round(o) == nil {
		t.Error("node4 is left to fetch 120 MB, and has room for 50")
	}
}

package roster

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func node(name, zone string) Member { return Member{Name: name, Peer: name + ":1", Zone: zone} }

func zoned(zones, nodes int) *Membership {
	var founders []Member
	for i := range nodes {
		founders = append(founders, node(fmt.Sprint("node", i+1), string(rune('a'+i%zones))))
	}
	return Found(founders)
}

func TestFoundersShareEvenlyAndAlike(t *testing.T) {
	m := zoned(3, 15)
	if diff := cmp.Diff([]string{"node1", "node2", "node3"}, m.Voters()); diff != "" {
		t.Error(diff)
	}
	for i := range 15 {
		member, _ := m.Named(fmt.Sprint("node", i+1))
		inFirstZone, _ := m.Named(fmt.Sprint("node", i/3*3+1))
		if member.Keeps.Len() != 48 || member.Share != inFirstZone.Share || !member.Settled() {
			t.Errorf("%+v", member)
		}
	}
	var again Membership
	if text, err := json.Marshal(m); err != nil || json.Unmarshal(text, &again) != nil || !cmp.Equal(m, &again) {
		t.Errorf("%s does not decode to the same: %v", text, err)
	}
}

func TestCoversAgreesWithCounting(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		zones := 3 + 2*random.IntN(2)
		m, shard := zoned(zones, zones+random.IntN(12)), random.Uint32()
		var replicas []uint64
		var wanted Partitions
		wanted.Add(shard)
		keeping := map[string]bool{}
		for _, member := range m.Members {
			if random.IntN(3) > 0 {
				if replicas = append(replicas, member.Replica); member.Keeps.Has(shard) {
					keeping[member.Zone] = true
				}
			}
		}
		if got := m.Covers(replicas, wanted); got != (2*len(keeping) > zones) {
			t.Fatalf("%t for shard %d, kept in %v of %d zones", got, shard, keeping, zones)
		}
	}
}

// world is a cluster whose machines fetch what they hold at random times.
// Payloads are recorded between any two memberships, and reach none but their owners.
type world struct {
	*testing.T
	m *Membership
	// has is by machine and partition, with a bit for the payloads of each of the latest epochs.
	has     map[string]*[PartitionCount]uint64
	current map[string]bool
}

func (w *world) enter(next *Membership) {
	w.m, w.current = next, map[string]bool{}
	for _, zone := range next.Zones() {
		var due, keeps Partitions
		var inZone [PartitionCount]uint64
		seats := 0
		for _, member := range next.in(zone) {
			if !due.And(member.Due).IsZero() || !keeps.And(member.Keeps).IsZero() || !member.Due.Or(member.Keeps).Without(member.Holds).IsZero() {
				w.Fatalf("overlapping or unheld slices: %+v", next)
			}
			due, keeps = due.Or(member.Due), keeps.Or(member.Keeps)
			if member.seated() {
				seats++
			}
			if w.has[member.Name] == nil {
				w.has[member.Name] = new([PartitionCount]uint64)
			}
			has := w.has[member.Name]
			for partition := range Everything.All() {
				if has[partition] <<= 1; member.Keeps.Has(partition) {
					has[partition] |= 1
				} else if !member.Holds.Has(partition) {
					has[partition] = 0
				}
				inZone[partition] |= has[partition]
			}
		}
		if due != Everything || keeps != Everything || seats < 1 || next.Seats() > len(next.Zones())+1 {
			w.Fatalf("zone %s lacks slices or has %d seats: %+v", zone, seats, next)
		}
		if slices.Min(inZone[:]) != 1<<64-1 {
			w.Fatalf("zone %s has lost payloads at epoch %d", zone, next.Epoch)
		}
	}
}

// fetch gives a machine what it holds from before this membership.
func (w *world) fetch(member Member) {
	for partition := range member.Holds.All() {
		w.has[member.Name][partition] |= 1<<64 - 2
	}
	w.current[member.Name] = true
}

// lead takes one step as the leader would, if there is one to take.
func (w *world) lead() bool {
	next := w.m.Move(func(member Member) bool { return w.current[member.Name] })
	for _, member := range w.m.Members {
		if without := w.m.Dismiss(member); without != nil {
			next = without
		} else if !member.Voter && w.m.MayVote(member) && w.current[member.Name] {
			next = w.m.Promote(member.Name)
		}
	}
	if next != nil {
		w.enter(next)
	}
	return next != nil
}

func TestNoZoneLosesAPayloadOrItsVoteWhileMachinesComeAndGo(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		w := &world{T: t, m: zoned(3+2*int(seed%2), 5+random.IntN(6)), has: map[string]*[PartitionCount]uint64{}, current: map[string]bool{}}
		for _, member := range w.m.Members {
			w.has[member.Name] = new([PartitionCount]uint64)
			for partition := range member.Keeps.All() {
				w.has[member.Name][partition] = 1<<64 - 1
			}
		}
		for step := range 300 {
			some := w.m.Members[random.IntN(len(w.m.Members))]
			change := Change{Verb: Remove, Node: Member{Name: some.Name}}
			switch roll := random.IntN(20); {
			case roll == 0:
				change = Change{Verb: Add, Node: node(fmt.Sprint("new", step), some.Zone)}
				fallthrough
			case roll == 1:
				if next, err := change.Apply(w.m); err == nil {
					w.enter(next)
				}
			case roll < 8:
				w.lead()
			default:
				w.fetch(some)
			}
		}
		for steps, more := 0, true; more; steps++ {
			for _, member := range w.m.Members {
				w.fetch(member)
			}
			if more = w.lead(); steps > 100 {
				t.Fatalf("seed %d does not settle", seed)
			}
		}
		for _, member := range w.m.Members {
			even := PartitionCount / len(w.m.in(member.Zone))
			if n := member.Keeps.Len(); !member.Settled() || member.Leaving || n < even || n > even+1 || len(w.m.Voters()) != len(w.m.Zones()) {
				t.Fatalf("seed %d ends with %+v among the voters %v", seed, member, w.m.Voters())
			}
		}
	}
}

func TestAddingAMachineMovesOnlyItsShare(t *testing.T) {
	m := zoned(3, 12)
	for _, zone := range m.Zones() {
		m, _ = Change{Verb: Add, Node: node("new-"+zone, zone)}.Apply(m)
	}
	first, _ := m.Named("new-a")
	for _, member := range m.Members {
		if isNew := member.Keeps.IsZero(); member.Due.Len() != 48 || isNew && member.Due != first.Due || !isNew && member.Holds != member.Keeps {
			t.Errorf("%+v", member)
		}
	}
}

func TestGrowingDividesEvenAFewShards(t *testing.T) {
	const shards = 50
	m := zoned(3, 3)
	for nodes := 2; nodes <= 5; nodes++ {
		m = after(t, m, Change{Verb: Add, Node: node(fmt.Sprint("new", nodes), "a")})
		for _, member := range m.in("a") {
			own := 0
			for shard := range uint32(shards) {
				if member.Due.Has(shard) {
					own++
				}
			}
			if even := shards / nodes; own < even-2 || own > even+2 {
				t.Errorf("%s, one of %d, is due %d of %d shards", member.Name, nodes, own, shards)
			}
		}
	}
}

func TestChangesThatZonesRefuse(t *testing.T) {
	for why, refused := range map[string]struct {
		Change
		*Membership
	}{
		"no zone":      {Change{Verb: Add, Node: node("new", "")}, zoned(3, 3)},
		"a new zone":   {Change{Verb: Add, Node: node("new", "d")}, zoned(3, 3)},
		"the last":     {Change{Verb: Remove, Node: Member{Name: "node2"}}, zoned(3, 4)},
		"another zone": {Change{Verb: Replace, Node: node("node1", "b")}, zoned(3, 3)},
		"no zones":     {Change{Verb: Add, Node: node("new", "a")}, Found([]Member{node("node1", "")})},
	} {
		if _, err := refused.Apply(refused.Membership); err == nil || refused.Done(refused.Membership) {
			t.Errorf("%s: not refused", why)
		}
	}
}

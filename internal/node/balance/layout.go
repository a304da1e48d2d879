package balance

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// evenCosts counts partitions.
var evenCosts = func() (costs PerPartition) {
	for i := range costs {
		costs[i] = 1.0 / roster.PartitionCount
	}
	return costs
}()

// A seat is a member in one round. Its Due is changed as a plan is made.
type seat struct {
	roster.Member
	Node
	// history is nil for a member that is leaving.
	*history
}

// weight is the member's share, against that of one which has had no trouble.
func (s *seat) weight() float64 { return 1 / float64(int(1)<<s.halvings) }

func (s *seat) load(costs *PerPartition) float64 { return costs.sum(s.Due) / s.weight() }

// A layout chooses which partitions move.
type layout struct {
	seats []*seat
	// bytes is what a copy of each partition takes on a disk.
	bytes PerPartition
}

func newLayout(o Observation) *layout {
	l := new(layout)
	var storedBytes, storedSize float64
	for i, member := range o.Membership.Members {
		l.seats = append(l.seats, &seat{Member: member, Node: o.Nodes[i]})
		if o.Nodes[i].Condition >= Strained {
			storedBytes += float64(o.Nodes[i].PayloadBytes)
			storedSize += o.Sizes.sum(member.Keeps)
		}
	}
	anOwnerIsOut := slices.ContainsFunc(l.seats, func(s *seat) bool { return !s.Holds.IsZero() && s.Condition < Strained })
	for _, s := range l.seats {
		switch {
		case !s.IsOverdue || s.Condition != Well:
		case anOwnerIsOut:
			s.Condition = Recovering
		default:
			s.Condition = Strained
		}
	}
	if storedSize > 0 {
		for i, size := range o.Sizes {
			l.bytes[i] = size * storedBytes / storedSize
		}
	}
	return l
}

// checkpoint returns what undoes the moves that follow.
func (l *layout) checkpoint() (undo func()) {
	var dues []roster.Partitions
	for _, s := range l.seats {
		dues = append(dues, s.Due)
	}
	return func() {
		for i, s := range l.seats {
			s.Due = dues[i]
		}
	}
}

// roomOf is how many more bytes may be made due to a member.
func (l *layout) roomOf(s *seat) float64 {
	stored := float64(s.PayloadBytes)
	return fullestDisk*(stored+float64(s.HeadroomBytes)) - stored - l.bytes.sum(s.Due.Without(s.Keeps))
}

// unevenness is by what part the load of the worst of some members is off its share.
func unevenness(among []*seat, costs *PerPartition) (worst float64) {
	var cost, weight float64
	for _, s := range among {
		cost += costs.sum(s.Due)
		weight += s.weight()
	}
	for _, s := range among {
		worst = max(worst, math.Abs(s.load(costs)*weight/cost-1))
	}
	return worst
}

func byLoad(among []*seat, costs *PerPartition) []*seat {
	return slices.SortedStableFunc(slices.Values(among), func(a, b *seat) int {
		// Rounded, so that equal loads keep their order whichever partitions make them up.
		return cmp.Compare(math.Round(a.load(costs)/rounding), math.Round(b.load(costs)/rounding))
	})
}

// rounding is far below the cost of any partition.
const rounding = 1e-9

// level moves partitions from more loaded members to less loaded ones, for as long as that narrows the gap between the two.
// Every member keeps one at least.
func (l *layout) level(among []*seat, costs *PerPartition) (moved bool) {
	narrow := func(from *seat) bool {
		load := from.load(costs)
		return from.Due.Len() > 1 && l.moveOne(from, among, costs, func(loadAfter float64) bool { return loadAfter < load-rounding })
	}
	for {
		mostLoadedFirst := byLoad(among, costs)
		slices.Reverse(mostLoadedFirst)
		if !slices.ContainsFunc(mostLoadedFirst, narrow) {
			return moved
		}
		moved = true
	}
}

// stride visits every partition, and spreads those that come first evenly. So an exchange with few shards is divided too.
const stride = 149

// moveOne gives one of a member's partitions to the least loaded of the others that is well, has room, and would have an allowed load.
func (l *layout) moveOne(from *seat, among []*seat, costs *PerPartition, allows func(loadAfter float64) bool) bool {
	for _, to := range byLoad(among, costs) {
		if to == from || to.Condition != Well {
			continue
		}
		load, room := to.load(costs), l.roomOf(to)
		appeal := l.appeal(from, to)
		var chosen roster.Partitions
		best := math.Inf(-1)
		for i := range uint32(roster.PartitionCount) {
			partition := i * stride % roster.PartitionCount
			if !from.Due.Has(partition) {
				continue
			}
			fits := to.Keeps.Has(partition) || l.bytes[partition] <= room
			if fits && appeal[partition] > best+rounding && allows(load+costs[partition]/to.weight()) {
				best, chosen = appeal[partition], roster.Partitions{}
				chosen.Add(partition)
			}
		}
		if !chosen.IsZero() {
			from.Due, to.Due = from.Due.Without(chosen), to.Due.Or(chosen)
			return true
		}
	}
	return false
}

// appeal ranks a member's partitions for a move to another. First come those that the other has already. Then come those whose
// owners in the other zones share much with the taker and little with the giver, which keeps the groups of owners few.
func (l *layout) appeal(from, to *seat) (appeal PerPartition) {
	const hasAlready = 2 * roster.MaxZones
	for partition := range from.Due.And(to.Holds).All() {
		appeal[partition] = hasAlready
	}
	for _, other := range l.seats {
		if other.Zone == from.Zone {
			continue
		}
		shared := func(s *seat) float64 { return float64(s.Due.And(other.Due).Len()) / float64(max(s.Due.Len(), 1)) }
		gain := shared(to) - shared(from)
		for partition := range from.Due.And(other.Due).All() {
			appeal[partition] += gain
		}
	}
	return appeal
}

package balance

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// A seat is a member in one round. Its Due is changed as a plan is made.
type seat struct {
	roster.Member
	Node
	// history is nil for a member that is leaving.
	*history
}

// weight is the member's share, against that of one which has had no trouble.
func (s *seat) weight() float64 { return 1 / float64(int(1)<<s.halvings) }

func (s *seat) load() float64 { return float64(s.Due.Len()) / s.weight() }

// incoming are the partitions that it has yet to take over.
func (s *seat) incoming() roster.Partitions { return s.Due.Without(s.Keeps) }

func (s *seat) tellsSizes() bool { return len(s.PartitionBytes) == roster.PartitionCount }

// A layout chooses which partitions move.
type layout struct {
	seats []*seat
	// bytes is what a copy of each partition takes on a disk. It is +Inf if no owner has told, and so nobody has room for it.
	bytes [roster.PartitionCount]float64
}

func newLayout(o Observation) *layout {
	l := new(layout)
	for i, member := range o.Membership.Members {
		l.seats = append(l.seats, &seat{Member: member, Node: o.Nodes[i]})
	}
	untold := roster.Everything
	var tellers []uint64
	for _, s := range l.seats {
		if !s.tellsSizes() {
			continue
		}
		tellers = append(tellers, s.Replica)
		for partition := range s.Keeps.All() {
			l.bytes[partition] = max(l.bytes[partition], float64(s.PartitionBytes[partition]))
		}
		if s.Condition >= Strained { // any other may lack most of what it keeps, though not a majority of the owners
			untold = untold.Without(s.Keeps)
		}
	}
	for partition := range untold.And(o.Membership.Uncovered(tellers)).All() {
		l.bytes[partition] = math.Inf(1)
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
	return l
}

// knownBytes adds up the partitions whose size is known.
func (l *layout) knownBytes() (sum float64) {
	for _, bytes := range l.bytes {
		if !math.IsInf(bytes, 1) {
			sum += bytes
		}
	}
	return sum
}

// toFetch is how many bytes a member would have to fetch to keep a partition.
func (l *layout) toFetch(s *seat, partition uint32) float64 {
	switch {
	case s.Keeps.Has(partition):
		return 0
	case s.tellsSizes():
		return max(l.bytes[partition]-float64(s.PartitionBytes[partition]), 0)
	}
	return l.bytes[partition]
}

// roomOf is how many more bytes may be made due to a member, if it may fill so much of its room for payloads.
func (l *layout) roomOf(s *seat, fullest float64) float64 {
	stored := float64(s.PayloadBytes)
	room := fullest*(stored+float64(s.HeadroomBytes)) - stored
	for partition := range s.incoming().All() {
		if bytes := l.toFetch(s, partition); !math.IsInf(bytes, 1) {
			room -= bytes
		}
	}
	return room
}

func byLoad(among []*seat) []*seat {
	return slices.SortedStableFunc(slices.Values(among), func(a, b *seat) int { return cmp.Compare(a.load(), b.load()) })
}

// level moves partitions from more loaded givers to less loaded takers, for as long as that narrows the gap between the two.
// Every member keeps one at least.
func (l *layout) level(givers, takers []*seat) (moved bool) {
	narrow := func(from *seat) bool {
		gains := slices.DeleteFunc(slices.Clone(takers), func(to *seat) bool { return to.load()+1/to.weight() >= from.load() })
		return from.Due.Len() > 1 && l.moveOne(from, from.Due, gains)
	}
	for {
		mostLoadedFirst := byLoad(givers)
		slices.Reverse(mostLoadedFirst)
		if !slices.ContainsFunc(mostLoadedFirst, narrow) {
			return moved
		}
		moved = true
	}
}

// rounding is far below any difference in appeal.
const rounding = 1e-9

// stride visits every partition, and spreads those that come first evenly. So an exchange with few shards is divided too.
const stride = 149

// moveOne gives one of some partitions that are due to a member to the least loaded of the others that is well and has room.
func (l *layout) moveOne(from *seat, offered roster.Partitions, among []*seat) bool {
	for _, to := range byLoad(among) {
		if to == from || to.Condition != Well {
			continue
		}
		room, appeal := l.roomOf(to, fullestDisk), l.appeal(from, to)
		var chosen roster.Partitions
		best := math.Inf(-1)
		for i := range uint32(roster.PartitionCount) {
			partition := i * stride % roster.PartitionCount
			fits := to.Keeps.Has(partition) || l.toFetch(to, partition) <= room
			if offered.Has(partition) && fits && appeal[partition] > best+rounding {
				best, chosen = appeal[partition], roster.Partitions{}
				chosen.Add(partition)
			}
		}
		if !chosen.IsZero() {
			move(chosen, from, to)
			return true
		}
	}
	return false
}

func move(partitions roster.Partitions, from, to *seat) {
	from.Due = from.Due.Without(partitions)
	to.Due = to.Due.Or(partitions)
}

// appeal ranks a member's partitions for a move to another. First come those that the other has already. Then come those whose
// owners in the other zones share much with the taker and little with the giver, which keeps the groups of owners few.
func (l *layout) appeal(from, to *seat) (appeal [roster.PartitionCount]float64) {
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

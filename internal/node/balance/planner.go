// Package balance decides when partitions move between the nodes of a zone with no operator. It has no clock and does no I/O.
//
// A plan only says to whom each partition is due. The ledger then moves it in the same three steps as for a new node, so
// a wrong plan can cost time and copying, but no payload. A majority of the zones hides a slow or dead owner from the first
// moment. A move is for what lasts: it restores the zone's copy, and the capacity that the next failure will need.
package balance

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger/roster"
)

// RoundEvery is how often a Planner is to be given an Observation.
const RoundEvery = 5 * time.Second

const (
	// A trouble must last for as long as copying a node's share would take at copiedBytesPerS, within these bounds.
	// So a restart moves nothing, and waiting never costs much more than a needless move would.
	leastPatience, mostPatience = time.Minute, 15 * time.Minute
	copiedBytesPerS             = 10 << 20
	// Each time that a node is relieved, it must stay well for twice as long to get work back, up to mostDoublings times.
	// A node that has been well for forgivenAfter starts afresh.
	mostDoublings = 6
	forgivenAfter = 24 * time.Hour
	// A node that is well with half of its share has shown little, so it waits probationFactor times as long as one that was dead.
	probationFactor = 5
	// mostHalvings leaves a slow node a quarter of its share.
	mostHalvings = 2

	// fullestDisk is how much of the room for payloads a node may fill by taking partitions. The rest is for growth.
	fullestDisk = 2.0 / 3
	// A move is called off if its taker would end up fuller than callOffAbove. The margin keeps a little growth from undoing each move.
	callOffAbove = 3.0 / 4
)

// Condition is how a member is doing.
type Condition int

// The conditions. Only a node that is Well is given partitions.
const (
	// Absent is a node that does not answer, or that can store nothing.
	Absent Condition = iota
	// Recovering is a node that is catching up, and needs no help with that.
	Recovering
	// Strained is a node that serves, but is much slower than the others or falls behind with its payloads.
	Strained
	Well
)

// Node is what a member says of itself.
type Node struct {
	Condition
	// IsOverdue says that it lacks payloads which are not merely on their way. That is a strain only if every owner serves,
	// since the copies may otherwise be out of reach.
	IsOverdue bool
	// PayloadBytes are on its disk, and HeadroomBytes is how many more it could take.
	PayloadBytes, HeadroomBytes int64
	// PartitionBytes has the size of its payloads in each partition, or nothing if it has not told.
	PartitionBytes []int64
}

// Observation is how a cluster with zones stands.
type Observation struct {
	Membership *roster.Membership
	// Nodes are in the order of the members.
	Nodes []Node
}

// Plan is a change of what is due to the members.
type Plan struct {
	// Due has every member, by name.
	Due map[string]roster.Partitions
	// Reasons has a phrase for each zone that changes.
	Reasons []string
}

// Planner remembers what has lasted. The zero value is ready, and moves nothing before it has watched for a while.
type Planner struct {
	// members is by replica id, so that a new machine does not inherit the troubles of the old one.
	members map[uint64]*history
}

// history is that of one member.
type history struct {
	// absentFor and strainedFor fall while the trouble is away, so one that comes and goes counts only if it is mostly there.
	absentFor, strainedFor time.Duration
	wellFor                time.Duration
	// halvings of its share are in force, and reliefs counts the times that work was taken from it.
	halvings, reliefs int
}

// weigh takes a round. The first round that shows a trouble may come at its very beginning, so evidence must exceed the patience.
func weigh(evidence time.Duration, shows bool, patience time.Duration) time.Duration {
	if shows {
		return min(evidence+RoundEvery, patience+RoundEvery)
	}
	return max(evidence-RoundEvery, 0)
}

// hasProvedItself says whether the member has been well for so long, and longer if it has needed relief before.
func (h *history) hasProvedItself(base time.Duration) bool {
	return h.wellFor >= base<<min(max(h.reliefs-1, 0), mostDoublings)
}

// Round takes an observation, and returns a plan or nil.
func (p *Planner) Round(o Observation) *Plan {
	if p.members == nil {
		p.members = map[uint64]*history{}
	}
	maps.DeleteFunc(p.members, func(replica uint64, _ *history) bool {
		_, listed := o.Membership.Replica(replica)
		return !listed
	})
	l := newLayout(o)
	var reasons []string
	for _, name := range o.Membership.Zones() {
		z := p.watch(l, name)
		reason := z.rescue()
		// A move for mere evenness can wait, so a wrong one costs only one zone at a time.
		if reason == "" && z.calm && !slices.ContainsFunc(l.seats, func(s *seat) bool { return !s.Settled() }) {
			reason = z.evenOut()
		}
		if reason != "" {
			reasons = append(reasons, fmt.Sprintf("in zone %s, %s", name, reason))
		}
	}
	if len(reasons) == 0 {
		return nil
	}
	plan := &Plan{Due: map[string]roster.Partitions{}, Reasons: reasons}
	for _, s := range l.seats {
		plan.Due[s.Name] = s.Due
	}
	return plan
}

// A zone is the members of one that are not leaving, in one round.
type zone struct {
	*layout
	members  []*seat
	patience time.Duration
	// calm says that nothing is moving, and that every member with a share serves.
	calm bool
}

// watch brings the histories of a zone's members up to date.
func (p *Planner) watch(l *layout, name string) *zone {
	z := &zone{layout: l, calm: true}
	for _, s := range l.seats {
		if s.Zone != name {
			continue
		}
		z.calm = z.calm && s.Settled() && (s.Due.IsZero() || s.Condition >= Strained)
		if !s.Leaving {
			z.members = append(z.members, s)
		}
	}
	// By their partitions and not their names, so that zones which are alike and have a like load stay alike.
	slices.SortStableFunc(z.members, func(a, b *seat) int { return slices.Compare(a.Due[:], b.Due[:]) })
	copyingS := l.knownBytes() / float64(max(len(z.members), 1)) / copiedBytesPerS
	z.patience = max(time.Duration(min(copyingS, mostPatience.Seconds()))*time.Second, leastPatience)

	// While a whole zone is down or busy nothing counts, or else the first node to return would get everything.
	anyIsWell := slices.ContainsFunc(z.members, func(s *seat) bool { return s.Condition == Well })
	for _, s := range z.members {
		if p.members[s.Replica] == nil {
			p.members[s.Replica] = new(history)
		}
		s.history = p.members[s.Replica]
		s.absentFor = weigh(s.absentFor, s.Condition == Absent && anyIsWell, z.patience)
		s.strainedFor = weigh(s.strainedFor, s.Condition == Strained && anyIsWell && z.calm, z.patience)
		switch s.Condition {
		case Well:
			s.wellFor += RoundEvery
		case Strained: // a busy machine has such moments
			s.wellFor /= 2
		default:
			s.wellFor = 0
		}
		if s.wellFor >= forgivenAfter {
			s.reliefs = 0
		}
	}
	return z
}

// working are the members that have a share, and serve.
func (z *zone) working() []*seat {
	return slices.DeleteFunc(slices.Clone(z.members), func(s *seat) bool { return s.Due.IsZero() || s.Condition < Strained })
}

// rescue takes from a member what it cannot keep, and says why, or returns "".
func (z *zone) rescue() (reason string) {
	for _, s := range z.members {
		if z.callOff(s) {
			s.reliefs++
			s.wellFor = 0
			return s.Name + " has no room for what it was to take"
		}
		if s.absentFor > z.patience && z.evacuate(s) {
			s.reliefs++
			return fmt.Sprintf("%s has been out for %v", s.Name, z.patience)
		}
	}
	return ""
}

// evenOut gives a member the share that suits it, and says why, or returns "".
func (z *zone) evenOut() (reason string) {
	for _, s := range z.members {
		switch {
		case s.strainedFor > z.patience && s.halvings < mostHalvings && !s.Due.IsZero():
			if z.halve(s, 1) {
				s.reliefs++
				return fmt.Sprintf("%s has been slow for %v", s.Name, z.patience)
			}
		case s.Condition != Well:
		case s.halvings > 0 && s.hasProvedItself(probationFactor*z.patience) && z.halve(s, -1):
			return s.Name + " is no longer slow"
		case s.hasProvedItself(z.patience) && z.level(z.working(), []*seat{s}):
			return s.Name + " has less than its share"
		}
	}
	return ""
}

// halve changes a member's share by so many halvings, if anything can move.
func (z *zone) halve(s *seat, times int) bool {
	givers, takers := []*seat{s}, z.working()
	if times < 0 {
		givers, takers = takers, givers
	}
	s.halvings += times
	if !z.level(givers, takers) {
		s.halvings -= times
		return false
	}
	s.strainedFor, s.wellFor = 0, 0
	return true
}

// callOff keeps a move from filling its taker. What is still on its way stays with its keepers, or else goes to others.
func (z *zone) callOff(taker *seat) (moved bool) {
	if !taker.tellsSizes() || z.roomOf(taker, callOffAbove) >= 0 {
		return false
	}
	for _, keeper := range z.members {
		if kept := taker.incoming().And(keeper.Keeps); keeper.Condition >= Strained && !kept.IsZero() {
			move(kept, taker, keeper)
			moved = true
		}
	}
	for z.roomOf(taker, fullestDisk) < 0 && z.moveOne(taker, taker.incoming(), z.members) {
		moved = true
	}
	return moved
}

// evacuate gives a member's partitions to the others, as far as they have room.
func (z *zone) evacuate(from *seat) (moved bool) {
	// A member that has just returned has no share, and may be the only one that is left.
	for z.moveOne(from, from.Due, z.members) {
		moved = true
	}
	return moved
}

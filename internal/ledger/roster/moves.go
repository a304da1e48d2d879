package roster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A partition moves within its zone in three memberships, so that the zone is at no moment without its payloads:
//
//  1. It is due to the new member, which begins to fetch it. The old one's copy still counts.
//  2. Once the new one has all from before that, it keeps the partition. The old one still holds it, since
//     what was recorded between the two may be there alone.
//  3. Once the new one has all from before that too, the old one lets go.
//
// No step waits for the old member, so a dead one is removed in the same way.

// Reassign returns the membership in which these partitions are due to the members, by name. It is nil if that changes nothing,
// or if some partition would not be due to exactly one member that stays in each zone.
func (m *Membership) Reassign(due map[string]Partitions) *Membership {
	next := m.next()
	for _, zone := range m.Zones() {
		free := Everything
		for _, member := range next.in(zone) {
			member.Due = due[member.Name]
			if !member.Due.Without(free).IsZero() || member.Leaving && !member.Due.IsZero() {
				return nil
			}
			member.Holds = member.Holds.Or(member.Due)
			free = free.Without(member.Due)
		}
		if !free.IsZero() {
			return nil
		}
	}
	if slices.Equal(next.Members, m.Members) {
		return nil
	}
	return next
}

// Move returns the membership after every step that can be taken now, or nil if there is none.
// current says whether a member is healthy, and misses nothing that it holds from before m.
func (m *Membership) Move(current func(Member) bool) *Membership {
	if !slices.ContainsFunc(m.Members, func(member Member) bool { return !member.Settled() }) {
		return nil
	}
	next := m.next()
	for _, taker := range m.Members {
		if !current(taker) {
			continue
		}
		for _, member := range next.in(taker.Zone) {
			if member.Name == taker.Name {
				member.Keeps = member.Keeps.Or(taker.Due)
			} else {
				member.Keeps = member.Keeps.Without(taker.Due)
				member.Holds = member.Holds.Without(taker.Keeps.And(taker.Due))
			}
		}
	}
	if slices.Equal(next.Members, m.Members) {
		return nil
	}
	return next
}

// MayVote says whether a member that has no vote is to get one once it has caught up. In a zone that is so for
// the heir of its voter, for a member with a share once that voter has nothing left to hand over, and if an override has left it none.
// Only one zone at a time has two seats, and only while every other has its voter.
func (m *Membership) MayVote(member Member) bool {
	if member.Zone == "" || member.Heir || member.Leaving {
		return !member.Leaving
	}
	seats := slices.DeleteFunc(m.in(member.Zone), func(other *Member) bool { return !other.seated() })
	if len(seats) == 0 {
		return true
	}
	isVacant := len(seats) == 1 && seats[0].spent() && !member.spent()
	return isVacant && m.Seats() == len(m.Zones()) && (seats[0].Heir || len(m.Voters()) == m.Seats())
}

// MovingVote gives the two voters of a zone whose vote is passing from one to the other. Such a membership is joint,
// in Raft's sense: every decision needs a majority with the one, and a majority with the other. The other zones are both.
func (m *Membership) MovingVote() (from, to Member, moving bool) {
	for i := range m.Members {
		if from := &m.Members[i]; from.Voter && from.spent() {
			if to, ok := m.find(func(other Member) bool { return other.Voter && other.Zone == from.Zone && other.Name != from.Name }); ok {
				return *from, to, true
			}
		}
	}
	return Member{}, Member{}, false
}

// IsQuorum says whether the selected members are enough to elect a leader and to commit.
func (m *Membership) IsQuorum(selected func(*Member) bool) bool {
	majorityWithout := func(replica uint64) bool {
		lead := 0
		for i := range m.Members {
			switch member := &m.Members[i]; {
			case !member.Voter || member.Replica == replica:
			case selected(member):
				lead++
			default:
				lead--
			}
		}
		return lead > 0
	}
	from, to, moving := m.MovingVote()
	return majorityWithout(from.Replica) && (!moving || majorityWithout(to.Replica))
}

// Dismiss returns the membership without a member that has handed everything over, or nil while that is still needed.
//
// One that is not leaving loses only its seat, because its zone has made up for it. It stays as a new machine with the old
// certificate. So no replica id ever goes from having a vote to having none, and the fence treats it as one that was removed and added again.
func (m *Membership) Dismiss(member Member) *Membership {
	succeeded := func(other *Member) bool { return other.Voter && other.Name != member.Name }
	isDismissed := member.Leaving
	if member.seated() {
		isDismissed = slices.ContainsFunc(m.in(member.Zone), succeeded)
	}
	if !member.spent() || !isDismissed {
		return nil
	}
	next := m.next()
	if member.Leaving {
		next.drop(member.Name)
		return next
	}
	next.Members[slices.Index(m.Members, member)] = Member{
		Name: member.Name, Peer: member.Peer, Public: member.Public, Zone: member.Zone,
		Replica: next.newReplica(0), WrittenOff: member.WrittenOff,
	}
	return next
}

func (m *Member) seated() bool { return m.Voter || m.Heir }

// spent is true of a member of a zone that holds nothing: it is leaving, or has been out for long.
func (m *Member) spent() bool { return m.Zone != "" && m.Holds.IsZero() }

// checkZone says what is wrong, as to zones, with a change to the member at i.
func (c Change) checkZone(m *Membership, i int) error {
	zone := c.Node.Zone
	switch {
	case !m.Zoned() && zone != "":
		return errors.New("this cluster has no zones; first give it some with `logitx node set-zones`")
	case !m.Zoned():
	case i < 0 && c.Verb == Add && !slices.Contains(m.Zones(), zone):
		return fmt.Errorf("a new node must join one of the zones %s", strings.Join(m.Zones(), ", "))
	case i < 0:
	case m.Members[i].Leaving:
		return fmt.Errorf("%s is being removed; wait until it has gone", c.Node.Name)
	case zone != "" && zone != m.Members[i].Zone:
		return fmt.Errorf("%s is in zone %s; to move it, remove it and add it again", c.Node.Name, m.Members[i].Zone)
	case c.Verb == Remove && m.isLastToStay(i) && !m.Members[i].hasTakenNothing():
		return fmt.Errorf("%s is the last node of zone %s; add another there first, or replace it", c.Node.Name, m.Members[i].Zone)
	}
	return nil
}

func (m *Membership) isLastToStay(i int) bool {
	return !slices.ContainsFunc(m.in(m.Members[i].Zone), func(other *Member) bool { return !other.Leaving && other != &m.Members[i] })
}

// hasTakenNothing is true while the others of its zone still have the vote, and keep every partition.
func (m *Member) hasTakenNothing() bool { return !m.seated() && m.Keeps.IsZero() }

// callOffHandover has the members stay on which a zone still depends.
func (m *Membership) callOffHandover(zone string) {
	for _, member := range m.in(zone) {
		member.Leaving = member.Leaving && member.hasTakenNothing()
	}
}

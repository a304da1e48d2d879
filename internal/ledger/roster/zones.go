package roster

import (
	"cmp"
	"slices"
)

// MaxZones is the most zones that a cluster can have.
const MaxZones = 5

// Share is a member's part of the payloads in a cluster with zones. Within a zone, each partition is
// due to exactly one member and kept by exactly one. The three sets differ only while partitions move.
type Share struct {
	// Due is what the member is to keep in the end.
	Due Partitions `json:",omitzero"`
	// Keeps is what it answers for: its copy is the one that counts for the zone.
	Keeps Partitions `json:",omitzero"`
	// Holds is what it is sent, fetches and retains: both of those, and what it has handed
	// over to a member that has yet to show that it has all of it.
	Holds Partitions `json:",omitzero"`
}

// Settled says whether nothing is moving to or from the member.
func (s Share) Settled() bool { return s.Holds == s.Keeps && s.Keeps == s.Due }

// Held is the one place that says which payloads a member holds. With no zones, that is all of them.
func (m *Member) Held() Partitions {
	if m.Zone == "" {
		return Everything
	}
	return m.Holds
}

// Kept is the payloads of which the member's copy counts towards a majority.
func (m *Member) Kept() Partitions {
	if m.Zone == "" && m.Voter {
		return Everything
	}
	return m.Keeps
}

// Zoned says whether the cluster has zones. Once it has, they never change.
func (m *Membership) Zoned() bool { return len(m.Members) > 0 && m.Members[0].Zone != "" }

// Zones names the zones, in order.
func (m *Membership) Zones() (zones []string) {
	for i := range m.Members {
		if zone := m.Members[i].Zone; zone != "" && !slices.Contains(zones, zone) {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	return zones
}

// NodesPerZone is the mean, rounded down. It is 1 without zones.
func (m *Membership) NodesPerZone() int {
	zones := 0
	for i := range m.Members {
		if m.Members[i].Keeps.Has(0) { // true of one member in each zone
			zones++
		}
	}
	if zones == 0 {
		return 1
	}
	return len(m.Members) / zones
}

// HeldBy is what the node of that name is to hold, be it a member or not.
func (m *Membership) HeldBy(name string) Partitions {
	if !m.Zoned() {
		return Everything
	}
	member, _ := m.Named(name)
	return member.Holds
}

// Covers says whether the replicas keep each of the partitions for a majority: of the zones if there
// are any, and otherwise of the voters.
func (m *Membership) Covers(replicas []uint64, wanted Partitions) bool {
	if !m.Zoned() {
		return m.IsMajority(replicas)
	}
	return m.Uncovered(replicas).And(wanted).IsZero()
}

// Uncovered is the partitions that the replicas do not keep for a majority. With no zones that is all or none.
func (m *Membership) Uncovered(replicas []uint64) Partitions {
	if !m.Zoned() {
		if m.IsMajority(replicas) {
			return Partitions{}
		}
		return Everything
	}
	atLeast, majority := m.copies(replicas)
	return Everything.Without(atLeast[majority])
}

// Margin is by how many zones the replicas exceed a majority, for the worst off of the partitions.
func (m *Membership) Margin(replicas []uint64) int {
	atLeast, majority := m.copies(replicas)
	fewest := MaxZones
	for atLeast[fewest] != Everything {
		fewest--
	}
	return fewest - majority
}

// copies gives, for each n, the partitions that the replicas keep for at least n zones.
func (m *Membership) copies(replicas []uint64) (atLeast [MaxZones + 1]Partitions, majority int) {
	atLeast[0] = Everything
	zones := 0
	for i := range m.Members {
		member := &m.Members[i]
		if member.Keeps.Has(0) { // true of one member in each zone
			zones++
		}
		if slices.Contains(replicas, member.Replica) {
			for n := MaxZones; n > 0; n-- {
				atLeast[n] = atLeast[n].Or(atLeast[n-1].And(member.Keeps))
			}
		}
	}
	return atLeast, zones/2 + 1
}

// divide gives the founders their shares, and the vote to the first of each zone.
func (m *Membership) divide() {
	for _, zone := range m.Zones() {
		members := m.in(zone)
		// So that node2 comes before node10.
		slices.SortStableFunc(members, func(a, b *Member) int { return cmp.Compare(len(a.Name), len(b.Name)) })
		for partition := range Everything.All() {
			members[int(partition)%len(members)].Due.Add(partition)
		}
		for i, member := range members {
			member.Keeps, member.Holds, member.Voter = member.Due, member.Due, i == 0
		}
	}
}

// in points to the members of a zone.
func (m *Membership) in(zone string) (members []*Member) {
	for i := range m.Members {
		if m.Members[i].Zone == zone {
			members = append(members, &m.Members[i])
		}
	}
	return members
}

// rebalance evens out what is due to the members of a zone, and moves no more than that takes. It knows nothing of
// their health or room. The leader's planner does, and passes on what a member cannot take.
func (m *Membership) rebalance(zone string) {
	free := Everything
	var staying []*Member
	for _, member := range m.in(zone) {
		if member.Leaving {
			member.Due = Partitions{}
		} else {
			staying = append(staying, member)
		}
	}
	// By their partitions and not their names, so that zones which were alike and grow alike stay alike.
	slices.SortStableFunc(staying, func(a, b *Member) int {
		return cmp.Or(cmp.Compare(b.Due.Len(), a.Due.Len()), slices.Compare(a.Due[:], b.Due[:]))
	})
	fill := func(i int, from Partitions) {
		quota := (PartitionCount + len(staying) - 1 - i) / len(staying)
		// They are taken at even steps, so that an exchange with few shards is divided too.
		offered := from.Len()
		wanted, credit := min(quota-staying[i].Due.Len(), offered), 0
		for partition := range from.All() {
			credit += wanted
			if credit > 0 {
				credit -= offered
				staying[i].Due.Add(partition)
			}
		}
		free = free.Without(staying[i].Due)
	}
	for i, member := range staying {
		had := member.Due
		member.Due = Partitions{}
		fill(i, had)
	}
	for i, member := range staying {
		fill(i, free)
		member.Holds = member.Holds.Or(member.Due)
	}
}

package roster

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A cluster without zones gains them in one change, which makes each voter the only member of a zone and gives it every
// partition. A majority of the zones is then the same nodes as a majority of the voters, and each node holds what it held.
// So nothing has to be copied or waited for, and nodes that have yet to hear of the change count copies as the others do.

// setZones returns the membership in which each member is in the zone that zoneOf has for its name.
func (m *Membership) setZones(zoneOf map[string]string) (*Membership, error) {
	if err := m.checkNewZones(zoneOf); err != nil {
		return nil, err
	}
	next := m.next()
	for i, member := range next.Members {
		next.Members[i].Zone = zoneOf[member.Name]
	}
	next.divide()
	return next, nil
}

// hasZones says whether zoneOf names one member of each zone.
func (m *Membership) hasZones(zoneOf map[string]string) bool {
	for name, zone := range zoneOf {
		if member, _ := m.Named(name); member.Zone != zone {
			return false
		}
	}
	return m.Zoned() && slices.Equal(slices.Sorted(maps.Values(zoneOf)), m.Zones())
}

func (m *Membership) checkNewZones(zoneOf map[string]string) error {
	if m.Zoned() {
		return fmt.Errorf("this cluster already has the zones %s; add nodes to those, or for other zones restore a backup", strings.Join(m.Zones(), ", "))
	}
	if nodes := len(m.Members); nodes != 3 && nodes != MaxZones {
		return fmt.Errorf("each node becomes a zone, so the cluster needs 3 or 5 nodes, and has %d; first add or remove some", nodes)
	}
	for _, name := range slices.Sorted(maps.Keys(zoneOf)) {
		if _, listed := m.Named(name); !listed {
			return fmt.Errorf("%s is not a member", name)
		}
	}
	nodeOf := map[string]string{}
	for _, member := range m.Members {
		zone := zoneOf[member.Name]
		other, shared := nodeOf[zone]
		switch {
		case zone == "":
			return fmt.Errorf("%s has been given no zone; name one for every node, or first remove the nodes that are to have none yet", member.Name)
		case shared && len(m.Members) == MaxZones:
			return fmt.Errorf("%s and %s both vote, so they cannot share zone %s; first remove nodes until one is left in each of three zones, "+
				"and add them to their zones afterwards", other, member.Name, zone)
		case shared:
			return fmt.Errorf("%s and %s are a majority, so the cluster would not survive the loss of zone %s; "+
				"first replace one of them with a machine in another zone", other, member.Name, zone)
		case !member.Voter:
			return fmt.Errorf("%s has not caught up yet, and has no vote; start it and wait for it, or replace it", member.Name)
		}
		nodeOf[zone] = member.Name
	}
	return nil
}

package node

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// Layout says which nodes hold which shards.
func (n *Node) Layout(c Caller) (wire.Layout, error) {
	if err := n.Read(c, func(*exchange.Exchange) error { return nil }); err != nil {
		return wire.Layout{}, err
	}
	m := n.Ledger.Membership()
	layout := wire.Layout{Epoch: m.Epoch, Zones: []wire.Zone{}}
	for _, name := range m.Zones() {
		zone := wire.Zone{Name: name, Slices: make([]int, roster.SliceCount)}
		for _, member := range m.Members {
			if member.Zone == name {
				for slice := range member.Keeps.All() {
					zone.Slices[slice] = len(zone.Addresses)
				}
				zone.Addresses = append(zone.Addresses, member.Public)
			}
		}
		layout.Zones = append(layout.Zones, zone)
	}
	return layout, nil
}

// summariseZones is summarise for a cluster with zones, whose members are in the order of s.Nodes.
func summariseZones(s *wire.Status, m *ledger.Membership) {
	var sound []uint64
	var troubles []string
	voters, whole := 0, m.Zones()
	for i, member := range m.Members {
		n := &s.Nodes[i]
		n.Zone, n.Share, n.Leaving = member.Zone, float64(member.Keeps.Len())/roster.SliceCount, member.Leaving
		if n.State == wire.NodeSound {
			if sound = append(sound, member.Replica); member.Voter {
				voters++
			}
		} else if member.Voter || member.Heir || !member.Keeps.IsZero() {
			whole = slices.DeleteFunc(whole, func(zone string) bool { return zone == member.Zone })
		}
		troubles = slices.Concat(troubles, troublesOf(*n), movesOf(member))
	}
	zones, majority := len(m.Zones()), m.Seats()/2+1
	spareVoters, spareCopies := voters-majority, m.Spare(sound)
	if m.Seats() > zones && spareVoters > 0 {
		spareVoters-- // one zone has two votes for a moment
	}
	if m.Seats() < zones {
		troubles = append(troubles, fmt.Sprintf("Only %d of the zones have a voter yet.", m.Seats()))
	}
	s.Serving = s.Leader != "" && spareVoters >= 0 && spareCopies >= 0
	s.Healthy, s.Survives = s.Serving && len(troubles) == 0, max(min(spareVoters, spareCopies), 0)
	var headline string
	switch have := fmt.Sprintf("%d of %d zones are whole, with %d of %d nodes sound", len(whole), zones, len(sound), len(m.Members)); {
	case spareVoters < 0:
		headline = fmt.Sprintf("Not serving, as far as %s can see: %s. Of the voters %d are sound, and %d are needed. It resumes by itself when they are back.", s.Node, have, voters, majority)
	case spareCopies < 0:
		headline = fmt.Sprintf("Not serving, as far as %s can see: %s. Some shards have a sound node in fewer than %d zones. It resumes by itself when they are back.", s.Node, have, zones/2+1)
	case !s.Serving:
		headline = fmt.Sprintf("Not serving: %s, and they are electing a leader.", have)
	case s.Survives == 0:
		headline = fmt.Sprintf("Serving: %s, and %s leads. The cluster may not survive the loss of a node in another zone.", have, s.Leader)
	default:
		headline = fmt.Sprintf("Serving: %s, and %s leads. The cluster can survive the loss of any %d of the zones, with all of their nodes.", have, s.Leader, s.Survives)
	}
	s.Summary = append([]string{headline}, troubles...)
}

func movesOf(m ledger.Member) []string {
	switch coming := m.Due.Without(m.Keeps); {
	case m.Leaving:
		return []string{fmt.Sprintf("%s is leaving zone %s; keep it running until it is no longer listed.", m.Name, m.Zone)}
	case m.Heir:
		return []string{fmt.Sprintf("%s is new, and has yet to get the vote of zone %s.", m.Name, m.Zone)}
	case !coming.IsZero():
		return []string{fmt.Sprintf("%s is taking over %.0f%% of the shards in zone %s.", m.Name, 100*float64(coming.Len())/roster.SliceCount, m.Zone)}
	case !m.Settled():
		return []string{fmt.Sprintf("%s is handing shards over within zone %s.", m.Name, m.Zone)}
	}
	return nil
}

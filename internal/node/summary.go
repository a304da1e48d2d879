package node

import (
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// healthyLagS is how long a payload may be missing before it is more than on its way.
const healthyLagS = 5

// An assessment is how the nodes stand, in the phrases of a summary.
type assessment struct {
	// spare is how many more nodes, or zones, may fail. It is below 0 if too many have.
	// A node with a full disk has failed.
	spare int
	// needsRoom is true if too many have failed only because of full disks.
	needsRoom bool
	// have counts what is sound, and lack goes on from it if that is too little.
	have, lack string
	// survives says what may fail now.
	survives string
	troubles []string
}

func (a assessment) summarise(s *wire.Status) {
	s.Serving = s.Leader != "" && a.spare >= 0
	s.Readable = s.Serving || s.Leader != "" && a.needsRoom
	s.Healthy, s.Survives = s.Serving && len(a.troubles) == 0, max(a.spare, 0)
	headline := fmt.Sprintf("Serving: %s, and %s leads. The cluster %s.", a.have, s.Leader, a.survives)
	if s.Readable && !s.Serving {
		headline = fmt.Sprintf("Not serving uploads, as far as %s can see: %s%s. Reads go on. It resumes by itself when enough nodes have room.", s.Node, a.have, a.lack)
	} else if a.spare < 0 {
		headline = fmt.Sprintf("Not serving, as far as %s can see: %s%s. It resumes by itself when they are back.", s.Node, a.have, a.lack)
	} else if !s.Serving {
		headline = fmt.Sprintf("Not serving: %s, and they are electing a leader.", a.have)
	}
	s.Summary = append([]string{headline}, a.troubles...)
}

func assess(nodes []wire.NodeStatus, seats int) (a assessment) {
	sound, storing, majority := 0, 0, seats/2+1
	for _, n := range nodes {
		if n.State == wire.NodeSound && n.Voter {
			if sound++; !n.DiskFull {
				storing++
			}
		}
		a.troubles = append(a.troubles, troublesOf(n)...)
	}
	a.spare, a.needsRoom = storing-majority, storing < majority && sound >= majority
	a.have = fmt.Sprintf("%d of %d nodes are sound%s", sound, seats, withRoom(storing, sound))
	a.lack = fmt.Sprintf(", and %d are needed", majority)
	if a.survives = "cannot survive the loss of any sound node"; a.spare > 0 {
		a.survives = fmt.Sprintf("can survive the loss of any %d", a.spare)
	} else if storing < sound {
		a.survives += " that has room"
	}
	return a
}

func withRoom(storing, sound int) string {
	if storing == sound {
		return ""
	}
	return fmt.Sprintf(", %d of them with room for uploads", storing)
}

// assessZones also tells each node's place in its zone. The members are in the order of the nodes.
func assessZones(nodes []wire.NodeStatus, m *ledger.Membership) (a assessment) {
	var sound, storing []uint64
	voters, whole := 0, m.Zones()
	for i, member := range m.Members {
		n := &nodes[i]
		n.Zone, n.Share, n.Leaving = member.Zone, float64(member.Keeps.Len())/roster.SliceCount, member.Leaving
		if n.State == wire.NodeSound {
			if sound = append(sound, member.Replica); member.Voter {
				voters++
			}
		}
		if n.State == wire.NodeSound && !n.DiskFull {
			storing = append(storing, member.Replica)
		} else if member.Voter || member.Heir || !member.Keeps.IsZero() {
			whole = slices.DeleteFunc(whole, func(zone string) bool { return zone == member.Zone })
		}
		a.troubles = slices.Concat(a.troubles, troublesOf(*n), movesOf(member))
	}
	zones, majority := len(m.Zones()), m.Seats()/2+1
	spareVoters := voters - majority
	if m.Seats() > zones && spareVoters > 0 {
		spareVoters-- // one zone has two votes for a moment
	}
	if m.Seats() < zones {
		a.troubles = append(a.troubles, fmt.Sprintf("Only %d of the zones have a voter yet.", m.Seats()))
	}
	a.spare = min(spareVoters, m.Spare(storing))
	a.needsRoom = a.spare < 0 && min(spareVoters, m.Spare(sound)) >= 0
	a.have = fmt.Sprintf("%d of %d zones are whole, with %d of %d nodes sound%s", len(whole), zones, len(sound), len(m.Members), withRoom(len(storing), len(sound)))
	if a.lack = fmt.Sprintf(". Some shards have a sound node in fewer than %d zones", zones/2+1); spareVoters < 0 {
		a.lack = fmt.Sprintf(". Of the voters %d are sound, and %d are needed", voters, majority)
	} else if a.needsRoom {
		a.lack = fmt.Sprintf(". Some shards have a sound node with room in fewer than %d zones", zones/2+1)
	}
	if a.survives = "may not survive the loss of a node in another zone"; a.spare > 0 {
		a.survives = fmt.Sprintf("can survive the loss of any %d of the zones, with all of their nodes", a.spare)
	}
	return a
}

func troublesOf(n wire.NodeStatus) (troubles []string) {
	if words := map[string]string{
		wire.NodeWaiting: "is waiting", wire.NodeCatchingUp: "is catching up", wire.NodeUnreachable: "is unreachable",
	}[n.State]; words != "" {
		troubles = append(troubles, fmt.Sprintf("%s %s: %s.", n.Name, words, n.Why))
	}
	if n.State == wire.NodeSound && !n.Voter && n.Zone == "" {
		troubles = append(troubles, fmt.Sprintf("%s is new, and has no vote yet.", n.Name))
	}
	if n.DiskFull {
		troubles = append(troubles, fmt.Sprintf("%s has a nearly full disk (%d MB free) and stores no new uploads.", n.Name, n.FreeBytes>>20))
	}
	if n.MissingPayloads > 0 && (n.RepairLagS > healthyLagS || n.State != wire.NodeSound) {
		troubles = append(troubles, fmt.Sprintf("%d uploads are under-replicated: %s lacks them and is fetching them.", n.MissingPayloads, n.Name))
	}
	if n.LostPayloads > 0 {
		troubles = append(troubles, fmt.Sprintf("%s found %d uploads on no node at all; their shards have no labels until they are replaced or expire.", n.Name, n.LostPayloads))
	}
	return troubles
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

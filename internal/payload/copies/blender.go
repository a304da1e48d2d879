package copies

import (
	"slices"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Blender is the one node that keeps a group's sums, if the group's owners divide that work. It is nil for this node.
// While the usual one is away or slow, its groups are shared among the rest, and no other group moves.
// Nodes need not agree on it: any node gives the same labels for a list.
func (c *Copies) Blender(group uint32) *ledger.Member {
	owners := c.ownersOf(group)
	for choice := choiceOf(group); len(owners) > 0; {
		at := choice % len(owners)
		if owners[at].Name == c.self {
			return nil
		}
		// A peer that is merely late with payloads still counts, since its groups would have to be added up from nothing.
		if peer := c.linkTo(owners[at]).health; peer.Standing() < health.Quiet && !peer.SaysSlow() && !peer.SaysOutOfSync() {
			return owners[at]
		}
		choice /= len(owners)
		owners = slices.Delete(owners, at, at+1)
	}
	return nil
}

// IsUsualBlender says whether this node is a group's Blender while all nodes are well.
func (c *Copies) IsUsualBlender(group uint32) bool {
	owners := c.ownersOf(group)
	return len(owners) > 0 && owners[choiceOf(group)%len(owners)].Name == c.self
}

// OwnShare is the share of all groups that this node owns. Without zones it is 1.
func (c *Copies) OwnShare() (share float64) {
	m := c.cluster.Membership()
	if m == nil {
		return 0
	}
	held := m.HeldBy(c.self)
	for slice := range uint32(roster.SliceCount) {
		if held.Has(slice) {
			share++
		}
	}
	return share / roster.SliceCount
}

// choiceOf also differs between the groups of one slice.
func choiceOf(group uint32) int { return int(group + group/roster.SliceCount) }

func (c *Copies) ownersOf(group uint32) (owners []*ledger.Member) {
	m := c.cluster.Membership()
	for i := 0; m != nil && i < len(m.Members); i++ {
		if m.Members[i].Kept().Has(group) {
			owners = append(owners, &m.Members[i])
		}
	}
	return owners
}

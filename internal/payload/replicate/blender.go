package replicate

import (
	"context"
	"slices"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/health"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// Blenders ranks the owners of a group that are well, for when they divide the keeping of sums. The first should keep
// the group's, and each of the others stands in for those before it. This node is nil among them. While a node is away or
// slow, its groups are shared among the rest, and no other group moves.
// Nodes need not agree on this: any node gives the same labels for a list.
func (c *Copies) Blenders(group uint32) (ranked []*ledger.Member) {
	owners := c.ownersOf(group)
	for choice := choiceOf(group); len(owners) > 0; {
		at := choice % len(owners)
		if owners[at].Name == c.self {
			ranked = append(ranked, nil)
		} else if mayBlend(c.linkTo(owners[at]).health) {
			ranked = append(ranked, owners[at])
		}
		choice /= len(owners)
		owners = slices.Delete(owners, at, at+1)
	}
	return ranked
}

// mayBlend is true of a peer that is merely late with payloads, since its groups would have to be added up from nothing.
func mayBlend(peer *health.Peer) bool {
	return peer.Rank() < health.Quiet && !peer.SaysSlow() && !peer.SaysOutOfSync()
}

// WhileMayBlend gives a context that also ends once a peer has left the Blenders, as one does that is paused or cut off.
func (c *Copies) WhileMayBlend(ctx context.Context, member *ledger.Member) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	peer := c.linkTo(member).health
	go func() {
		for pace.Sleep(ctx, health.Heartbeat) {
			if !mayBlend(peer) {
				cancel()
			}
		}
	}()
	return ctx, cancel
}

// IsBlender says whether this node is the first of a group's Blenders.
func (c *Copies) IsBlender(group uint32) bool {
	ranked := c.Blenders(group)
	return len(ranked) > 0 && ranked[0] == nil
}

// IsUsualBlender is IsBlender while all nodes are well.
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
	for partition := range uint32(roster.PartitionCount) {
		if held.Has(partition) {
			share++
		}
	}
	return share / roster.PartitionCount
}

// choiceOf also differs between the groups of one partition.
func choiceOf(group uint32) int { return int(group + group/roster.PartitionCount) }

func (c *Copies) ownersOf(group uint32) (owners []*ledger.Member) {
	m := c.cluster.Membership()
	for i := 0; m != nil && i < len(m.Members); i++ {
		if m.Members[i].Kept().Has(group) {
			owners = append(owners, &m.Members[i])
		}
	}
	return owners
}

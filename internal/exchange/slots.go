package exchange

import "github.com/lanternway/logitx/internal/wire"

// mostSlots bounds the slots of a cluster from level 1, and so each node's memory: with 14 classes they take 17 GB.
// It is part of the rules. Tests lower it.
var mostSlots = 100_000_000

// Slots counts those of all exchanges.
func (s *State) Slots() int { return int(s.tested(s.slots)) }

// lacksSlot says whether an upload would need one slot more than the cluster may have.
func (e *Exchange) lacksSlot(u *Upload) bool {
	if e.state.Slots() < mostSlots || e.state.Level < wire.Level1 {
		return false
	}
	_, found := e.findSlot(&e.shards[u.Shard], u.Site)
	return !found
}

func (e *Exchange) refuseForLackOfSlot(u *Upload) *wire.Refusal {
	refusal := wire.Refuse(wire.OverQuota, "the cluster tracks its limit of %d pairs of site and shard, and site %s has no receipt on shard %d",
		mostSlots, e.TestedName(u.Site), u.Shard)
	refusal.Next = "keep it and send it again; room returns as old receipts pass the horizon, or else the network needs a second cluster"
	return refusal.With("limit", uint64(mostSlots))
}

package copies

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/health"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
)

// A receipt needs a majority of the copies. When the disks are the limit, the others can wait.
//
// Each shard has a majority of the nodes, or zones, as its first choice, and the shards take turns. A copy anywhere else is
// an extra one. A node that is saturated says so in the table of health, and saves then leave out its extra copies for
// as long as the other holders are well. It defers those payloads: it has their shards read at the holders that have them,
// and fetches them once its disk has time. Under a heavy load, many are replaced before that and are never written there.
//
// Nothing about a receipt changes. Its payload is on a majority, as the ledger checks, and a node that has deferred
// a payload is no more whole than one that has missed it.
const (
	// defaultDeferralLimit bounds what a node defers: it adds nothing while it lacks a payload that it deferred so long ago.
	defaultDeferralLimit = time.Minute
	// deferredPerPass is a fraction of a second of fetching, so that the fetching stops soon when the node is saturated again.
	deferredPerPass = 2 * repairWorkers * repairBatchItems
)

// seat is a member's place among the nodes, or among the zones if there are any.
type seat struct{ number, of int }

func seatOf(m *ledger.Membership, name string) seat {
	if m.Zoned() {
		member, _ := m.Named(name)
		zones := m.Zones()
		return seat{slices.Index(zones, member.Zone), len(zones)}
	}
	return seat{slices.IndexFunc(m.Members, func(member ledger.Member) bool { return member.Name == name }), len(m.Members)}
}

// firstSeat is where a group's first choice begins. The hash keeps that independent of how zones divide the groups.
func firstSeat(group uint32, seats int) int {
	const goldenRatio = 0x9e3779b1
	return int(uint64(group*goldenRatio) * uint64(seats) >> 32)
}

// isExtra says whether the seat is beyond the majority that is a group's first choice.
func (s seat) isExtra(group uint32) bool {
	return (s.number+s.of-firstSeat(group, s.of))%s.of > s.of/2
}

// FirstChoices numbers the groups by their first choice of holders, or is nil while no node defers copies.
// A save can leave a holder out only if all of its items have the same number.
func (c *Copies) FirstChoices(m *ledger.Membership) func(group uint32) int {
	if !c.health.AnyDefers() {
		return nil
	}
	seats := seatOf(m, c.self).of
	return func(group uint32) int { return firstSeat(group, seats) }
}

// leaveOut picks the holders that are not to be tried at first. Those that are left must be a majority that is as likely
// to answer in good time as any that could be had.
func (s *saving) leaveOut(m *ledger.Membership) {
	if !s.health.AnyDefers() {
		return
	}
	standings := make([]health.Standing, len(s.holders))
	var willing []int
	for i, h := range s.holders {
		var defers bool
		standings[i], defers = s.health.Prospect(h.Name)
		at := seatOf(m, h.Name)
		if defers && !slices.ContainsFunc(h.items, func(item payload.Item) bool { return !at.isExtra(item.Group) }) {
			willing = append(willing, i)
		}
	}
	covered := func(worst health.Standing) bool {
		var replicas []uint64
		for i, h := range s.holders {
			if !h.leftOut && standings[i] <= worst {
				replicas = append(replicas, h.Replica)
			}
		}
		return m.Covers(replicas, s.slices)
	}
	worst := health.Prompt
	if !covered(worst) {
		worst = health.Lagging
	}
	for _, i := range willing {
		s.holders[i].leftOut = true
		s.holders[i].leftOut = covered(worst)
	}
}

// tryLeftOut is for when the holders that were chosen have turned out not to be enough.
func (s *saving) tryLeftOut() error {
	for i := range s.holders {
		if s.holders[i].leftOut {
			if err := s.try(i); err != nil {
				return err
			}
		}
	}
	return nil
}

// deferral is this node's side of it.
type deferral struct {
	limit time.Duration
	// active is true while new payloads are being deferred, and those deferred so far are not being fetched.
	active atomic.Bool
	// askedAt is when the node was last seen to ask for that. It belongs to reviewDeferral.
	askedAt time.Time
}

// reviewDeferral says whether the node may go on deferring, and tells the store what to expect.
func (c *Copies) reviewDeferral() {
	d := &c.deferral
	m := c.cluster.Membership()
	if m == nil {
		return
	}
	_, inSync := c.cluster.Replica()
	_, isMember := m.Named(c.self)
	// A change of the members waits for nodes to be whole, and a node that is not in sync waits for that itself.
	mustBeWhole := !inSync || !isMember || !isSettled(m) || c.health.CopiesWanted()
	if mustBeWhole || !c.store.HasRoomForRepair() {
		c.health.AllowDeferring(false)
		d.active.Store(false)
		c.store.Defer(nil)
		c.store.Resume()
		return
	}
	_, longest := c.store.Deferred()
	c.health.AllowDeferring(c.store.MayDefer() && !c.store.IsTight() && c.othersSuffice(m) && longest < d.limit)
	if c.health.Defers() {
		d.askedAt = time.Now()
	}
	// The records of the saves that left this node out go on arriving for a moment.
	d.active.Store(time.Since(d.askedAt) < inFlightFor)
	if d.active.Load() {
		c.store.Defer(seatOf(m, c.self).isExtra)
	} else {
		c.store.Defer(nil)
	}
}

// othersSuffice says whether the members that this node hears are a majority without it. If they are not, it has no extra
// copies, and what it has deferred may be on a single running node.
func (c *Copies) othersSuffice(m *ledger.Membership) bool {
	var others []uint64
	for i := range m.Members {
		if member := &m.Members[i]; member.Name != c.self && c.hears(member) {
			others = append(others, member.Replica)
		}
	}
	return m.Covers(others, m.HeldBy(c.self))
}

// isSettled says whether no member is joining or leaving, and no slice is moving.
func isSettled(m *ledger.Membership) bool {
	return !slices.ContainsFunc(m.Members, func(member ledger.Member) bool {
		joins := member.Heir || member.Zone == "" && !member.Voter
		return joins || member.Leaving || !member.Settled()
	})
}

// repairDeferred fetches some of the deferred payloads, if it is time to.
func (c *Copies) repairDeferred() {
	age := inFlightFor
	if c.deferral.active.Load() {
		age = c.deferral.limit * 3 / 4 // so that a few that live long do not bring the node to its limit
	}
	items := c.store.OldestDeferred(deferredPerPass, age)
	// Fetching them must not be what saturates the disk.
	_, err := c.repairAll(items, c.health.NearlySaturated)
	if err != nil {
		c.store.Resume() // something is wrong, which the ordinary repair reports and inquires into
	}
}

// lacksDeferred says whether a member is likely to have deferred so much of a group that it should not be read there.
func (c *Copies) lacksDeferred(m *ledger.Membership, name string, group uint32) bool {
	// Nodes are mostly saturated together, and catch up together.
	lacks := c.store.CountDeferred() >= behindBy
	if name != c.self && c.health.AnyDefers() {
		_, defers := c.health.Prospect(name)
		lacks = lacks || defers
	}
	return lacks && seatOf(m, name).isExtra(group)
}

package replicate

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
)

// HoldBack is the least payload.Store.Backlog that a majority has, among the members that are storing payloads.
// So a store that no receipt needs slows nobody. It is 0 while those members are no majority.
func (c *Copies) HoldBack(m *ledger.Membership) time.Duration {
	type report struct {
		replica uint64
		backlog time.Duration
	}
	reports := make([]report, 0, len(m.Members))
	for i := range m.Members {
		switch member := &m.Members[i]; {
		case !c.health.Peer(member.Name).Stores():
		case member.Name == c.self:
			reports = append(reports, report{member.Replica, c.store.Backlog()})
		default:
			reports = append(reports, report{member.Replica, time.Duration(c.linkTo(member).backlog.Load())})
		}
	}
	if !slices.ContainsFunc(reports, func(r report) bool { return r.backlog > 0 }) {
		return 0
	}
	slices.SortFunc(reports, func(a, b report) int { return cmp.Compare(a.backlog, b.backlog) })
	var quickest []uint64
	for _, r := range reports {
		if quickest = append(quickest, r.replica); m.Uncovered(quickest).IsZero() {
			return r.backlog
		}
	}
	return 0
}

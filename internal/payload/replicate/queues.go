package replicate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/ledger"
)

// queues is what a node tells its peers with its answers to their pushes, for their admission to steer by.
// The low half is its store's Backlog in microseconds, and the high half its crowding, as a float32.
type queues uint64

func newQueues(backlog time.Duration, crowding float64) queues {
	return queues(uint32(backlog.Microseconds())) | queues(math.Float32bits(float32(crowding)))<<32
}

func (q queues) backlog() time.Duration { return time.Duration(uint32(q)) * time.Microsecond }

func (q queues) crowding() float64 {
	if crowding := float64(math.Float32frombits(uint32(q >> 32))); crowding > 0 && !math.IsInf(crowding, 1) {
		return crowding
	}
	return 0
}

// ReportCrowding has the peers told how crowded this node's admission is.
func (c *Copies) ReportCrowding(crowding func() float64) { c.crowding.Store(&crowding) }

func (c *Copies) ownQueues() queues {
	if crowding := c.crowding.Load(); crowding != nil {
		return newQueues(c.store.Backlog(), (*crowding)())
	}
	return newQueues(c.store.Backlog(), 0)
}

// Queues sums up the reports of the members that are storing payloads, this node among them.
//
// holdBack is the least payload.Store.Backlog that a majority has, so a store that no receipt needs slows nobody.
// It is 0 while those members are no majority. crowding is their mean.
func (c *Copies) Queues(m *ledger.Membership) (holdBack time.Duration, crowding float64) {
	reports := make([]report, 0, len(m.Members))
	for i := range m.Members {
		switch member := &m.Members[i]; {
		case member.Name == c.self && c.health.Peer(c.self).Stores():
			reports = append(reports, report{member.Replica, c.ownQueues()})
		case c.health.Peer(member.Name).Stores():
			reports = append(reports, report{member.Replica, queues(c.linkTo(member).queues.Load())})
		}
	}
	for _, r := range reports {
		crowding += r.crowding() / float64(len(reports))
	}
	return backlogOfMajority(m, reports), crowding
}

type report struct {
	replica uint64
	queues
}

func backlogOfMajority(m *ledger.Membership, reports []report) time.Duration {
	if !slices.ContainsFunc(reports, func(r report) bool { return r.backlog() > 0 }) {
		return 0
	}
	slices.SortFunc(reports, func(a, b report) int { return cmp.Compare(a.backlog(), b.backlog()) })
	var quickest []uint64
	for _, r := range reports {
		if quickest = append(quickest, r.replica); m.Uncovered(quickest).IsZero() {
			return r.backlog()
		}
	}
	return 0
}

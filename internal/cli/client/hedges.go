package client

import (
	"sync/atomic"
	"time"
)

const (
	readsPerHedge = 10
	// burstOfHedges covers the reads that are at a node when it turns slow. Later ones avoid it.
	burstOfHedges = 32
)

// hedges limits how many reads ask a second node early. That helps while one node is slow. When all are busy it doubles
// their work, and each try that loses closes its connection, so the handshakes alone would keep the reads late.
type hedges struct {
	// owedReads must be made before the hedges so far are paid for.
	owedReads atomic.Int64
	// readAt has, by node, when it last answered a read, or nil.
	readAt []atomic.Pointer[time.Time]
}

// earn counts a read, and says whether it may be hedged.
func (h *hedges) earn() bool { return affordable(h.add(-1)) }

func affordable(owedReads int64) bool { return owedReads < burstOfHedges*readsPerHedge }

func (h *hedges) spend() { h.add(readsPerHedge) }

// add keeps the debt bounded, so that an outage is soon forgotten.
func (h *hedges) add(reads int64) int64 {
	for {
		before := h.owedReads.Load()
		after := min(max(before+reads, 0), (burstOfHedges+1)*readsPerHedge)
		if h.owedReads.CompareAndSwap(before, after) {
			return after
		}
	}
}

// queuedUntil says until when a late read stays at the nodes where it is running. A node that answers the client's other
// reads, and does not call itself slow, has this one in its queue. A hedge is then of use only once the read has taken
// much longer than those do. One that cannot be paid for waits twice as long.
func (c *Client) queuedUntil(running []bool, began time.Time) (until time.Time) {
	for node, asked := range running {
		at := c.hedges.readAt[node].Load()
		if asked && at != nil && !c.SaidSlow(node) && at.Add(c.hedgeAfter).After(until) {
			until = at.Add(c.hedgeAfter)
		}
	}
	patience := c.readTime.overdueAfter()
	if !affordable(c.hedges.owedReads.Load()) {
		patience = max(2*patience, c.hedgeAfter)
	}
	if overdueAt := began.Add(patience); overdueAt.Before(until) {
		return overdueAt
	}
	return until
}

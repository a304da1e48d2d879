package client

import "sync/atomic"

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
}

// earn counts a read, and says whether it may be hedged.
func (h *hedges) earn() bool { return h.add(-1) < burstOfHedges*readsPerHedge }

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

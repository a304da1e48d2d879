package health

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/pace"
)

const (
	// On a congested link, reads and repair get one byte for every payloadsPerSpare that payloads move, in or out.
	payloadsPerSpare = 4
	// They get most of a link that payloads leave idle. A shaper lets a probe through at full speed, so that its
	// width may be overrated, and mostSparePerPayload bounds the harm.
	mostSparePerPayload = 8
	// leastSpareBytesPerS keeps them going even when no payload moves at all.
	leastSpareBytesPerS = 64 << 10
)

// budget makes reads and repair give way to receipts. TCP shares a link by connection, and the payloads and the log
// have a few, against one for every read under way.
//
// There is no limit until the link is congested. It then drops to a share of what payloads get, and afterwards
// grows ever faster, until nothing waits for it. So it probes a link that stays narrow gently, and is gone 2 s after a fault.
type budget struct {
	// limit is in bytes a second, or 0 for none.
	limit atomic.Int64
	// debt is what has been sent under the limit and not yet been paid for by the passing of time.
	debt atomic.Int64
	// line is held by the first of those who wait.
	line chan struct{}
	// carried counts the bytes of payloads since the last round. payloadBytesPerS is its moving mean, and belongs to adjust.
	carried          atomic.Int64
	payloadBytesPerS float64
	// calmRounds have passed since the link was last congested. It belongs to adjust.
	calmRounds int64
}

// Carried notes payloads that have crossed this node's link, either way, on the way to a receipt.
func (t *Table) Carried(bytes int) { t.budget.carried.Add(int64(bytes)) }

// Limited says whether GiveWay may wait at present.
func (t *Table) Limited() bool { return t.budget.limit.Load() != 0 }

// GiveWay waits, first come first served, until so many bytes that no receipt needs may be sent. It fails only if ctx ends.
func (t *Table) GiveWay(ctx context.Context, bytes int) error {
	b := &t.budget
	if !t.Limited() {
		return nil
	}
	select {
	case b.line <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-b.line }()
	for t.Limited() && b.debt.Load() > 0 {
		if !pace.Sleep(ctx, RoundEvery/5) {
			return ctx.Err()
		}
	}
	b.debt.Add(int64(bytes))
	return nil
}

func (b *budget) lift() { b.limit.Store(0) }

func (b *budget) adjust(congested bool, idleBytesPerS float64, elapsed time.Duration) {
	const meanRounds, mostCalmRounds = 16, 30
	b.payloadBytesPerS += (float64(b.carried.Swap(0))/elapsed.Seconds() - b.payloadBytesPerS) / meanRounds
	limit := b.limit.Load()
	perRound := limit / int64(time.Second/RoundEvery)
	// Credit is kept for a few rounds only. If even that has gone unused, the limit is holding nothing back.
	mostCredit := 4 * perRound
	debt := b.debt.Add(-perRound)
	unused := debt < -mostCredit
	if unused {
		b.debt.Add(-mostCredit - debt)
	}
	switch {
	case congested:
		b.calmRounds = 0
		if limit == 0 {
			b.debt.Store(0)
		}
		ofIdle := min(idleBytesPerS*3/4, mostSparePerPayload*b.payloadBytesPerS)
		limit = int64(max(b.payloadBytesPerS/payloadsPerSpare, ofIdle, leastSpareBytesPerS))
	case unused:
		limit = 0
	default:
		b.calmRounds = min(b.calmRounds+1, mostCalmRounds)
		limit += limit * b.calmRounds / (4 * mostCalmRounds)
	}
	b.limit.Store(limit)
}

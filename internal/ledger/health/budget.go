package health

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

const (
	// On a congested link, reads and repair get at least one byte for every payloadsPerBackground that payloads move, in or out.
	payloadsPerBackground = 4
	// While the link stays narrow, their limit moves to where receipts queue for tooLateAfter: see step.
	// While receipts are late at all, they get at most mostSteadyPerPayload.
	tooLateAfter         = lateAfter * 3 / 2
	mostGrowth           = 1.04
	mostSteadyPerPayload = 2
	// It falls by half in 0.2 s once a receipt has taken farTooLateAfter, since sites are then about to send their uploads again.
	farTooLateAfter = lateAfter * 5 / 2
	mostShrinkage   = 0.84
	// A limit that isTooLow doubles in the same time.
	startingGrowth = 1 / mostShrinkage
	// leastBackgroundBytesPerS keeps them going even when no payload moves at all.
	leastBackgroundBytesPerS = 64 << 10
)

// budget makes reads and repair give way to receipts. TCP shares a link by connection, and the payloads and the log
// have a few, against one for every read under way.
//
// There is no limit until the link is congested. It then drops to a share of what payloads get. While the probes still
// queue it moves gently, by how late receipts are: the reads that have piled up would fill the link at any jump.
// Only while they show no queue at all does it grow ever faster, until nothing waits for it, and so is gone 2 s after a fault.
type budget struct {
	// limit is in bytes a second, or 0 for none.
	limit atomic.Int64
	// debt is what has been sent under the limit and not yet been paid for by the passing of time.
	debt atomic.Int64
	// line is held by the first of those who wait.
	line chan struct{}
	// carried counts the bytes of payloads since the last round. payloadBytesPerS is its moving mean, and
	// recentBytesPerS a shorter one. Both means belong to adjust.
	carried                           atomic.Int64
	payloadBytesPerS, recentBytesPerS float64
	// calmRounds have passed since the link was last congested or nearly full. It belongs to adjust.
	calmRounds int64
	// narrow says whether the probes queue, nearlyFull whether they show any trace of that, and slowestReceipts is how long
	// receipts queue where they take longest. The round sets them for adjust.
	narrow, nearlyFull bool
	slowestReceipts    time.Duration

	mu sync.Mutex
	// readers has only those that are waiting.
	readers map[any]*reads
}

// reads are those of one reader that are waiting.
type reads struct {
	count int // guarded by budget.mu
	// line is held by the one that is in the budget's line.
	line chan struct{}
}

// Carried notes payloads that have crossed this node's link, either way, on the way to a receipt.
func (t *Table) Carried(bytes int) { t.budget.carried.Add(int64(bytes)) }

// Limited says whether GiveWay may wait at present.
func (t *Table) Limited() bool { return t.budget.limit.Load() != 0 }

// GiveWay waits until so many bytes that no receipt needs may be sent to a reader. It fails only if ctx ends.
// Readers take turns, however many reads each has open. reader is any comparable value.
func (t *Table) GiveWay(ctx context.Context, reader any, bytes int) error {
	if !t.Limited() {
		return nil
	}
	b := &t.budget
	own := b.join(reader)
	defer b.leave(reader, own)
	for _, line := range []chan struct{}{own.line, b.line} {
		select {
		case line <- struct{}{}:
			defer func() { <-line }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	b.awaitCredit(ctx)
	if ctx.Err() == nil {
		b.debt.Add(int64(bytes))
	}
	return ctx.Err()
}

// fetches stands for all of the peers, who together take turns with the readers.
type fetches struct{}

// GiveWayBriefly is GiveWay for a peer's fetch, which takes a long silence for a broken connection.
// It does not wait at all while receipts are waiting for a repair.
func (t *Table) GiveWayBriefly(ctx context.Context, bytes int) {
	if v := t.verdict.Load(); v != nil && v.awaitsRepair {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, SilentAfter/3)
	defer cancel()
	_ = t.GiveWay(ctx, fetches{}, bytes) // out of turn, the bytes are not charged: the readers could never pay them off
}

func (b *budget) awaitCredit(ctx context.Context) {
	for b.limit.Load() != 0 && b.debt.Load() > 0 && pace.Sleep(ctx, RoundEvery/5) {
	}
}

func (b *budget) join(reader any) *reads {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.readers == nil {
		b.readers = map[any]*reads{}
	}
	if b.readers[reader] == nil {
		b.readers[reader] = &reads{line: make(chan struct{}, 1)}
	}
	b.readers[reader].count++
	return b.readers[reader]
}

func (b *budget) leave(reader any, own *reads) {
	b.mu.Lock()
	defer b.mu.Unlock()
	own.count--
	if own.count == 0 {
		delete(b.readers, reader)
	}
}

func (b *budget) lift() { b.limit.Store(0) }

// step is the factor by which the limit moves in a round. It is the nearer to 1, the nearer receipts are to tooLateAfter.
// They show a change only ten rounds later, so steps of one size would swing the link between flooded and idle.
func step(receipts time.Duration) float64 {
	if receipts < tooLateAfter {
		early := float64(tooLateAfter-receipts) / float64(tooLateAfter)
		return 1 + (mostGrowth-1)*early
	}
	late := min(float64(receipts-tooLateAfter)/float64(farTooLateAfter-tooLateAfter), 1)
	return 1 - (1-mostShrinkage)*late
}

// isTooLow says whether reads have less than the payloads, although receipts are in time, as after a restart or a deep cut.
// While the payloads' rate falls, their mean may be that of a wider link, and says nothing.
func (b *budget) isTooLow(limit float64) bool {
	const steady = 0.9
	return limit < b.payloadBytesPerS && b.recentBytesPerS > steady*b.payloadBytesPerS && b.slowestReceipts < lateAfter
}

func (b *budget) adjust(congested bool, elapsed time.Duration) {
	const meanRounds, recentRounds, mostCalmRounds = 16, 4, 30
	bytesPerS := float64(b.carried.Swap(0)) / elapsed.Seconds()
	b.payloadBytesPerS += (bytesPerS - b.payloadBytesPerS) / meanRounds
	b.recentBytesPerS += (bytesPerS - b.recentBytesPerS) / recentRounds
	limit := b.limit.Load()
	perRound := limit / int64(time.Second/RoundEvery)
	// Credit is kept for a few rounds only. If even that has gone unused, the limit is holding nothing back.
	mostCredit := 4 * perRound
	debt := b.debt.Add(-perRound)
	unused := debt < -mostCredit
	if unused {
		b.debt.Add(-mostCredit - debt)
	}
	least := max(b.payloadBytesPerS/payloadsPerBackground, leastBackgroundBytesPerS)
	switch {
	case congested && limit == 0:
		b.calmRounds = 0
		b.debt.Store(0)
		limit = int64(least)
	case congested, limit != 0 && b.nearlyFull && !unused:
		b.calmRounds = 0
		next := float64(limit)
		mayGrow := b.debt.Load() > -perRound && (b.narrow || !congested)
		switch {
		case b.slowestReceipts > tooLateAfter:
			next *= step(b.slowestReceipts)
		case mayGrow && b.isTooLow(next):
			next *= startingGrowth
		case mayGrow:
			next *= step(b.slowestReceipts)
		}
		if congested {
			next = min(next, mostSteadyPerPayload*b.payloadBytesPerS)
		}
		limit = int64(max(least, next))
	case unused:
		limit = 0
	default:
		b.calmRounds = min(b.calmRounds+1, mostCalmRounds)
		limit += limit * b.calmRounds / (4 * mostCalmRounds)
	}
	b.limit.Store(limit)
}

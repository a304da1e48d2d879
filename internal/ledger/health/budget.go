package health

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

const (
	// On a congested link, reads and repair get at least one byte for every payloadsPerSpare that payloads move, in or out.
	payloadsPerSpare = 4
	// For each byte that payloads move while the probes show the link to be full, they get sharePerPayload.
	// That falls once a receipt has taken yieldAfter, since sites are then about to send their uploads again.
	sharePerPayload = 2
	yieldAfter      = 2 * lateAfter
	// They get most of a link that payloads leave idle. A shaper lets a probe through at full speed, so that its
	// width may be overrated, and mostSparePerPayload bounds the harm.
	mostSparePerPayload = 8
	// idleFading is how much of a link's width is believed a round later. A starved peer makes most probes say too little.
	idleFading = 0.99
	// While the link is nearly full and receipts are on time, their limit grows by one part in gentleGrowth each round.
	gentleGrowth = 25
	// leastSpareBytesPerS keeps them going even when no payload moves at all.
	leastSpareBytesPerS = 64 << 10
)

// budget makes reads and repair give way to receipts. TCP shares a link by connection, and the payloads and the log
// have a few, against one for every read under way.
//
// There is no limit until the link is congested. It is then a multiple of what payloads have just moved. So reads that
// crowd out the payloads lower their own limit, and neither can starve the other. While receipts are on time, reads also get
// what payloads leave spare. That grows gently while the probes queue, since the reads that have piled up would fill the link
// at any jump. With no queue it grows ever faster, until nothing waits for the limit, which is gone 2 s after a fault.
type budget struct {
	// limit is in bytes a second, or 0 for none.
	limit atomic.Int64
	// debt is what has been sent under the limit and not yet been paid for by the passing of time.
	debt atomic.Int64
	// line is held by the first of those who wait.
	line chan struct{}
	// carried counts the bytes of payloads since the last round.
	carried atomic.Int64

	// These belong to adjust. The first two are moving means of carried.
	// The second counts only the rounds in which the link is nearly full, and starts anew with each limit.
	payloadBytesPerS, recentBytesPerS float64
	idleBytesPerS                     float64
	// spareBytesPerS is by how much the limit has grown since the link was last congested.
	spareBytesPerS int64
	// calmRounds have passed since the link was last congested or nearly full.
	calmRounds int64
	// nearlyFull says whether the probes show any trace of a queue, and slowestReceipts is how long receipts take where
	// they take longest. The round sets them for adjust.
	nearlyFull      bool
	slowestReceipts time.Duration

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

func (b *budget) adjust(congested bool, idleBytesPerS float64, elapsed time.Duration) {
	const meanRounds, recentRounds, mostCalmRounds = 16, 12, 30
	carriedBytesPerS := float64(b.carried.Swap(0)) / elapsed.Seconds()
	b.payloadBytesPerS += (carriedBytesPerS - b.payloadBytesPerS) / meanRounds
	if b.nearlyFull {
		b.recentBytesPerS += (carriedBytesPerS - b.recentBytesPerS) / recentRounds
	}
	limit := b.limit.Load()
	perRound := limit / int64(time.Second/RoundEvery)
	// Credit is kept for a few rounds only. If even that has gone unused, the limit is holding nothing back.
	mostCredit := 4 * perRound
	debt := b.debt.Add(-perRound)
	unused := debt < -mostCredit
	if unused {
		b.debt.Add(-mostCredit - debt)
	}
	if idleBytesPerS > 0 {
		idleBytesPerS = max(idleBytesPerS, b.idleBytesPerS*idleFading)
	}
	b.idleBytesPerS = idleBytesPerS
	ofIdle := min(idleBytesPerS*3/4, mostSparePerPayload*b.payloadBytesPerS)
	if congested && limit == 0 {
		b.debt.Store(0)
		b.recentBytesPerS = 0 // the link may have been much wider until now
	}
	share := max(perPayload(b.slowestReceipts)*b.recentBytesPerS, b.payloadBytesPerS/payloadsPerSpare, ofIdle, leastSpareBytesPerS)
	switch {
	case congested:
		b.calmRounds = 0
		b.spareBytesPerS = 0
	case limit == 0 || unused:
		b.lift()
		return
	case b.nearlyFull:
		b.calmRounds = 0
		b.spareBytesPerS += limit / gentleGrowth
	default:
		b.calmRounds = min(b.calmRounds+1, mostCalmRounds)
		b.spareBytesPerS += limit * b.calmRounds / (4 * mostCalmRounds)
	}
	b.limit.Store(int64(share) + b.spareBytesPerS)
}

// perPayload is the share of reads and repair while receipts take so long. At a second, an eighth of it is left.
// It has no step, at which the link would swing between idle and flooded.
func perPayload(receipts time.Duration) float64 {
	promptness := yieldAfter.Seconds() / max(receipts, yieldAfter).Seconds()
	return sharePerPayload * math.Pow(promptness, 4)
}

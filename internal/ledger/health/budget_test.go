package health

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

// waitBeside is how long one answer waits on a congested link, beside so many reads that follow each other without a pause.
func waitBeside(t *testing.T, reads int, isFetch bool) (waited time.Duration) {
	const (
		answerBytes      = 14_000 // the exact labels of a shard of the usual shape
		payloadBytesPerS = 100_000
	)
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.budget.line = make(chan struct{}, 1)
		table.budget.adjust(true, RoundEvery)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() {
			for pace.Sleep(ctx, RoundEvery) {
				table.Carried(payloadBytesPerS / int(time.Second/RoundEvery))
				table.budget.adjust(true, RoundEvery)
			}
		})
		for range reads {
			running.Go(func() {
				for ctx.Err() == nil && table.GiveWay(ctx, "student", answerBytes) == nil {
				}
			})
		}
		time.Sleep(5 * time.Second)
		began := time.Now()
		if isFetch {
			table.GiveWayBriefly(ctx, answerBytes)
		} else if err := table.GiveWay(ctx, "another", answerBytes); err != nil {
			t.Fatal(err)
		}
		waited = time.Since(began)
	})
	return waited
}

// A node gives way between any two payloads of a fetch, and sends nothing meanwhile. A student in Python has eight reads open.
func TestOneStudentDoesNotMakeAPeerGiveUpItsFetch(t *testing.T) {
	if waited := waitBeside(t, 8, true); waited >= SilentAfter {
		t.Errorf("the fetch was silent for %v, and the peer gives it up after %v", waited, SilentAfter)
	}
}

// A token's share of the memory for answers holds many more than these.
func TestOneTokensManyReadsDoNotStopAnothersOnACongestedLink(t *testing.T) {
	if waited := waitBeside(t, 200, false); waited > 5*time.Second {
		t.Errorf("another token's only read waited for %v", waited)
	}
}

// Two nodes that repair have sixteen fetches open. Each of those sends a payload every half second, whatever the budget.
func TestThePeersFetchesDoNotStopReadsOnACongestedLink(t *testing.T) {
	const fetches, payloadBytes, answerBytes, payloadBytesPerS = 16, 7_000, 14_000, 400_000
	synctest.Test(t, func(t *testing.T) {
		table := new(Table)
		table.budget.line = make(chan struct{}, 1)
		table.budget.adjust(true, RoundEvery)
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		running.Go(func() {
			for pace.Sleep(ctx, RoundEvery) {
				table.Carried(payloadBytesPerS / int(time.Second/RoundEvery))
				table.budget.adjust(true, RoundEvery)
			}
		})
		for range fetches {
			running.Go(func() {
				for ctx.Err() == nil {
					table.GiveWayBriefly(ctx, payloadBytes)
				}
			})
		}
		time.Sleep(5 * time.Second)
		const waitTimeout = 10 * time.Second
		reading, stop := context.WithTimeout(ctx, waitTimeout)
		defer stop()
		if table.GiveWay(reading, "student", answerBytes) != nil {
			t.Errorf("the only read was not answered in %v, and the budget is %d bytes in debt", waitTimeout, table.budget.debt.Load())
		}
	})
}

// limitAfter is the factor by which the limit on reads changes in so many rounds, while reads use all of it.
func limitAfter(rounds int, s Sample, congested bool, receipts time.Duration) float64 {
	const startBytesPerS = 1 << 20
	b := budget{narrow: s.probesQueue(row{}), nearlyFull: s.nearlyFull(row{}), slowestReceipts: receipts, payloadBytesPerS: startBytesPerS / 2}
	b.limit.Store(startBytesPerS)
	for range rounds {
		b.carried.Store(int64(b.payloadBytesPerS * RoundEvery.Seconds()))
		b.debt.Store(b.limit.Load())
		b.adjust(congested, RoundEvery)
	}
	return float64(b.limit.Load()) / startBytesPerS
}

// A flood of reads shows in the receipts only half a second later, so the limit must not be far beyond the link by then.
func TestTheLimitOnReadsGrowsFastOnlyOnALinkWithNoQueue(t *testing.T) {
	if growth := limitAfter(30, beside(10*ms, 10*ms), false, 200*ms); growth > 4 {
		t.Errorf("on a link that is nearly full, the limit grew %.1f times in 1.5 s", growth)
	}
	if growth := limitAfter(30, beside(ms, ms), false, 20*ms); growth < 20 {
		t.Errorf("on a link that has healed, the limit grew only %.1f times in 1.5 s", growth)
	}
}

func TestTheLimitOnReadsFallsFastWhenReceiptsAreFarTooLate(t *testing.T) {
	if left := limitAfter(10, beside(50*ms, 50*ms), true, time.Second); left > 0.25 {
		t.Errorf("after half a second, reads still had %.2f of their limit", left)
	}
}

// limitFrom is the limit 1.5 s after it began on a narrow link, on which payloads have since moved 1 MB/s.
func limitFrom(payloadBytesPerS float64) int64 {
	b := budget{narrow: true, nearlyFull: true, slowestReceipts: 200 * ms, payloadBytesPerS: payloadBytesPerS}
	for round := range 30 {
		b.carried.Store(int64(1e6 * RoundEvery.Seconds()))
		b.debt.Store(b.limit.Load())
		b.adjust(round == 0, RoundEvery)
	}
	return b.limit.Load()
}

func TestTheLimitOnReadsStartsFastOnlyIfItBeganTooLow(t *testing.T) {
	if limit := limitFrom(0); limit < 600e3 || limit > 1.2e6 {
		t.Errorf("after a restart, reads have %d bytes a second", limit)
	}
	if limit := limitFrom(4e6); limit > 2e6 {
		t.Errorf("on a link that has just narrowed, reads have %d bytes a second", limit)
	}
}

func TestTheLimitOnReadsHardlyMovesNearItsAim(t *testing.T) {
	for _, receipts := range []time.Duration{tooLateAfter - 20*ms, tooLateAfter + 20*ms} {
		if moved := limitAfter(10, beside(50*ms, 50*ms), false, receipts); moved < 0.85 || moved > 1.15 {
			t.Errorf("with receipts of %v, the limit moved by a factor of %.2f in half a second", receipts, moved)
		}
	}
}

// One late receipt cuts the limit to a quarter of the payloads. Growing gently from there took four seconds.
func TestTheLimitOnReadsSoonRecoversFromADeepCut(t *testing.T) {
	const payloadBytesPerS = 1e6
	b := budget{narrow: true, nearlyFull: true, payloadBytesPerS: payloadBytesPerS, recentBytesPerS: payloadBytesPerS}
	b.limit.Store(payloadBytesPerS)
	for _, receipts := range []time.Duration{time.Second, 200 * ms} {
		b.slowestReceipts = receipts
		for range 10 {
			b.carried.Store(int64(payloadBytesPerS * RoundEvery.Seconds()))
			b.debt.Store(b.limit.Load())
			b.adjust(true, RoundEvery)
		}
	}
	if limit := b.limit.Load(); limit < payloadBytesPerS {
		t.Errorf("half a second after receipts were in time again, reads have %d bytes a second", limit)
	}
}

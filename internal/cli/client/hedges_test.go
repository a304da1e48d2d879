package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/wire"
)

func TestOnlyAFewReadsAreHedgedWhileEveryNodeIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New(wire.Credentials{Addresses: []string{"a", "b", "c"}}, Options{})
		c.readTime.note(time.Millisecond)
		const reads = 1000
		var tries atomic.Int32
		for range reads {
			_, _ = Along(t.Context(), c, c.ShardRoute(0, 0, NoNode), func(ctx context.Context, _ int) (bool, error) {
				tries.Add(1)
				return pace.Sleep(ctx, 500*time.Millisecond), nil
			})
		}
		if hedged := tries.Load() - reads; hedged < reads/readsPerHedge || hedged > reads/4 {
			t.Errorf("%d late reads had %d hedges", reads, hedged)
		}
	})
}

// readEvery begins a read at node 0 every 40 ms for a minute. It returns the longest wait, and the hedges of the last
// thousand reads. Until the first answers come, nothing tells a queue from silence.
func readEvery(t *testing.T, takes func(read, node int) time.Duration) (hedged int, longest time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		c, _ := New(wire.Credentials{Addresses: []string{"a", "b", "c"}}, Options{})
		const counted = 1000
		var tries atomic.Int32
		var reads sync.WaitGroup
		waits := make([]time.Duration, 1500)
		for read := range waits {
			reads.Go(func() {
				began := time.Now()
				_, _ = Along(t.Context(), c, c.ShardRoute(0, 0, NoNode), func(ctx context.Context, node int) (bool, error) {
					if read >= len(waits)-counted {
						tries.Add(1)
					}
					if pace.Sleep(ctx, takes(read, node)) {
						c.readTime.note(takes(read, node))
					}
					return true, ctx.Err()
				})
				waits[read] = time.Since(began)
			})
			time.Sleep(40 * time.Millisecond)
		}
		reads.Wait()
		hedged = int(tries.Load()) - counted
		longest = slices.Max(waits)
	})
	return hedged, longest
}

func TestReadsThatQueueAtEveryNodeAreNotRepeated(t *testing.T) {
	if hedged, _ := readEvery(t, func(int, int) time.Duration { return 2500 * time.Millisecond }); hedged > 0 {
		t.Errorf("1,000 reads had %d hedges", hedged)
	}
}

func TestQueuedReadsLeaveANodeThatFallsSilent(t *testing.T) {
	_, longest := readEvery(t, func(read, node int) time.Duration {
		if node == 0 && read >= 1000 {
			return time.Hour
		}
		return 2 * time.Second
	})
	if longest > 5*time.Second { // two queues, and a second of silence
		t.Errorf("a read took %v", longest)
	}
}

func TestAReadThatHangsLeavesANodeThatAnswersTheOthers(t *testing.T) {
	_, longest := readEvery(t, func(read, node int) time.Duration {
		if node == 0 && read == 500 {
			return time.Hour
		}
		return 500 * time.Millisecond
	})
	if longest > 3*time.Second {
		t.Errorf("the read took %v", longest)
	}
}

func TestAReadThatHangsIsRepeatedEvenWhenTheBudgetIsSpent(t *testing.T) {
	_, longest := readEvery(t, func(read, node int) time.Duration {
		if read > 100 && read%2 == 0 && node == read/2%3 {
			return time.Hour
		}
		return 10 * time.Millisecond
	})
	if longest > 1100*time.Millisecond {
		t.Errorf("a read took %v", longest)
	}
}

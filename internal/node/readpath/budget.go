package readpath

import (
	"fmt"

	"golang.org/x/sync/semaphore"
)

// A blend takes from a few to hundreds of bytes for each value of its shard, and a shard may have a million values. So it
// takes its memory from the node's budget before it begins, whether it is for a reader, a peer, an export or the readers to come.
// Only a sweep does not, since its blends take the room of the cache of sums.
//
// The holder of some of the budget waits only for permits and payloads, and nobody waits for the budget with a permit or with some of it.
const (
	// Large blends have a share of their own, so that no ordinary read queues behind them.
	ordinaryBlendsBytes, largeBlendsBytes = 128 << 20, 256 << 20
	largestOrdinaryBytes                  = 16 << 20
)

// A budget is the memory for the blends that are under way.
type budget struct{ ordinary, large *semaphore.Weighted }

func newBudget() budget {
	return budget{semaphore.NewWeighted(ordinaryBlendsBytes), semaphore.NewWeighted(largeBlendsBytes)}
}

// shareFor lets a blend that is larger than its share run alone in it.
func (b budget) shareFor(bytes int64) (share *semaphore.Weighted, charge int64) {
	if bytes <= largestOrdinaryBytes {
		return b.ordinary, bytes
	}
	return b.large, min(bytes, largeBlendsBytes)
}

// withMemory runs a blend that takes so many bytes, once the budget has them.
func (r *reader) withMemory(bytes int64, blend func() error) error {
	share, charge := r.budget.shareFor(bytes)
	if !share.TryAcquire(charge) {
		r.lease.yield()
		ctx, cancel := r.waitContext()
		defer cancel()
		if err := share.Acquire(ctx, charge); err != nil {
			return fmt.Errorf("waiting while other blends have its memory: %w", err)
		}
	}
	defer share.Release(charge)
	if err := r.lease.hold(); err != nil {
		return err
	}
	return blend()
}

package machine

import (
	"sync"
	"sync/atomic"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// maxUncounted makes Apply wait when the log is replayed faster than uses can be counted.
const maxUncounted = 4 << 20

// readSlackMs lets a read that began just inside the window finish. One that is slower still is refused, and retried.
const readSlackMs = 2000

// cutoffAt is the cut-off when the ledger's clock reads clockMs.
func cutoffAt(clockMs uint64) uint64 { return clockMs - min(clockMs, exchange.GraceMs) }

// uses tells the payload store, in the ledger's order but behind it, which payloads receipts use.
// A tick can end a hundred thousand at once, and no receipt need wait for that.
type uses struct {
	payloads *payload.Store
	counted  atomic.Uint64 // up to this index
	counting sync.WaitGroup

	mu        sync.Mutex
	queue     []usesAt
	uncounted int
	running   bool
}

// usesAt is what some entries did.
type usesAt struct {
	uses        []exchange.Use
	first, last uint64
	cutoffMs    uint64
}

// add and recount are for the goroutine that applies.
func (q *uses) add(u usesAt) {
	q.mu.Lock()
	q.queue, q.uncounted = append(q.queue, u), q.uncounted+len(u.uses)
	start, wait := !q.running, q.uncounted > maxUncounted
	q.running = true
	q.mu.Unlock()
	if start {
		q.counting.Go(q.count)
	}
	if wait {
		q.counting.Wait()
	}
}

func (q *uses) count() {
	for {
		q.mu.Lock()
		queue := q.queue
		q.queue, q.uncounted, q.running = nil, 0, len(queue) > 0
		q.mu.Unlock()
		if len(queue) == 0 {
			return
		}
		for _, at := range queue {
			for _, u := range at.uses {
				if u.UntilMs == 0 {
					q.payloads.Hold(u.Digest, u.Shard, at.first)
				} else {
					q.payloads.Release(u.Digest, cutoffAt(u.UntilMs+readSlackMs))
				}
			}
			// Only now, with every use up to this entry counted, is an unused payload known to be unused.
			q.payloads.Collect(at.cutoffMs)
			q.counted.Store(at.last)
		}
	}
}

// recount starts again from a state that stands at index.
func (q *uses) recount(st *exchange.State, index uint64) {
	q.counting.Wait()
	q.counted.Store(0)
	q.payloads.Recount(st.KeptUntilMs(), func(hold func(wire.Digest, uint32, uint64)) {
		// The state does not say which entry made a use, so any may have. A node asks whether it is
		// whole up to its readmission, and the snapshot that it is sent is usually of a later index.
		st.EachUse(func(u exchange.Use) { hold(u.Digest, u.Shard, 0) })
	})
	q.counted.Store(index)
}

func (q *uses) whole(index uint64) bool { return q.counted.Load() >= index && q.payloads.Whole(index) }

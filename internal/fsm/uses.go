package fsm

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// maxUncounted makes Apply wait when the log is replayed faster than uses can be counted.
const maxUncounted = 4 << 20

// readSlackMs lets a read that began just inside the payload retention finish. One that is slower still is refused, and retried.
const readSlackMs = 1000

// timeToPinAgain is how long peers have to renew the pins that a restart has lost.
const timeToPinAgain = 3 * time.Second

// uses tells the payload store, in the ledger's order but behind it, which of the payloads
// that this node holds receipts use.
// A tick can end a hundred thousand at once, and no receipt need wait for that.
type uses struct {
	self      string
	members   *ledger.Membership // as of the last add or recount
	payloads  *payload.Store
	counted   atomic.Uint64 // up to this index
	countedMs atomic.Uint64 // the ledger's clock there
	counting  sync.WaitGroup
	// Nothing is collected before this index and this time. They change only while nothing is being counted.
	collectFrom  uint64
	collectAfter time.Time

	// slotsMu keeps a save from rewriting slots while eachUseOf reads them. That takes seconds, so it holds no lock that readers need.
	slotsMu sync.Mutex

	mu        sync.Mutex
	queue     []usesAt
	uncounted int
	running   bool
}

// usesAt is what some entries did.
type usesAt struct {
	uses              exchange.Uses
	first, last       uint64
	clockMs, cutoffMs uint64
	// erasedBeforeMs is 0 unless the entries have erased something.
	erasedBeforeMs uint64
	// held is the partitions whose uses count here.
	held ledger.Partitions
	// gained and lost are the uses in the partitions that the entries gave to this node, or took from it.
	gained, lost []shifted
}

// shifted is what one worker has found of the uses in some partitions. They can be millions, so they are let go as they are counted.
type shifted struct{ pieces [][]exchange.Use }

func (s *shifted) add(u exchange.Use) {
	const pieceUses = 4096
	if len(s.pieces) == 0 || len(s.pieces[len(s.pieces)-1]) == pieceUses {
		s.pieces = append(s.pieces, make([]exchange.Use, 0, pieceUses))
	}
	last := &s.pieces[len(s.pieces)-1]
	*last = append(*last, u)
}

// eachUseOf is for the goroutine that applies.
func (q *uses) eachUseOf(st *exchange.State, wanted func(shard uint32) bool, workers int, use func(worker int, u exchange.Use)) {
	q.slotsMu.Lock()
	defer q.slotsMu.Unlock()
	st.EachUseOf(wanted, workers, use)
}

// withShare fills in which partitions this node held before some entries, and what they have shifted.
func (q *uses) withShare(u usesAt, st *exchange.State, members *ledger.Membership) usesAt {
	u.held = q.members.HeldBy(q.self)
	q.members = members
	if held := members.HeldBy(q.self); held != u.held {
		// What is lost dies at once, as at a restart, since no later erasure would release it here.
		gained, lost, untilMs := held.Without(u.held), u.held.Without(held), max(st.ClockMs, 1)
		workers := parallel.Workers()
		u.gained = make([]shifted, workers)
		u.lost = make([]shifted, workers)
		q.eachUseOf(st, func(shard uint32) bool { return lost.Has(shard) || gained.Has(shard) }, workers, func(worker int, use exchange.Use) {
			if lost.Has(use.Shard) {
				use.UntilMs = untilMs
				u.lost[worker].add(use)
			} else {
				u.gained[worker].add(use)
			}
		})
	}
	return u
}

// add and recount are for the goroutine that applies. st and members are as the entries left them.
func (q *uses) add(u usesAt, st *exchange.State, members *ledger.Membership) {
	u = q.withShare(u, st, members)
	u.clockMs = st.ClockMs
	if st.CheckIntact() != nil {
		return // wrong uses, or a wrong clock, could free a payload that a receipt needs
	}
	q.payloads.NoteLevel(st.Level)
	q.mu.Lock()
	q.queue, q.uncounted = append(q.queue, u), q.uncounted+min(u.uses.Len(), maxUncounted/4) // one large window is no backlog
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
			q.countAt(at)
		}
	}
}

func (q *uses) countAt(at usesAt) {
	for uses := range at.uses.Lists() {
		uses = slices.DeleteFunc(uses, func(u exchange.Use) bool { return !at.held.Has(u.Shard) })
		q.payloads.InGroups(len(uses), func(i int) *wire.Digest { return &uses[i].Digest }, func(i int) { q.tell(uses[i], at.first) })
	}
	// A payload may be in a partition that comes and in one that goes, and must not look unused in between.
	for _, found := range slices.Concat(at.gained, at.lost) {
		for i, uses := range found.pieces {
			found.pieces[i] = nil
			for _, u := range uses {
				q.tell(u, 0) // as in recount
			}
		}
	}
	if at.erasedBeforeMs != 0 {
		q.erase(at.erasedBeforeMs)
	}
	// Only now, with every use up to this entry counted, is an unused payload known to be unused.
	switch {
	case at.last < q.collectFrom:
		q.payloads.HoldBack(at.cutoffMs)
	case time.Now().After(q.collectAfter):
		q.payloads.Collect(at.cutoffMs)
	}
	q.countedMs.Store(at.clockMs)
	q.counted.Store(at.last)
}

// erase allows a step of the clock for the stamp of a copy that was on its way here.
func (q *uses) erase(beforeMs uint64) {
	if beforeMs != 0 {
		beforeMs += exchange.MaxStepMs
	}
	q.payloads.Erase(beforeMs)
}

// adoptClock is for a state that is current, in a cluster whose clock an override may have put back.
func (q *uses) adoptClock(st *exchange.State, index uint64, members *ledger.Membership) {
	q.counting.Wait()
	isNew := q.payloads.NoteIncarnation(st.Incarnation, st.ClockMs)
	if q.payloads.LowerStamps(st.ClockMs) {
		q.recount(st, index, members)
	} else if beforeMs := st.ErasedBeforeMs(); isNew && beforeMs != 0 {
		q.erase(beforeMs)
	}
}

// whole says whether the entries up to index have been counted, and every payload that they need is here.
// It is for the goroutine that applies.
func (q *uses) whole(index uint64) bool {
	if q.counted.Load() < index {
		return false
	}
	// A copy that cannot be read is never declared lost, and a sole voter may have no peer to give it another.
	// If it waited for one, a single bad sector would stop every shard, and the expiry that ends the wait too.
	if q.votesAlone() {
		return q.payloads.LacksNothing(index)
	}
	return q.payloads.Whole(index)
}

// votesAlone is true if no voter's copy is given up on the strength of this node being whole.
// With zones it is never so, because a partition's old owner lets go once the new one is whole.
func (q *uses) votesAlone() bool {
	self, _ := q.members.Named(q.self)
	return self.Voter && q.members.Seats() == 1 && !q.members.Zoned()
}

func (q *uses) tell(u exchange.Use, index uint64) {
	switch {
	case u.UntilMs == 0:
		q.payloads.HoldIn(u.Exchange, u.Digest, u.Shard, index)
	case u.Early:
		q.payloads.Discard(u.Digest, keepUntil(u.UntilMs))
	default:
		q.payloads.Release(u.Digest, keepUntil(u.UntilMs))
	}
}

// keepUntil is the store's cutoff at which a payload may go, if its window closes at untilMs.
func keepUntil(untilMs uint64) uint64 { return exchange.CutoffAt(untilMs + readSlackMs) }

// holdBack collects nothing until the entries up to last are counted. The process before may have
// vouched for a copy that looked dead until one of them came to use it.
func (q *uses) holdBack(last uint64) {
	q.counting.Wait()
	q.collectFrom, q.collectAfter = last, time.Now().Add(timeToPinAgain)
}

// moveHold changes the index that holdBack was given, and gives peers no more time.
func (q *uses) moveHold(last uint64) {
	q.counting.Wait()
	q.collectFrom = last
}

// forgetReplaced comes before the recount for a snapshot of index. It frees only what countAt would have by then, had the node applied the log.
func (q *uses) forgetReplaced(st *exchange.State, index uint64, members *ledger.Membership) {
	q.counting.Wait()
	if index < q.collectFrom || !time.Now().After(q.collectAfter) {
		return
	}
	q.counted.Store(0)
	held := members.HeldBy(q.self)
	q.payloads.ForgetAllBut(st.CutoffMs(), func(needed func(wire.Digest)) bool {
		q.eachUseOf(st, held.Has, parallel.Workers(), func(_ int, u exchange.Use) { needed(u.Digest) })
		return st.CheckIntact() == nil
	})
}

// recount starts again from a state that stands at index.
func (q *uses) recount(st *exchange.State, index uint64, members *ledger.Membership) {
	q.counting.Wait()
	q.members = members
	held := members.HeldBy(q.self)
	q.counted.Store(0)
	q.countedMs.Store(min(q.countedMs.Load(), st.ClockMs))
	// The state lists what is within its payload retention, so the rest is kept only for the reads that are under way.
	q.payloads.Recount(keepUntil(st.ClockMs), func(func(wire.Digest, uint32, uint64)) {
		// The state does not say which entry made a use, so any may have. A node asks whether it is
		// whole up to its readmission, and the snapshot that it is sent is usually of a later index.
		holders := make([]*payload.Holder, parallel.Workers())
		for i := range holders {
			holders[i] = q.payloads.NewHolder()
		}
		q.eachUseOf(st, held.Has, len(holders), func(worker int, u exchange.Use) { holders[worker].Hold(u.Exchange, u.Digest, u.Shard) })
		for _, holder := range holders {
			holder.Flush()
		}
	})
	q.erase(st.ErasedBeforeMs())
	if st.CheckIntact() == nil { // or the pass may have stopped short, and the node would seem to have all that it needs
		q.payloads.NoteLevel(st.Level)
		q.countedMs.Store(st.ClockMs)
		q.counted.Store(index)
	}
}

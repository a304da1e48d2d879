package admit

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lanternway/logitx/internal/wire"
)

// ReadLimits are the bounds of Reads.
type ReadLimits struct {
	// Turns is how many reads may work at once.
	Turns int
	// TurnLength is how long a read keeps its turn at most. One that takes longer is usually waiting for a disk.
	// It carries on without its turn, so that one stuck shard cannot stop the reads of all the others.
	TurnLength time.Duration
	// Wait is how long a read waits for a turn before it is refused.
	Wait time.Duration
	// Rest, if set, is told for how long a turn was held. The next read gets that turn only once it has returned.
	Rest func(worked time.Duration)
}

// Reads keeps the reads of versions to a part of a node's cores, so that the rest are free for receipts and for Raft.
//
// Like the sites at a Gate, each token has at most one read in the queue, and its others wait behind that one.
// So a token that reads little is served soon, however many reads another has sent.
type Reads struct {
	limits ReadLimits
	turns  *semaphore.Weighted

	mu      sync.Mutex
	waiting map[Holder]*waitingReads // only those that have a read waiting
}

type waitingReads struct {
	count int // guarded by Reads.mu
	// first is held by the read that is in the queue.
	first chan struct{}
}

// NewReads makes the admission of a node's reads.
func NewReads(limits ReadLimits) *Reads {
	return &Reads{limits: limits, turns: semaphore.NewWeighted(int64(limits.Turns)), waiting: map[Holder]*waitingReads{}}
}

// Do runs read in a turn, or returns a refusal that can be retried.
func (r *Reads) Do(ctx context.Context, holder Holder, read func(*Turn) error) error {
	if !r.turns.TryAcquire(1) && !r.awaitBriefly(ctx, holder) { // TryAcquire fails while anyone waits
		return wire.Refuse(wire.Overloaded, "this node has more reads than it can serve beside its uploads")
	}
	t := &Turn{reads: r, holder: holder}
	t.begin()
	defer t.end()
	return read(t)
}

// Turn belongs to the goroutine of one read.
type Turn struct {
	reads  *Reads
	holder Holder
	// expiry is running exactly while the read holds a turn.
	expiry *time.Timer
	began  time.Time
}

func (t *Turn) begin() {
	length := t.reads.limits.TurnLength
	t.began, t.expiry = time.Now(), time.AfterFunc(length, func() { t.reads.release(length) })
}

func (t *Turn) end() (held bool) {
	held = t.expiry.Stop()
	if held {
		t.reads.release(time.Since(t.began))
	}
	return held
}

func (r *Reads) release(worked time.Duration) {
	if r.limits.Rest == nil {
		r.turns.Release(1)
		return
	}
	go func() {
		r.limits.Rest(worked)
		r.turns.Release(1)
	}()
}

// Lend lets another read work while this one waits, as for a peer. Turns bound the use of processors, and a few
// reads that kept theirs over a round trip would hold up all the others on a node with cores to spare.
func (t *Turn) Lend(wait func()) {
	held := t.end()
	wait()
	if held {
		// The read has been admitted, so it goes past its token's other reads. No turn outlasts TurnLength and its rest, so this cannot hang.
		_ = t.reads.turns.Acquire(context.Background(), 1)
		t.begin()
	}
}

// Permit is for a read that takes a turn for each stretch of its work. Only the first can be refused.
func (r *Reads) Permit(ctx context.Context, holder Holder) func(again bool) (release func(), err error) {
	return func(again bool) (func(), error) {
		if again {
			_ = r.turns.Acquire(context.Background(), 1) // as in Lend
		} else if !r.turns.TryAcquire(1) && !r.awaitBriefly(ctx, holder) {
			return nil, wire.Refuse(wire.Overloaded, "this node has more reads than it can serve beside its uploads")
		}
		t := &Turn{reads: r, holder: holder}
		t.begin()
		return func() { t.end() }, nil
	}
}

// Permit is for one part of a read that holds the turn already. The part gives it up while it waits, and at its end.
func (t *Turn) Permit(again bool) (release func(), err error) {
	if again {
		_ = t.reads.turns.Acquire(context.Background(), 1) // as in Lend
		t.begin()
	}
	return func() {
		t.end()
		t.began = time.Time{} // so that Yield takes another
	}, nil
}

// shortestTurn is about the time of the cheapest read. Parts that take less share a turn, and its wait.
const shortestTurn = 100 * time.Microsecond

// Yield comes between the parts of a long read, which then waits for a turn as a new read of its token would.
// But it is refused only once ctx has ended, since the parts that are done would be wasted.
func (t *Turn) Yield(ctx context.Context) error {
	if time.Since(t.began) < shortestTurn {
		return nil
	}
	t.end()
	if !t.reads.await(ctx, t.holder) {
		return wire.Refuse(wire.Unavailable, "the request has ended")
	}
	t.begin()
	return nil
}

func (r *Reads) awaitBriefly(ctx context.Context, holder Holder) bool {
	ctx, cancel := context.WithTimeout(ctx, r.limits.Wait)
	defer cancel()
	return r.await(ctx, holder)
}

// await says whether it got a turn.
func (r *Reads) await(ctx context.Context, holder Holder) bool {
	own := r.join(holder)
	defer r.leave(holder, own)
	select {
	case own.first <- struct{}{}:
	case <-ctx.Done():
		return false
	}
	err := r.turns.Acquire(ctx, 1)
	<-own.first
	return err == nil
}

func (r *Reads) join(holder Holder) *waitingReads {
	r.mu.Lock()
	defer r.mu.Unlock()
	own := r.waiting[holder]
	if own == nil {
		own = &waitingReads{first: make(chan struct{}, 1)}
		r.waiting[holder] = own
	}
	own.count++
	return own
}

func (r *Reads) leave(holder Holder, own *waitingReads) {
	r.mu.Lock()
	defer r.mu.Unlock()
	own.count--
	if own.count == 0 {
		delete(r.waiting, holder)
	}
}

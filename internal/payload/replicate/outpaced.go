package replicate

import (
	"math"
	"time"

	"github.com/lanternway/logitx/internal/ledger/timing"
)

// What has been written to a connection cannot be taken back, and the kernel takes megabytes. So a link that is narrower
// than the load would hold seconds of pushes that the other nodes have made needless. If one of those nodes then failed,
// every receipt would wait behind them. Such a link is outpaced. Beyond what it has lately carried in outpacedAfter,
// it sends only the pushes that are needed. The peer fetches the rest.
const (
	// outpacedAfter is how much longer than the peer's disk explains a needless push may go unanswered.
	outpacedAfter = timing.Late
	// A push is needed if its save has not ended after neededAfter.
	neededAfter = timing.Heartbeat
	// A link is no longer outpaced once it has held nothing back for outpacedFor.
	outpacedFor = time.Second
)

// unanswered has the pushes that have gone out on one connection. It is guarded by link.mu.
type unanswered struct {
	byNumber map[uint64]sentPush
	// oldest is the lowest number in it, or next if there is none.
	oldest, next uint64
	bytes        int
}

type sentPush struct {
	waiter
	bytes int
	at    time.Time
}

func newUnanswered() *unanswered {
	return &unanswered{byNumber: map[uint64]sentPush{}, oldest: 1, next: 1}
}

func (u *unanswered) add(w waiter, bytes int) {
	u.byNumber[u.next] = sentPush{w, bytes, time.Now()}
	u.next++
	u.bytes += bytes
}

func (u *unanswered) take(number uint64) (_ sentPush, found bool) {
	p, found := u.byNumber[number]
	delete(u.byNumber, number)
	u.bytes -= p.bytes
	for ; u.oldest < u.next; u.oldest++ {
		if _, open := u.byNumber[u.oldest]; open {
			break
		}
	}
	return p, found
}

// isOutpaced says whether the oldest push is needless, and later than a disk with this report can have made it.
func (u *unanswered) isOutpaced(r Report) bool {
	oldest, open := u.byNumber[u.oldest]
	// It may wait for the commit before its own, and other connections bring the disk as much again.
	atTheDisk := 2*r.Sync + 2*r.PerMiB*time.Duration(u.bytes)>>20
	return open && oldest.saved.Load() && time.Since(oldest.at) > outpacedAfter+atTheDisk
}

// flow is what all connections of a link have under way. It is guarded by link.mu.
type flow struct {
	bytes int
	// carried counts the bytes that were answered up to carriedAt, each for less the older it is.
	carried   float64
	carriedAt time.Time
	heldAt    time.Time
}

func (f *flow) answered(bytes int) {
	now := time.Now()
	f.bytes -= bytes
	f.carried = f.carriedLately(now) + float64(bytes)
	f.carriedAt = now
}

func (f *flow) carriedLately(now time.Time) float64 {
	return f.carried * math.Exp(-float64(now.Sub(f.carriedAt))/float64(outpacedAfter))
}

// isFull says whether a connection that has sent these pushes must hold back all but those that are needed.
func (f *flow) isFull(sent *unanswered, r Report) bool {
	now := time.Now()
	full := sent.isOutpaced(r) || now.Sub(f.heldAt) < outpacedFor && float64(f.bytes) > f.carriedLately(now)
	if full {
		f.heldAt = now
	}
	return full
}

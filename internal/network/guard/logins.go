// Package guard bounds what a stranger can cost a node. Hundreds of clinics may share one address,
// so nothing here ever counts against a caller that has a valid token.
package guard

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

const (
	// failureCost paces an address to 20 failures a second, after freeFailures at once.
	failureCost  = 50 * time.Millisecond
	freeFailures = 100
	// MaxDelay is the longest that an answer is held; beyond it, unknown tokens are not looked into.
	MaxDelay    = time.Second
	maxHeld     = 4096
	reportEvery = time.Minute
)

// Logins slows down addresses that show unknown tokens. A token has 130 random bits, so this is not
// against guessing: it is because a quick answer only brings the next request sooner.
type Logins struct {
	seed maphash.Seed
	held atomic.Int64
	mu   sync.Mutex
	// A fixed table cannot be grown by an attacker. Addresses that collide share a pace.
	accounts [4096]struct{ paidAt, reportedAt time.Time }
}

// NewLogins starts with no failures.
func NewLogins() *Logins { return &Logins{seed: maphash.MakeSeed()} }

func (l *Logins) slot(remote string) uint64 {
	return maphash.Comparable(l.seed, subnetOf(remote)) % uint64(len(l.accounts))
}

// Flooding is true while an address fails faster than delays can pace it. Ask only about an unknown token.
func (l *Logins) Flooding(remote string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Until(l.accounts[l.slot(remote)].paidAt) >= MaxDelay
}

// Failed counts a failure. It returns how long to hold the answer, and whether it is time to log the address again.
func (l *Logins) Failed(remote string) (delay time.Duration, report bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	a, now := &l.accounts[l.slot(remote)], time.Now()
	if rested := now.Add(-freeFailures * failureCost); a.paidAt.Before(rested) {
		a.paidAt = rested
	}
	a.paidAt = a.paidAt.Add(failureCost)
	if report = now.Sub(a.reportedAt) >= reportEvery; report {
		a.reportedAt = now
	}
	return min(max(a.paidAt.Sub(now), 0), MaxDelay), report
}

// Hold delays an answer, which costs less than being asked again at once. With too many held already, it does not.
func (l *Logins) Hold(ctx context.Context, delay time.Duration) {
	defer l.held.Add(-1)
	if l.held.Add(1) <= maxHeld {
		pace.Sleep(ctx, delay)
	}
}

// Package guard bounds what a stranger can cost a node. Hundreds of clinics may share one address,
// so nothing here ever counts against a caller that has a valid token.
package guard

import (
	"hash/maphash"
	"net/netip"
	"sync"
	"time"
)

const (
	// failureCost paces an address to 20 failures a second, after freeFailures at once.
	failureCost  = 50 * time.Millisecond
	freeFailures = 100
	// maxDelay is the longest that a failure is held; beyond it, unknown tokens are not looked into.
	maxDelay    = time.Second
	reportEvery = time.Minute
)

// Logins slows down addresses that show unknown tokens. A token has 130 random bits, so this is not
// against guessing: it is because each unknown one costs a round of the ledger and is worth a line of log.
type Logins struct {
	seed maphash.Seed
	mu   sync.Mutex
	// A fixed table cannot be grown by an attacker. Addresses that collide share a pace.
	accounts [4096]struct{ paidAt, reportedAt time.Time }
}

// NewLogins starts with no failures.
func NewLogins() *Logins { return &Logins{seed: maphash.MakeSeed()} }

func (l *Logins) slot(remote string) uint64 {
	address, _ := netip.ParseAddrPort(remote) // any that cannot be parsed share a slot
	ip := address.Addr().Unmap()
	if ip.Is6() {
		subnet, _ := ip.Prefix(64) // one machine has the run of a /64
		ip = subnet.Addr()
	}
	return maphash.Comparable(l.seed, ip) % uint64(len(l.accounts))
}

// Flooding is true while an address fails faster than delays can pace it. Ask only about an unknown token.
func (l *Logins) Flooding(remote string) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Until(l.accounts[l.slot(remote)].paidAt) >= maxDelay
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
	return min(max(a.paidAt.Sub(now), 0), maxDelay), report
}

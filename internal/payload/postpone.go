package payload

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
)

// postponements are the cutoffs at which callers of Postpone have stopped collection.
type postponements struct {
	mu      sync.Mutex
	cutoffs []uint64
	// lowest is the least of them, or nil if there are none. A sweep reads it for every payload.
	lowest atomic.Pointer[uint64]
}

// Postpone keeps every payload that is referenced now until resume is called, however soon it is released. It covers
// the time between reading a list of payloads from the state and pinning them.
//
// What was already due is still collected, so calls that overlap without end cannot stop collection.
func (s *Store) Postpone() (resume func()) {
	p, cutoff := &s.postponed, s.cutoff.Load()
	p.change(func() { p.cutoffs = append(p.cutoffs, cutoff) })
	return sync.OnceFunc(func() {
		p.change(func() {
			i := slices.Index(p.cutoffs, cutoff)
			p.cutoffs = slices.Delete(p.cutoffs, i, i+1)
		})
	})
}

func (p *postponements) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	if len(p.cutoffs) == 0 {
		p.lowest.Store(nil)
	} else {
		p.lowest.Store(new(slices.Min(p.cutoffs)))
	}
}

// limit is the highest cutoff that collection may use.
func (p *postponements) limit() uint64 {
	if lowest := p.lowest.Load(); lowest != nil {
		return *lowest
	}
	return math.MaxUint64
}

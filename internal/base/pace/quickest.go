package pace

import (
	"sync"
	"time"
)

// quickestSpan is for how long at least a quick time is remembered.
const quickestSpan = 250 * time.Millisecond

// Quickest is the least of the recent times of some work. That is what the work takes when it meets no queue.
// Once the work stops, the last times stand. The zero value is ready, and gives 0.
type Quickest struct {
	mu sync.Mutex
	// current is the least since began, and before that of the span before.
	current, before time.Duration
	began           time.Time
}

// Add notes one time.
func (q *Quickest) Add(took time.Duration) {
	now := time.Now()
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.began.IsZero():
		q.before, q.current = took, took
		q.began = now
	case now.Sub(q.began) > quickestSpan:
		q.before, q.current = q.current, took
		q.began = now
	default:
		q.current = min(q.current, took)
	}
}

// Get returns the least recent time.
func (q *Quickest) Get() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return min(q.current, q.before)
}

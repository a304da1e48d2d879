package guard

import "sync/atomic"

// Hits counts how often a limit was reached, and remembers who reached it last. Whoever enforces a limit only counts,
// and something else reads the count at its own pace, so that a flood of requests cannot become a flood in the log.
type Hits struct {
	count atomic.Uint64
	last  atomic.Pointer[string]
}

// Add counts one hit. The caller is named by its address or its enrolled name, and never by anything that it sent.
func (h *Hits) Add(caller string) {
	h.last.Store(&caller)
	h.count.Add(1)
}

// Read returns the number of hits so far, and the caller of the last one.
func (h *Hits) Read() (count uint64, last string) {
	count = h.count.Load()
	if count > 0 {
		last = *h.last.Load()
	}
	return count, last
}

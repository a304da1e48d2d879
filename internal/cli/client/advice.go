package client

import (
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// adviceLasts is how long a client believes a node that has said that it is slow, unless it hears otherwise.
const adviceLasts = 4 * time.Second

// NoteAdvice takes what a node's answer says of its speed, and returns whether that is slow.
func (c *Client) NoteAdvice(node int, header http.Header) (slow bool) {
	if header.Get(wire.SlowHeader) == "" {
		c.slowUntil[node].Store(nil)
		return false
	}
	c.NoteSlow(node)
	return true
}

// NoteSlow takes a node's word that it is slow.
func (c *Client) NoteSlow(node int) { c.slowUntil[node].Store(new(time.Now().Add(adviceLasts))) }

// SaidSlow is true while the client believes such a word.
func (c *Client) SaidSlow(node int) bool {
	until := c.slowUntil[node].Load()
	return until != nil && time.Now().Before(*until)
}

// readTime is a moving mean of how long a version takes to read. Calls that overlap may lose each other's updates.
type readTime struct{ mean atomic.Int64 }

func (r *readTime) note(took time.Duration) {
	const reads = 16
	mean := r.mean.Load()
	if mean == 0 {
		mean = int64(took)
	}
	r.mean.Store(mean + (int64(took)-mean)/reads)
}

// overdueAfter is much longer than reads take at present, or 0 before the first.
func (r *readTime) overdueAfter() time.Duration {
	const factor = 4
	return factor * time.Duration(r.mean.Load())
}

// hedgeAfter is how long a read may take before the next node is asked too, given the client's usual wait for a silent node.
// A node takes a moment to find that it is slow, and the reads that it has by then would wait for seconds.
func (r *readTime) hedgeAfter(usual time.Duration) time.Duration {
	const least = 100 * time.Millisecond
	after := r.overdueAfter()
	if after == 0 || after > SilenceTimeout { // on a slow link, a second answer would only hold up the first
		return usual
	}
	return min(max(after, least), usual)
}

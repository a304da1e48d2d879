package replicate

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/ledger/health"
)

// A node is behind if it misses this many payloads that others have, and one of them for this long.
const (
	behindBy  = 256
	behindFor = 200 * time.Millisecond
	// levelAfter is how long a node must have been back before it counts that it is not behind.
	levelAfter = 5 * behindFor
)

type lag struct {
	behind atomic.Bool
	// returning is set while the node misses many payloads, and has not been level with its peers since it was last away.
	// Such a node has no recent sums either, unlike one that falls behind for a moment.
	returning atomic.Bool

	mu           sync.Mutex
	wasLevel     bool
	sampled      time.Time
	healthySince time.Time
	// awayAt is when the node was last not healthy, or had yet to catch up with the ledger. Until it has, it cannot know what it misses.
	awayAt  time.Time
	longest time.Duration
	// missing is the store's last answer, which stands until askAfter.
	missing  time.Duration
	askAfter time.Time
}

// RepairLag is for how long the oldest missing payload has been missing from this node while it was healthy,
// and the most that has been since New. A node is not healthy while it is fenced, paused or cut off from all.
func (c *Copies) RepairLag() (now, longest time.Duration) {
	_, healthy := c.cluster.Replica()
	follows := c.cluster.Follows() // before the count, which would otherwise be from the middle of the catching up
	cutOff, stats := c.cutOff(), c.store.Stats()
	missesMany := stats.Missing >= behindBy
	l := &c.lag
	l.mu.Lock()
	defer l.mu.Unlock()
	at := time.Now()
	paused := at.Sub(l.sampled) > silenceTimeout // watch asks at every heartbeat
	healthy = healthy && !paused && !cutOff
	if !healthy || !follows {
		l.awayAt = at
		l.wasLevel = false
	}
	if !healthy {
		l.healthySince = at
	} else {
		// The store goes through all that has gone missing at different times, which must not take the time of a node that is far behind.
		if !at.Before(l.askAfter) || !missesMany {
			l.missing = c.store.LongestMissing()
			l.askAfter = at.Add(min(20*time.Since(at), time.Second))
		}
		now = min(l.missing, at.Sub(l.healthySince))
	}
	l.behind.Store(now > behindFor && missesMany)
	l.wasLevel = l.wasLevel || at.Sub(l.awayAt) > levelAfter && !l.behind.Load()
	l.returning.Store(missesMany && !l.wasLevel)
	l.sampled, l.longest = at, max(l.longest, now)
	return now, l.longest
}

func (c *Copies) cutOff() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, l := range c.links {
		if l.health.Rank() != health.Silent {
			return false
		}
	}
	return len(c.links) > 0
}

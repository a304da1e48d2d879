package integrity

import (
	"sync/atomic"
	"time"
)

// DefaultScrubEvery is how often each of a node's files is checked on the disk.
const DefaultScrubEvery = 6 * time.Hour

// FirstScrubAfter is how old a new file is when it is first checked, for a scrub with this interval.
// Under load, most files do not live that long.
func FirstScrubAfter(every time.Duration) time.Duration { return min(10*time.Minute, every) }

// LastingAfter is for how long a file must fail to be read before the error is taken to last, for a scrub with this
// interval. The node then makes a new copy of what the file holds, and sets the file aside.
func LastingAfter(every time.Duration) time.Duration { return min(30*time.Second, every) }

// Counters say what one store has found of its disk since it was opened.
type Counters struct {
	// Damaged counts the times that what was read did not match its checksum.
	Damaged atomic.Int64
	// ReadErrors counts the times that the system returned an error in place of bytes.
	ReadErrors atomic.Int64
	// ScrubbedBytes is how much the scrub has read from the disk.
	ScrubbedBytes atomic.Int64
	// Failing is set while the store depends on a file that failed the scrub's last check, so that the node might not
	// be able to start again. The payload store counts its faulty copies instead.
	Failing atomic.Bool
}

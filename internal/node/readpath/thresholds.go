package readpath

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternway/logitx/internal/base/memory"
)

// Thresholds say from which length a shard's list is read by the paths for long lists. They change no answer's
// meaning. The zero value has the defaults; the lab lowers them, so that a few dozen sites reach those paths.
type Thresholds struct {
	// SentAsChanges is the length from which a reader that holds an earlier list is sent only what has changed.
	SentAsChanges int
	// Followed is the length from which a shard's sums and list are kept between reads, however much changes.
	Followed int
	// FollowedBytes is the memory that all the sums and lists that are kept may take together.
	FollowedBytes int64
	// AheadEvery is how often the node looks for shards to blend before their readers come.
	AheadEvery time.Duration
	// MemoryBytes is that of the machine, or of the control group.
	MemoryBytes int64
	// PageCacheBytes is how much of the payloads the machine can keep in memory. A store with more of them is cold.
	PageCacheBytes int64
}

func (t Thresholds) withDefaults() Thresholds {
	t.MemoryBytes = cmp.Or(t.MemoryBytes, memory.Total())
	return Thresholds{
		MemoryBytes:    t.MemoryBytes,
		SentAsChanges:  cmp.Or(t.SentAsChanges, fewestSentAsChanges),
		Followed:       cmp.Or(t.Followed, fewestFollowed),
		FollowedBytes:  cmp.Or(t.FollowedBytes, followedBytes),
		AheadEvery:     cmp.Or(t.AheadEvery, time.Second),
		PageCacheBytes: cmp.Or(t.PageCacheBytes, t.MemoryBytes/2, math.MaxInt64),
	}
}

// warmSumsBytes is the memory for sums and lists while the store is not cold, at a node that owns a share of the shards.
//
// Owners that are short of it divide the sums. When one then turns slow, the next blends all its shards from nothing, and under
// the load for which a zone has several nodes it never catches up. So those nodes take more, where the machine has it.
func (t Thresholds) warmSumsBytes(ownShare float64) int64 {
	const shareOfMemory = 16
	if t.FollowedBytes != followedBytes || ownShare == 0 || ownShare == 1 {
		return t.FollowedBytes
	}
	return max(t.FollowedBytes, t.MemoryBytes/shareOfMemory)
}

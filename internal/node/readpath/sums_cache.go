package readpath

import (
	"time"

	"github.com/lanternway/logitx/internal/consensus/blend"
)

// followedBytes has room for the lists and sums of about 45 shards of 20,000 sites.
const followedBytes = 448 << 20

// sumsCache keeps the sums and the list of a shard that changes little between two reads, so that the next version costs
// only what has changed. Such a shard is "followed". Sums and lists are up to 300 times the size of the labels,
// so they have a budget of their own, and a shard that loses them keeps its labels. Its methods need the caches' lock.
type sumsCache struct {
	recency
	mostBytes int64
	// fullAt is when it last had no room.
	fullAt time.Time
}

// isFollowed needs the caches' lock. It stays true while the holder of the turn has the sums.
func (s *cachedShard) isFollowed() bool { return s.inSums.isTaken() }

// keep is for a shard that is not followed. It follows the shard if there are sums, or if its version has a list.
func (c *sumsCache) keep(s *cachedShard, sums *blend.Twins) {
	var bytes int64
	if list := s.version.Load().list; list != nil {
		bytes += int64(list.Bytes())
	}
	if sums != nil {
		bytes += sums.Bytes()
	}
	if bytes != 0 {
		s.sums = sums
		s.inSums = c.add(s, bytes)
	}
	if !c.hasRoom() {
		c.fullAt = time.Now()
	}
	c.evictDownTo(c.mostBytes)
}

// evictDownTo stops following the shards that were used longest ago.
func (c *sumsCache) evictDownTo(bytes int64) {
	for c.bytes > bytes {
		c.stopFollowing(c.oldest())
	}
}

// stopFollowing leaves a shard only its labels.
func (c *sumsCache) stopFollowing(s *cachedShard) {
	c.remove(&s.inSums)
	if s.sums != nil {
		s.sums.Release()
		s.sums = nil
	}
	if v := s.version.Load(); v != nil && v.list != nil {
		bare := *v
		bare.list = nil
		s.version.Store(&bare)
	}
}

// hasRoom says whether a shard that nobody has asked for may be followed.
func (c *sumsCache) hasRoom() bool { return float64(c.bytes) < roomForUnread*float64(c.mostBytes) }

// The methods below take the lock.

// hasSums is also true while a reader has taken them.
func (c *caches) hasSums(key cacheKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.labels.byKey[key]
	return s != nil && s.isFollowed() && (s.sums != nil || len(s.turn) > 0)
}

// hasRoomForSums says whether there is room for those of a shard that nobody has asked for.
func (c *caches) hasRoomForSums() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sums.hasRoom()
}

// roomForSums is how much memory those may take.
func (c *caches) roomForSums() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(roomForUnread*float64(c.sums.mostBytes)) - c.sums.bytes
}

func (c *caches) mostSumsBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sums.mostBytes
}

// mayFollow is hasRoomForSums, but is also true of a shard that is followed already.
func (c *caches) mayFollow(key cacheKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.labels.byKey[key]
	return s != nil && s.isFollowed() || c.sums.hasRoom()
}

// wouldKeep says whether sums would have lasted until now, had they been kept with a version. A student who goes through
// more shards than fit would otherwise pay for the sums of each, and find none of them again.
func (c *caches) wouldKeep(v *sharedVersion) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	count := int64(c.sums.order.Len())
	if count == 0 || c.sums.bytes+c.sums.bytes/count <= c.sums.mostBytes {
		return true // one more fits
	}
	return c.sums.oldest().version.Load().madeAt < v.madeAt
}

// resizeSums changes that budget.
func (c *caches) resizeSums(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sums.mostBytes = bytes
	c.sums.evictDownTo(bytes)
}

// takeSums is for a key of forGivenLists. It does not wait for the turn, and returns nil if the turn's holder has them.
func (c *caches) takeSums(key cacheKey) (sums *blend.Twins) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.labels.byKey[key]; s != nil && s.sums != nil {
		sums, s.sums = s.sums, nil
		c.sums.remove(&s.inSums)
	}
	return sums
}

package readpath

import "time"

// isOutgrown says whether the sums of all this node's shards have lately not fitted. It stays true when dividing them has
// made room, or the node would fill that room with sums that it then has to drop again.
func (c *caches) isOutgrown() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.sums.hasRoom() || time.Since(c.sums.fullAt) < coldLasts
}

// stopFollowing leaves alone a shard whose sums a reader has taken.
func (c *caches) stopFollowing(key cacheKey) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.labels.byKey[key]; s != nil && s.sums != nil {
		c.sums.stopFollowing(s)
	}
}

package readpath

const (
	// cachedLabelBytes holds the labels of 12,000 shards of the usual shape. A reader who goes through more than fit finds none of them.
	cachedLabelBytes = 256 << 20
	// overheadBytes is what a shard takes in the cache with no labels.
	overheadBytes = 512
)

// labelCache keeps the last version that was made under each key, so that a version is blended only once.
// Its methods need the caches' lock.
type labelCache struct {
	recency
	byKey map[cacheKey]*cachedShard
}

// find makes the shard if it is not there.
func (c *labelCache) find(key cacheKey) *cachedShard {
	s := c.byKey[key]
	if s == nil {
		s = &cachedShard{key: key, turn: make(chan struct{}, 1)}
		s.inLabels = c.add(s, 0)
		c.byKey[key] = s
	}
	c.touch(s.inLabels)
	return s
}

// charge counts the version that a shard has now, in place of the one before.
func (c *labelCache) charge(s *cachedShard) {
	const bytesPerExactByte = 1.5 // an exact label has two bytes, and its compact form at most one more
	bytes := int64(overheadBytes)
	if labels := s.version.Load().labels; labels != nil {
		bytes += int64(bytesPerExactByte * float64(len(labels.Exact)))
	}
	c.bytes += bytes - s.inLabels.bytes
	s.inLabels.bytes = bytes
}

func (c *labelCache) isOverfull() bool { return c.bytes > cachedLabelBytes }

func (c *labelCache) evictOldest() *cachedShard {
	s := c.oldest()
	c.remove(&s.inLabels)
	delete(c.byKey, s.key)
	return s
}

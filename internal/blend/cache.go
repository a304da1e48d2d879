package blend

import (
	"container/list"
	"hash/maphash"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// fewestKeptMembers is the size from which a pool is worth keeping. Its totals are the size of eight payloads.
	fewestKeptMembers = 8
	// manyUploads cost so much to blend that their pools are kept before they have proved useful.
	manyUploads = 256
)

// Cache keeps the labels of the shards read most recently, and the sums of their large pools. A read of a shard that has changed
// then fetches only the hospitals, the small pools, and the uploads that have joined or left a large pool.
// It compares lists, never version numbers, so nothing in it can go stale.
//
// Sixteen pools are fifty times the size of the labels that they lead to. So that they cannot crowd the labels out,
// pools have half of the memory at most, and are evicted apart from their shards.
type Cache struct {
	maxBytes int64
	seeds    [2]maphash.Seed

	mu        sync.Mutex
	shards    map[uint64]*list.Element // of *shard, in recent
	recent    list.List                // of *shard; the most recently used is first
	withPools list.List                // of *shard, in the same order: those that have pools
	bytes     int64                    // of labels and pools together
	poolBytes int64
}

// shard is the last version that was blended under a key.
type shard struct {
	key uint64

	// These are under the cache's lock. A read takes the pools away while it uses them, so eviction never has to wait for one.
	labelBytes int64
	poolBytes  int64
	pools      [maxVoices]*voice // by seat
	inPools    *list.Element     // in withPools; nil if there are no pools

	// mu makes the reads of this shard take turns, and guards the rest.
	mu      sync.Mutex
	labels  *Labels // nil before the first read
	inputs  inputs  // what the labels were made from
	number  uint64
	uploads int
}

// inputs identifies all that a version's labels depend on.
type inputs struct {
	shape    wire.Shape
	halfLife uint32
	// listHash takes the place of a copy of the list, which would be larger than the labels. Its seeds are random and secret.
	listHash [2]uint64
}

// NewCache returns a cache that holds about maxBytes at most.
func NewCache(maxBytes int64) *Cache {
	return &Cache{
		maxBytes: maxBytes,
		seeds:    [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()},
		shards:   map[uint64]*list.Element{},
	}
}

// Blend returns the same labels as the function Blend. The key names the exchange and shard, and number is
// the version's. Calls for one key take turns. Nothing that the uploads point to is kept.
func (c *Cache) Blend(key, number uint64, shape wire.Shape, halfLife uint32, uploads []Upload, fetch Fetch) (*Labels, error) {
	b, err := newBlending(shape, halfLife, uploads)
	if err != nil {
		return nil, err
	}
	defer b.release()
	wanted := inputs{shape: shape, halfLife: halfLife}
	for i, seed := range c.seeds {
		wanted.listHash[i] = maphash.Bytes(seed, b.list.data)
	}

	s := c.use(key)
	s.mu.Lock()
	if s.labels != nil && s.inputs == wanted {
		defer s.mu.Unlock()
		return s.labels, nil
	}
	sameRule := s.inputs.shape == shape && s.inputs.halfLife == halfLife
	if sameRule && number < s.number && s.number-number > uint64(len(uploads)/2) {
		// A look far back must not cost the readers of the newest version their sums, or their turn.
		s.mu.Unlock()
		return Blend(shape, halfLife, uploads, fetch)
	}
	defer s.mu.Unlock()

	pools := c.takePools(s)
	if sameRule {
		b.voices = pools
	}
	b.formVoices()
	if err := b.gather(fetch); err != nil {
		return nil, err
	}
	keepsPools := len(uploads) >= manyUploads || s.changedLittle(uploads)
	s.labels = b.labels()
	s.inputs = wanted
	s.number = number
	s.uploads = len(uploads)

	var kept [maxVoices]*voice
	if keepsPools {
		kept = b.takeLargePools()
	}
	c.store(s, kept)
	return s.labels, nil
}

// changedLittle says whether sums would have saved at least half of this read's work. They are of no use where most uploads
// change between two reads. The answer affects only the cost, so it can trust the version numbers.
func (s *shard) changedLittle(uploads []Upload) bool {
	fresh := 0
	for i := range uploads {
		if uploads[i].Version > s.number {
			fresh++
		}
	}
	gone := s.uploads - (len(uploads) - fresh)
	return s.labels != nil && 2*(fresh+gone) <= len(uploads)
}

// takeLargePools removes the pools that are worth keeping from a blending that is finished.
func (b *blending) takeLargePools() (pools [maxVoices]*voice) {
	for s, members := range b.members {
		if len(members) >= fewestKeptMembers {
			pools[s] = b.voices[s]
			pools[s].remember(b.list, members)
			b.voices[s] = nil
		}
	}
	return pools
}

// use returns the shard under key, which becomes the most recently used.
func (c *Cache) use(key uint64) *shard {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.shards[key]
	if !ok {
		e = c.recent.PushFront(&shard{key: key})
		c.shards[key] = e
	}
	c.recent.MoveToFront(e)
	return e.Value.(*shard)
}

func (c *Cache) takePools(s *shard) [maxVoices]*voice {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.removePools(s)
}

// removePools needs the cache's lock.
func (c *Cache) removePools(s *shard) [maxVoices]*voice {
	pools := s.pools
	if s.inPools != nil {
		c.withPools.Remove(s.inPools)
	}
	c.bytes -= s.poolBytes
	c.poolBytes -= s.poolBytes
	s.pools = [maxVoices]*voice{}
	s.poolBytes = 0
	s.inPools = nil
	return pools
}

// evictPools needs the cache's lock.
func (c *Cache) evictPools(s *shard) {
	for _, pool := range c.removePools(s) {
		if pool != nil {
			pool.release()
		}
	}
}

// store gives pools to s, whose lock is held and which has none. It records the size of s, and evicts what no longer fits.
func (c *Cache) store(s *shard, pools [maxVoices]*voice) {
	const (
		bytesPerLabel = 2 + 1 // an exact label and a compact one
		overheadBytes = 768
	)
	labelBytes := int64(overheadBytes + bytesPerLabel*s.inputs.shape.Values())
	var poolBytes int64
	for _, pool := range pools {
		if pool != nil {
			poolBytes += pool.bytes()
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.shards[s.key]; !ok || e.Value != s {
		return // evicted while in use
	}
	c.bytes += labelBytes - s.labelBytes + poolBytes
	c.poolBytes += poolBytes
	s.labelBytes = labelBytes
	s.poolBytes = poolBytes
	s.pools = pools
	if poolBytes != 0 {
		s.inPools = c.withPools.PushFront(s)
	}

	for c.poolBytes > c.maxBytes/2 {
		c.evictPools(c.withPools.Back().Value.(*shard))
	}
	for c.bytes > c.maxBytes {
		last := c.recent.Remove(c.recent.Back()).(*shard)
		delete(c.shards, last.key)
		c.evictPools(last)
		c.bytes -= last.labelBytes
	}
}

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
	// manyUploads cost so much to blend that their voices are kept before they have proved useful.
	manyUploads = 256
)

// Cache keeps the labels of the shards read most recently, and the voices of those that change little between two reads.
// A read then fetches only the uploads that have come or gone, and those of small pools.
// It compares lists, never version numbers, so nothing in it can go stale.
//
// Sixteen pools are nearly fifty times the size of the labels that they lead to. So that they cannot crowd the labels out,
// voices have half of the memory at most, and are evicted apart from their shards.
type Cache struct {
	maxBytes int64
	seeds    [2]maphash.Seed

	mu         sync.Mutex
	shards     map[uint64]*list.Element // of *shard, in recent
	recent     list.List                // of *shard; the most recently used is first
	withVoices list.List                // of *shard, in the same order: those that have voices
	bytes      int64                    // of labels and voices together
	voiceBytes int64
}

// shard is the last version that was blended under a key.
type shard struct {
	key uint64

	// These are under the cache's lock. A read takes the voices away while it uses them, so eviction never has to wait for one.
	labelBytes   int64
	voiceBytes   int64
	voices       [seatCount]*voice // by seat
	inWithVoices *list.Element     // in withVoices; nil if there are no voices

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
	return c.BlendLending(key, number, shape, halfLife, uploads, fetch, func(wait func()) { wait() })
}

// BlendLending is Blend, but has lend run its wait for another call with the same key.
func (c *Cache) BlendLending(key, number uint64, shape wire.Shape, halfLife uint32, uploads []Upload, fetch Fetch, lend func(wait func())) (*Labels, error) {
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
	if !s.mu.TryLock() {
		lend(s.mu.Lock)
	}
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

	voices := c.takeVoices(s)
	if sameRule {
		b.voices = voices
	}
	b.formVoices()
	if err := b.gather(fetch); err != nil {
		return nil, err
	}
	keepsVoices := len(uploads) >= manyUploads || s.changedLittle(uploads)
	s.labels = b.labels()
	s.inputs = wanted
	s.number = number
	s.uploads = len(uploads)

	var kept [seatCount]*voice
	if keepsVoices {
		kept = b.takeVoicesToKeep()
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

// takeVoicesToKeep removes the voices that are worth keeping from a blending that is finished.
// Those are the ones that take about as much memory as their payloads, or less.
func (b *blending) takeVoicesToKeep() (voices [seatCount]*voice) {
	for s, members := range b.members {
		if len(members) == 1 || len(members) >= fewestKeptMembers {
			voices[s] = b.voices[s]
			voices[s].remember(b.list, members)
			b.voices[s] = nil
		}
	}
	return voices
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

func (c *Cache) takeVoices(s *shard) [seatCount]*voice {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.removeVoices(s)
}

// removeVoices needs the cache's lock.
func (c *Cache) removeVoices(s *shard) [seatCount]*voice {
	voices := s.voices
	if s.inWithVoices != nil {
		c.withVoices.Remove(s.inWithVoices)
	}
	c.bytes -= s.voiceBytes
	c.voiceBytes -= s.voiceBytes
	s.voices = [seatCount]*voice{}
	s.voiceBytes = 0
	s.inWithVoices = nil
	return voices
}

// evictVoices needs the cache's lock.
func (c *Cache) evictVoices(s *shard) {
	for _, v := range c.removeVoices(s) {
		if v != nil {
			v.release()
		}
	}
}

// store gives voices to s, whose lock is held and which has none. It records the size of s, and evicts what no longer fits.
func (c *Cache) store(s *shard, voices [seatCount]*voice) {
	const (
		bytesPerLabel = 2 + 1 // an exact label and a compact one
		overheadBytes = 768
	)
	labelBytes := int64(overheadBytes + bytesPerLabel*s.inputs.shape.Values())
	var voiceBytes int64
	for _, v := range voices {
		if v != nil {
			voiceBytes += v.bytes()
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.shards[s.key]; !ok || e.Value != s {
		return // evicted while in use
	}
	c.bytes += labelBytes - s.labelBytes + voiceBytes
	c.voiceBytes += voiceBytes
	s.labelBytes = labelBytes
	s.voiceBytes = voiceBytes
	s.voices = voices
	if voiceBytes != 0 {
		s.inWithVoices = c.withVoices.PushFront(s)
	}

	for c.voiceBytes > c.maxBytes/2 {
		c.evictVoices(c.withVoices.Back().Value.(*shard))
	}
	for c.bytes > c.maxBytes {
		last := c.recent.Remove(c.recent.Back()).(*shard)
		delete(c.shards, last.key)
		c.evictVoices(last)
		c.bytes -= last.labelBytes
	}
}

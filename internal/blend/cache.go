package blend

import (
	"container/list"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// manyVoices cost so much to blend that their sums are kept before they have proved useful.
const manyVoices = 256

// Cache keeps the labels and sums of the shards read most recently, so that a read pays only for what has changed.
// It compares voices, never version numbers, so nothing in it can go stale.
type Cache struct {
	maxBytes int64

	mu     sync.Mutex
	shards map[uint64]*list.Element // of *shard
	recent list.List                // the most recently used is first
	bytes  int64
}

// shard is the last version that was blended under a key.
type shard struct {
	key   uint64
	bytes int64 // as counted in the cache; under its lock

	mu       sync.Mutex
	number   uint64
	shape    wire.Shape
	halfLife uint32
	sums     *sums   // may be nil
	labels   *Labels // nil if sums and voices are of no use
	voices   kept
}

// NewCache returns a cache that holds about maxBytes at most.
func NewCache(maxBytes int64) *Cache {
	return &Cache{maxBytes: maxBytes, shards: map[uint64]*list.Element{}}
}

// Blend returns the same labels as the function Blend. The key names the exchange and shard, and number is
// the version's. Calls for one key take turns. The voices are not kept.
func (c *Cache) Blend(key, number uint64, shape wire.Shape, halfLife uint32, voices []Voice, fetch Fetch) (*Labels, error) {
	base, err := check(shape, halfLife, voices)
	if err != nil {
		return nil, err
	}
	s := c.use(key)
	s.mu.Lock()
	if s.shape != shape || s.halfLife != halfLife {
		s.shape, s.halfLife, s.labels = shape, halfLife, nil
	}
	gone, fresh, cheaper := s.difference(voices)
	if !cheaper && s.labels != nil && number < s.number {
		// A look far back must not cost the readers of the newest version their sums, or their turn.
		s.mu.Unlock()
		return Blend(shape, halfLife, voices, fetch)
	}
	defer s.mu.Unlock()
	changes := len(gone) + len(fresh)
	if cheaper && changes == 0 {
		return s.labels, nil
	}
	defer c.account(s)
	s.labels = nil
	// A payload that left the version long ago may have been reclaimed.
	if !cheaper || s.sums == nil || s.sums.mix(gone, subtract, fetch) != nil {
		s.dropSums()
		s.sums, fresh = newSums(shape, halfLife, base), voices
	}
	s.sums.rebase(base)
	if err := s.sums.mix(fresh, add, fetch); err != nil {
		s.dropSums()
		return nil, err
	}
	s.number, s.labels = number, s.sums.labels()
	s.voices.set(voices, shape.Classes)
	// Sums are four times the size of labels, and of no use where most voices change between two reads.
	if paid := cheaper && 2*changes <= len(voices); !paid && len(voices) < manyVoices {
		s.dropSums()
	}
	return s.labels, nil
}

func (s *shard) dropSums() {
	if s.sums != nil {
		spareSums.Put(s.sums)
		s.sums = nil
	}
}

var positions = sync.Pool{New: func() any { return map[uint64]int{} }}

// difference returns what to subtract and add to arrive at voices, if that costs less than starting again.
func (s *shard) difference(voices []Voice) (gone, fresh []Voice, cheaper bool) {
	if s.labels == nil {
		return nil, nil, false
	}
	// In a stable order most voices stay at the same place, and only the rest need looking up.
	moved := positions.Get().(map[uint64]int)
	defer positions.Put(moved)
	clear(moved)
	old := &s.voices
	stays := make([]bool, len(old.heads))
	for i := range old.heads {
		if stays[i] = i < len(voices) && old.same(i, &voices[i]); !stays[i] {
			moved[old.heads[i].version] = i
		}
	}
	var added []int
	for i := range voices {
		if i < len(stays) && old.same(i, &voices[i]) {
			continue
		}
		if at, ok := moved[voices[i].Version]; ok && !stays[at] && old.same(at, &voices[i]) {
			stays[at] = true
		} else {
			added = append(added, i)
		}
	}
	removed := len(stays) - (len(voices) - len(added))
	if changes := removed + len(added); changes > 0 && changes >= len(voices) {
		return nil, nil, false
	}
	gone, fresh = make([]Voice, 0, removed), make([]Voice, 0, len(added))
	for i := range stays {
		if !stays[i] {
			gone = append(gone, old.voice(i))
		}
	}
	for _, i := range added {
		fresh = append(fresh, voices[i])
	}
	return gone, fresh, true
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

// account records the size of s, whose lock is held, and evicts what no longer fits.
func (c *Cache) account(s *shard) {
	const bytesPerLabel, overheadBytes = 2 + 1, 512 // an exact label and a compact one
	size := int64(overheadBytes + bytesPerLabel*s.shape.Values() + s.voices.bytes())
	if s.sums != nil {
		size += 8 * int64(len(s.sums.totals))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e, ok := c.shards[s.key]; !ok || e.Value != s {
		return // evicted while in use
	}
	c.bytes += size - s.bytes
	s.bytes = size
	for c.bytes > c.maxBytes && c.recent.Len() > 0 {
		last := c.recent.Remove(c.recent.Back()).(*shard)
		delete(c.shards, last.key)
		c.bytes -= last.bytes
	}
}

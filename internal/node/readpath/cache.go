package readpath

import (
	"cmp"
	"container/list"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// cachedLabelBytes holds the labels of 12,000 shards of the usual shape. A reader who goes through more than fit finds none of them.
	cachedLabelBytes = 256 << 20
	// followedBytes has room for the lists and sums of about 45 shards of 20,000 sites.
	followedBytes = 448 << 20
	// overheadBytes is what a shard takes in the cache with no labels.
	overheadBytes = 512
)

// shardCache keeps what has been worked out for the shards that were read most recently.
//
// It always keeps a shard's labels, so a version is blended only once. For a shard that changes little between two reads
// it also keeps the sums and the list, so that the next version costs only what has changed. Such a shard is "followed".
// Sums and lists are up to 300 times the size of the labels, so they have a budget of their own and are evicted first.
type shardCache struct {
	mu                              sync.Mutex
	byKey                           map[cacheKey]*cachedShard
	recent                          list.List // of *cachedShard; the most recently used is first
	followed                        list.List // of those that have sums or a list, in the same order
	labelBytes                      int64
	followedBytes, maxFollowedBytes int64
}

type cacheKey struct {
	// state names the very object in memory. A state that is reset, or restored from a snapshot, has new ones,
	// so a version number always means the same version here. It is zero for forGivenLists.
	state           weak.Pointer[exchange.Exchange]
	exchange, shard uint32
	purpose         purpose
}

// A purpose keeps apart the readers of one shard who would only get in each other's way.
type purpose uint8

const (
	// forLabels is for the readers of the newest version's labels, with or without its list.
	forLabels purpose = iota
	// forListAlone keeps the readers of a long list from depending on payloads, which may be slow to fetch, or lost.
	forListAlone
	// forGivenLists is for the lists that come whole from a peer, from an export or from an earlier version.
	// On a cold store, the sums that serve all nodes are kept under it too.
	forGivenLists
	// forLateLists keeps those who are far behind from moving the sums that serve all nodes back and forth.
	forLateLists
)

func (k shardKey) forGivenLists() cacheKey {
	return cacheKey{exchange: k.exchange, shard: k.shard, purpose: forGivenLists}
}

type cachedShard struct {
	key cacheKey
	// version is nil before the first read. It is stored only under the cache's lock.
	version atomic.Pointer[sharedVersion]
	// turn is held while the next version is worked out. The readers who wait for it share the result.
	turn chan struct{}

	// The rest is guarded by the cache's lock.

	// sums is nil, or has exactly the uploads of version. Whoever has the turn takes it away, so eviction never has to wait.
	sums                      *blend.Twins
	inRecent, inFollowed      *list.Element // nil if it is not in that list
	labelBytes, followedBytes int64
}

// A sharedVersion never changes, so all the readers of a version use the same one.
type sharedVersion struct {
	number     uint64
	generation uint32
	rule       wire.Rule
	classes    int
	receipts   int
	labels     *blend.Labels    // nil for forListAlone, and once the version has been superseded
	list       *wire.SharedList // nil unless the shard is followed
	// inputs is set only for forGivenLists, where the number proves nothing.
	inputs wire.Digest
	// madeAt is since the process began. It affects only costs.
	madeAt time.Duration
	// The labels have a checksum of their own. storedHeadChecksum covers the numbers and inputs.
	storedHeadChecksum checksum.Sum
	storedListChecksum uint32
}

var processBegan = time.Now()

func (v *sharedVersion) age() time.Duration { return time.Since(processBegan) - v.madeAt }

// withChecksums must be called before the version is shared.
func (v *sharedVersion) withChecksums() *sharedVersion {
	v.madeAt = cmp.Or(v.madeAt, time.Since(processBegan))
	v.storedHeadChecksum = v.headChecksum()
	if v.list != nil {
		v.storedListChecksum = v.list.Checksum()
	}
	return v
}

func (v *sharedVersion) headChecksum() checksum.Sum {
	return checksum.Of(0, v.inputs[:]).With(v.number, uint64(v.generation), uint64(v.rule), uint64(v.classes), uint64(v.receipts))
}

// intact says whether the version is still as it was checksummed. It must be asked before each use, since no peer ever
// compares what is in the cache. A version that is not intact is treated as absent, and so is made again.
// Of the list it tests what has changed after version since.
func (v *sharedVersion) intact(since uint64) bool {
	return v.storedHeadChecksum == v.headChecksum() && (v.labels == nil || v.labels.Intact()) &&
		(v.list == nil || since == withoutList || v.storedListChecksum == v.list.Checksum() && v.list.IntactSince(since))
}

// withoutList is later than every version.
const withoutList = math.MaxUint64

// isFollowable says whether a later version has so few changes that it should be made from those. A version adds
// one receipt at most. More changes would take as long as the whole list, and as much memory, for which they reserve none.
func (v *sharedVersion) isFollowable(later uint64) bool {
	return later-v.number <= uint64(v.receipts/2+1)
}

// isNear says whether the version's sums would save at least half of the work of blending a list.
// The answer affects only costs, so it can trust the version numbers.
func (v *sharedVersion) isNear(uploads []blend.Upload) bool {
	fresh := 0
	for i := range uploads {
		if uploads[i].Version > v.number {
			fresh++
		}
	}
	gone := v.receipts - (len(uploads) - fresh) // negative only for a list from before v
	return v.number != 0 && 2*(fresh+max(gone, -gone)) <= len(uploads)
}

// find returns the shard under key, which becomes the most recently used.
func (c *shardCache) find(key cacheKey) *cachedShard {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findLocked(key)
}

func (c *shardCache) findLocked(key cacheKey) *cachedShard {
	s := c.byKey[key]
	if s == nil {
		s = &cachedShard{key: key, turn: make(chan struct{}, 1)}
		s.inRecent = c.recent.PushFront(s)
		c.byKey[key] = s
	}
	c.recent.MoveToFront(s.inRecent)
	if s.inFollowed != nil {
		c.followed.MoveToFront(s.inFollowed)
	}
	return s
}

// peek returns the version under key, or nil, and does not count as a use.
func (c *shardCache) peek(key cacheKey) *sharedVersion {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.byKey[key]; s != nil {
		return s.version.Load()
	}
	return nil
}

// hasSums is also true while a reader has taken them.
func (c *shardCache) hasSums(key cacheKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached := c.byKey[key]
	return cached != nil && cached.inFollowed != nil && (cached.sums != nil || len(cached.turn) > 0)
}

// takeSums is for a key of forGivenLists. It does not wait for the turn, and returns nil if the turn's holder has them.
func (c *shardCache) takeSums(key cacheKey) (sums *blend.Twins) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.byKey[key]; s != nil && s.sums != nil {
		sums, s.sums = s.sums, nil
		c.unlist(s)
	}
	return sums
}

// offer is store for a sweep, which does not hold the turn, and for a key of forGivenLists. Such sums compare the list
// that they are given with their own, so it does not matter whose are kept. They are nil if they could not be made.
func (c *shardCache) offer(key cacheKey, number uint64, receipts int, sums *blend.Twins) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.findLocked(key); s.sums == nil {
		c.storeLocked(s, (&sharedVersion{number: number, receipts: receipts}).withChecksums(), sums)
	}
}

// spareBytes is what is left of the budget for followed shards.
func (c *shardCache) spareBytes() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.maxFollowedBytes - c.followedBytes
}

// resize changes that budget.
func (c *shardCache) resize(bytes int64) {
	c.mu.Lock()
	c.maxFollowedBytes = bytes
	c.mu.Unlock()
	c.evictDownTo(bytes)
}

// evictDownTo stops following the shards that were used longest ago.
func (c *shardCache) evictDownTo(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.followedBytes > bytes {
		c.stopFollowing(c.followed.Back().Value.(*cachedShard))
	}
}

// mayFollow says whether there is room for the sums of a shard that nobody has asked for.
func (c *shardCache) mayFollow(key cacheKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	cached := c.byKey[key]
	return cached != nil && cached.inFollowed != nil || float64(c.followedBytes) < roomForUnread*float64(c.maxFollowedBytes)
}

// wouldKeep says whether sums would have lasted until now, had they been kept with a version. A student who goes through
// more shards than fit would otherwise pay for the sums of each, and find none of them again.
func (c *shardCache) wouldKeep(v *sharedVersion) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	count := int64(c.followed.Len())
	if count == 0 || c.followedBytes+c.followedBytes/count <= c.maxFollowedBytes {
		return true // one more fits
	}
	return c.followed.Back().Value.(*cachedShard).version.Load().madeAt < v.madeAt
}

// take gives the holder of a shard's turn its version and its sums. Either may be nil.
// A read that fails does not give the sums back, since they are half changed.
func (c *shardCache) take(s *cachedShard) (*sharedVersion, *blend.Twins) {
	c.mu.Lock()
	defer c.mu.Unlock()
	sums := s.sums
	s.sums = nil
	return s.version.Load(), sums
}

// store is for the holder of a shard's turn. It evicts what no longer fits.
func (c *shardCache) store(s *cachedShard, v *sharedVersion, sums *blend.Twins) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.storeLocked(s, v, sums)
}

func (c *shardCache) storeLocked(s *cachedShard, v *sharedVersion, sums *blend.Twins) {
	const labelBytesPerExactByte = 1.5 // an exact label has two bytes, and its compact form at most one more
	labelBytes := int64(overheadBytes)
	if v.labels != nil {
		labelBytes += int64(labelBytesPerExactByte * float64(len(v.labels.Exact)))
	}
	var followedBytes int64
	if v.list != nil {
		followedBytes += int64(v.list.Bytes())
	}
	if sums != nil {
		followedBytes += sums.Bytes()
	}

	c.unlist(s)
	s.sums = nil
	s.version.Store(v)
	if s.inRecent == nil {
		return // it was evicted while in use, and serves only those who have it already
	}
	c.labelBytes += labelBytes - s.labelBytes
	s.labelBytes = labelBytes
	if followedBytes != 0 {
		s.sums = sums
		s.followedBytes = followedBytes
		s.inFollowed = c.followed.PushFront(s)
		c.followedBytes += followedBytes
	}

	for c.followedBytes > c.maxFollowedBytes {
		c.stopFollowing(c.followed.Back().Value.(*cachedShard))
	}
	for c.labelBytes > cachedLabelBytes {
		last := c.recent.Remove(c.recent.Back()).(*cachedShard)
		last.inRecent = nil
		delete(c.byKey, last.key)
		c.labelBytes -= last.labelBytes
		c.stopFollowing(last)
	}
}

// dropSuperseded forgets the labels of versions that are no longer the newest, and the sums that are too far behind
// to be of use. On a busy cluster that is nearly all of them. It is called under the terms of State.View.
func (c *shardCache) dropSuperseded(state *exchange.State) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, s := range c.byKey {
		v := s.version.Load()
		e := s.key.state.Value()
		if v == nil || s.key.purpose == forGivenLists {
			continue
		}
		// Nobody finds the shards of an exchange object that has been replaced, as it is when its settings change.
		if e != nil && int(e.ID) < len(state.Exchanges) && state.Exchanges[e.ID] == e {
			if newest := e.NewestNumber(s.key.shard); newest == v.number || s.inFollowed != nil && v.isFollowable(newest) {
				continue
			}
		}
		c.stopFollowing(s)
		if v.labels != nil {
			s.version.Store((&sharedVersion{number: v.number, receipts: v.receipts, madeAt: v.madeAt}).withChecksums())
			c.labelBytes -= s.labelBytes - overheadBytes
			s.labelBytes = overheadBytes
		}
	}
}

// tidyCache gives back the memory that is of no more use, until ctx ends.
func (n *Path) tidyCache(ctx context.Context) {
	const roundsOfPastRows = 10
	for round := 1; pace.Sleep(ctx, time.Second); round++ {
		_ = n.panics.Run("the tidying of the cache", func() { // the cache keeps to its budget without this
			n.state.View(n.cache.dropSuperseded)
			if round%roundsOfPastRows == 0 {
				n.pastRows.forget()
			}
		})
	}
}

// takeIntact is the cache's take, without a version that has changed since it was made.
func (n *Path) takeIntact(s *cachedShard, since uint64) (*sharedVersion, *blend.Twins) {
	v, sums := n.cache.take(s)
	if v != nil && !v.intact(min(since, v.number)) {
		n.ReportBadMemory(s.key.shard)
		return nil, nil
	}
	return v, sums
}

// unlist takes a shard out of the budget for followed shards. It needs the cache's lock.
func (c *shardCache) unlist(s *cachedShard) {
	if s.inFollowed != nil {
		c.followed.Remove(s.inFollowed)
	}
	c.followedBytes -= s.followedBytes
	s.inFollowed = nil
	s.followedBytes = 0
}

// stopFollowing leaves a shard only its labels. It needs the cache's lock.
func (c *shardCache) stopFollowing(s *cachedShard) {
	c.unlist(s)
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

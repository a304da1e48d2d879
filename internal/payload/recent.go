package payload

import (
	"hash/crc32"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternway/logitx/internal/base/memory"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// recentFor is how long a content stays, and how long after the last read new ones are taken in. So the memory is
	// in use only during a storm of uploads that somebody reads.
	recentFor = time.Minute
	// MaxRecentBytes is as much as a recentLink can address.
	MaxRecentBytes = recentAlign << linkOffsetBits

	// Memory is taken and given up in blocks, the oldest first.
	recentBlockBytes = 4 << 20
	// A content is preceded by digest [32] | size u32 | checksum u32, and that begins a cache line.
	recentHeaderBytes = 32 + 4 + 4
	recentAlign       = 64

	// The index has a bucket of one cache line for every recentBytesPerBucket, which is ample for contents of a kilobyte or more.
	bucketLinks          = 8
	recentBytesPerBucket = 8 << 10
)

// A recentLink is 0, or serial | tag | offset: the serial of a block, some bits of a digest, and where its header is.
// Serials rise, so the least link of a bucket is its oldest.
type recentLink uint64

const (
	linkOffsetBits = 26
	linkTagBits    = 10
	// lastSerial is reached after a petabyte of uploads. No more contents are taken in then, until the next start.
	lastSerial = 1<<(64-linkOffsetBits-linkTagBits) - 1
)

func (l recentLink) offset() int    { return int(l%(1<<linkOffsetBits)) * recentAlign }
func (l recentLink) tag() uint64    { return uint64(l) >> linkOffsetBits % (1 << linkTagBits) }
func (l recentLink) serial() uint64 { return uint64(l) >> (linkOffsetBits + linkTagBits) }

func tagOf(d *wire.Digest) uint64 { return le.Uint64(d[8:]) % (1 << linkTagBits) }

// recent keeps the contents that were written last, unpacked, and lends them to blends where they lie. Reading one from
// the page cache and unpacking it costs ten times as much as adding it up, and each is added several times.
//
// It has only contents that have matched their digests, and is only a cache. Nothing but a blend asks it, so it never
// makes a node claim a payload that its disk lacks. A nil one has nothing.
type recent struct {
	// memory is outside the heap, where it would let as much garbage pile up again.
	memory []byte
	// readAt is when a blend last asked, after began; or 0.
	readAt atomic.Int64
	began  time.Time

	mu      sync.Mutex
	buckets [][bucketLinks]recentLink // nil until the first content
	blocks  []recentBlock
	// inUse has the indices of blocks, the oldest first. The last is being filled, and has filled bytes.
	inUse, free []int
	filled      int
	serials     uint64
}

type recentBlock struct {
	// serial is 0 while the block is free. A link to an earlier use of the block, which could lead into a content, has another.
	serial uint64
	// pins counts the contents that are being copied in, or are lent out. It rises only under the lock.
	pins    atomic.Int32
	addedAt time.Time
}

// newRecent returns nil if so few bytes are of no use, or cannot be had.
func newRecent(bytes int64) *recent {
	blocks := int(min(bytes, MaxRecentBytes) / recentBlockBytes)
	if blocks < 2 {
		return nil
	}
	mapped, err := memory.Map(blocks * recentBlockBytes)
	if err != nil {
		return nil
	}
	r := &recent{memory: mapped, began: time.Now(), blocks: make([]recentBlock, blocks)}
	for i := range blocks {
		r.free = append(r.free, i)
	}
	runtime.AddCleanup(r, memory.Unmap, mapped) // a batch keeps r alive for as long as it has contents
	return r
}

// contentChecksum is made before a content is compared with its digest, and from then on stands for that digest.
// Of the two usual polynomials, this is the one that Go computes with the widest instructions.
func contentChecksum(d *wire.Digest, content []byte) uint32 {
	return crc32.Update(le.Uint32(d[16:]), crc32.IEEETable, content)
}

// isWanted says whether contents are worth adding.
func (r *recent) isWanted() bool {
	if r == nil {
		return false
	}
	readAt := time.Duration(r.readAt.Load())
	return readAt != 0 && time.Since(r.began)-readAt < recentFor
}

func (r *recent) bucketOf(d *wire.Digest) *[bucketLinks]recentLink {
	return &r.buckets[le.Uint64(d[:])%uint64(len(r.buckets))]
}

// add copies a content that has matched its digest since it had this checksum.
func (r *recent) add(d *wire.Digest, content []byte, checksum uint32) {
	at, block := r.reserve(recentHeaderBytes + len(content))
	if block == nil {
		return
	}
	defer block.pins.Add(-1)
	header := le.AppendUint32(le.AppendUint32(append(r.memory[at:at], d[:]...), uint32(len(content))), checksum)
	copy(r.memory[at+len(header):], content)

	r.mu.Lock()
	defer r.mu.Unlock()
	bucket := r.bucketOf(d)[:]
	bucket[slices.Index(bucket, slices.Min(bucket))] = recentLink((block.serial<<linkTagBits|tagOf(d))<<linkOffsetBits | uint64(at/recentAlign))
}

// reserve returns some room and its block, which it has pinned; or no block.
func (r *recent) reserve(bytes int) (at int, block *recentBlock) {
	if bytes > recentBlockBytes/2 {
		return 0, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if (len(r.inUse) == 0 || r.filled+bytes > recentBlockBytes) && !r.beginBlock() {
		return 0, nil
	}
	index := r.inUse[len(r.inUse)-1]
	at, block = index*recentBlockBytes+r.filled, &r.blocks[index]
	r.filled += (bytes + recentAlign - 1) / recentAlign * recentAlign
	block.pins.Add(1)
	return at, block
}

// beginBlock needs the lock. It never waits for a reader.
func (r *recent) beginBlock() bool {
	if r.buckets == nil {
		r.buckets = make([][bucketLinks]recentLink, len(r.memory)/recentBytesPerBucket)
	}
	if r.serials == lastSerial || len(r.free) == 0 && !r.freeOldest(0) {
		return false
	}
	index := r.free[len(r.free)-1]
	r.free = r.free[:len(r.free)-1]
	r.inUse = append(r.inUse, index)
	r.filled = 0
	r.serials++
	r.blocks[index].serial = r.serials
	r.blocks[index].addedAt = time.Now()
	return true
}

// freeOldest frees the oldest block that is not pinned, if it has at least this age. It needs the lock.
func (r *recent) freeOldest(age time.Duration) bool {
	i := slices.IndexFunc(r.inUse, func(index int) bool { return r.blocks[index].pins.Load() == 0 })
	if i < 0 || time.Since(r.blocks[r.inUse[i]].addedAt) < age {
		return false
	}
	if i == len(r.inUse)-1 {
		r.filled = recentBlockBytes // the block before it is full
	}
	r.blocks[r.inUse[i]].serial = 0
	r.free = append(r.free, r.inUse[i])
	r.inUse = slices.Delete(r.inUse, i, i+1)
	return true
}

// expire gives the memory of old contents back to the system.
func (r *recent) expire() {
	for freed := r != nil; freed; {
		r.mu.Lock()
		freed = r.freeOldest(recentFor)
		if freed {
			memory.Discard(r.memory[r.free[len(r.free)-1]*recentBlockBytes:][:recentBlockBytes])
		}
		r.mu.Unlock()
	}
}

// lend fills in those contents of a batch that are here.
func (r *recent) lend(b *Batch, digests []wire.Digest) {
	if r == nil {
		return
	}
	r.readAt.Store(int64(max(time.Since(r.began), 1)))
	b.lender = r
	links := slices.Grow(b.links[:0], len(digests))[:len(digests)]
	clear(links)
	r.mu.Lock()
	for i := 0; i < len(digests) && r.buckets != nil; i++ {
		memory.Prefetch(r.bucketOf(&digests[i])[:])
	}
	for i := 0; i < len(digests) && r.buckets != nil; i++ {
		for _, link := range r.bucketOf(&digests[i]) {
			if link > links[i] && link.tag() == tagOf(&digests[i]) && link.offset() < len(r.memory) && r.blockOf(link).serial == link.serial() {
				links[i] = link
			}
		}
		if links[i] != 0 {
			r.blockOf(links[i]).pins.Add(1)
			memory.Prefetch(r.memory[links[i].offset():][:recentAlign])
		}
	}
	r.mu.Unlock()
	b.links = links

	for i, link := range links {
		entry := r.memory[link.offset():]
		if link == 0 || wire.Digest(entry) != digests[i] {
			continue
		}
		if size := int(le.Uint32(entry[32:])); recentHeaderBytes+size <= len(entry) {
			b.Contents[i] = entry[recentHeaderBytes:][:size:size]
			b.seals[i] = batchSeal{covered: b.Contents[i], checksum: le.Uint32(entry[36:])}
		}
	}
}

func (r *recent) blockOf(link recentLink) *recentBlock {
	return &r.blocks[link.offset()/recentBlockBytes]
}

// takeBack ends a loan.
func (r *recent) takeBack(links []recentLink) {
	for _, link := range links {
		if link != 0 {
			r.blockOf(link).pins.Add(-1)
		}
	}
}

// forget has the next blend read a payload from the disk.
func (r *recent) forget(d *wire.Digest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.buckets != nil {
		clear(r.bucketOf(d)[:])
	}
}

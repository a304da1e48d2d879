package payload

import (
	"hash/crc32"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

// A Batch holds the contents of several payloads at once, so that a blend can add them up side by side.
type Batch struct {
	// Contents is nil at each payload that has not been obtained yet.
	Contents []wire.Content

	seals []batchSeal
	// memory is in use up to its length.
	memory []byte
}

// A batchSeal is the checksum of some bytes that end with a content.
type batchSeal struct {
	covered  []byte
	checksum uint32
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// NewBatch has room for so many payloads. The caller should call Release.
func NewBatch(count int) *Batch {
	b := batches.Get().(*Batch)
	b.Contents = slices.Grow(b.Contents[:0], count)[:count]
	b.seals = slices.Grow(b.seals[:0], count)[:count]
	return b
}

// Release lets another batch use the memory of the contents.
func (b *Batch) Release() {
	clear(b.Contents)
	clear(b.seals)
	b.memory = b.memory[:0]
	batches.Put(b)
}

// take never moves what it has given out before.
func (b *Batch) take(bytes int) []byte {
	if cap(b.memory)-len(b.memory) < bytes {
		b.memory = make([]byte, 0, max(2*cap(b.memory), bytes))
	}
	start := len(b.memory)
	b.memory = b.memory[:start+bytes]
	return b.memory[start : start+bytes : start+bytes]
}

// Set copies a content that has been checked.
func (b *Batch) Set(i int, content []byte) {
	own := b.take(len(content))
	b.seals[i] = batchSeal{own, crc32.Checksum(content, castagnoli)}
	copy(own, content)
	b.Contents[i] = own
}

// Intact says whether the contents are still as they were obtained. Asked after their use, it shows a bit that flipped meanwhile.
func (b *Batch) Intact() bool {
	return !slices.ContainsFunc(b.seals, func(s batchSeal) bool { return crc32.Checksum(s.covered, castagnoli) != s.checksum })
}

// ReadInto is ViewEarly for place i of a batch. A payload that is stored as it is stays where it was read, under its record's checksum.
func (s *Store) ReadInto(b *Batch, i int, d wire.Digest) error {
	record, err := s.readWhole(d, b.take)
	if err != nil {
		return s.viewUnsynced(d, func(content []byte) { b.Set(i, content) })
	}
	stored := record[headerBytes:]
	return Unpack(stored, func(content []byte) {
		if wasPacked := len(content) > 0 && &content[0] != &stored[0]; wasPacked {
			b.memory = b.memory[:len(b.memory)-len(record)]
			b.Set(i, content)
			return
		}
		b.Contents[i] = content
		b.seals[i] = batchSeal{record[markBytes+checksumBytes:], le.Uint32(record[markBytes:])}
	})
}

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

	digests []wire.Digest
	seals   []batchSeal
	// memory is in use up to its length.
	memory []byte
	// links has an element for each payload if there is a lender.
	lender *recent
	links  []recentLink
}

// A batchSeal is the contentChecksum of a content, or the checksum of the record that ends with it.
type batchSeal struct {
	covered  []byte
	checksum uint32
	ofRecord bool
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// ReadBatch is ViewEarly for several payloads. It returns the indices of those that this node cannot give.
// The caller must release the batch, and must not change the digests until then.
func (s *Store) ReadBatch(digests []wire.Digest) (b *Batch, lacking []int) {
	b = batches.Get().(*Batch)
	b.digests = digests
	b.Contents = slices.Grow(b.Contents[:0], len(digests))[:len(digests)]
	b.seals = slices.Grow(b.seals[:0], len(digests))[:len(digests)]
	s.recent.lend(b, digests)
	for i := range digests {
		if b.Contents[i] == nil && s.readInto(b, i) != nil {
			lacking = append(lacking, i)
		}
	}
	return b, lacking
}

// Release lets others use the memory of the contents.
func (b *Batch) Release() {
	if b.lender != nil {
		b.lender.takeBack(b.links)
	}
	clear(b.Contents)
	clear(b.seals)
	*b = Batch{Contents: b.Contents, seals: b.seals, memory: b.memory[:0], links: b.links}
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
	b.seals[i] = batchSeal{covered: own, checksum: contentChecksum(&b.digests[i], content)}
	copy(own, content)
	b.Contents[i] = own
}

// Intact says whether the contents are still as they were obtained. Asked after their use, it shows a bit that flipped meanwhile.
func (b *Batch) Intact() bool {
	intact := true
	for i, s := range b.seals {
		if s.ofRecord && s.checksum == crc32.Checksum(s.covered, castagnoli) || !s.ofRecord && s.checksum == contentChecksum(&b.digests[i], s.covered) {
			continue
		}
		intact = false
		if b.lender != nil {
			b.lender.forget(&b.digests[i])
		}
	}
	return intact
}

// readInto leaves a payload that is stored as it is where it was read, under its record's checksum.
func (s *Store) readInto(b *Batch, i int) error {
	d := b.digests[i]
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
		b.seals[i] = batchSeal{covered: record[markBytes+checksumBytes:], checksum: le.Uint32(record[markBytes:]), ofRecord: true}
	})
}

package payload

import (
	"slices"
	"time"
)

// A disk serves its requests roughly in turn. On a store that is larger than memory, hundreds of readers may each be
// waiting for it, and every step of every sync would then wait for all of them. So reads that are likely to need a busy
// disk queue here instead, where writes pass them by. Reads from the page cache, or from a disk that keeps up, do not.
const (
	// maxColdReads keep a disk busy, and take one of 3,000 operations a second 5 ms.
	maxColdReads = 16
	// A segment is cold from a read that has taken slowRead, until quickReadsToWarm in a row have not.
	slowRead         = time.Millisecond
	quickReadsToWarm = 64
)

// inTurn runs a read of the segment g.
func (s *Store) inTurn(g *segment, read func()) {
	cold := g.coldness.Load() > 0
	if cold {
		s.coldReads <- struct{}{}
		defer func() { <-s.coldReads }()
	}
	began := time.Now()
	read()
	if time.Since(began) >= slowRead {
		g.coldness.Store(quickReadsToWarm)
	} else if cold {
		g.coldness.Add(-1)
	}
}

// aroundBytes take a disk of 125 MiB/s no longer than one of its 3,000 operations a second.
const aroundBytes = 32 << 10

// readAround brings a cold record's neighbours into the page cache with it. Payloads that were written together are
// mostly replaced together, and are then read to be taken out of their sums. While many uploads arrive, the disk's bytes are theirs.
func (s *Store) readAround(g *segment, offset uint32, bytes int) {
	if g.coldness.Load() <= 0 || bytes >= aroundBytes || s.Load.Heavy() {
		return
	}
	buffer := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buffer)
	before := int(offset % aroundBytes)
	size := aroundBytes + bytes // the last neighbour is whole too, if it is of the same size
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	_, _ = g.reader.ReadAt(*buffer, int64(offset)-int64(before)) // the read of the record itself reports what matters
}

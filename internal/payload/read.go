package payload

import (
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/wire"
)

var readBuffers = sync.Pool{New: func() any { return new([]byte) }}

// View calls use with a payload's bytes, checked, which are valid only during the call.
// A payload that turns out to be damaged is missing from then on.
func (s *Store) View(d wire.Digest, use func(data []byte)) error {
	buffer := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buffer)
	for {
		e := s.table.get(&d)
		if e.segment == 0 {
			return ErrMissing
		}
		g := s.segments.get(e.segment)
		if g == nil {
			continue // moved or reclaimed just now
		}
		*buffer = slices.Grow((*buffer)[:0], int(e.bytes()))[:e.bytes()]
		if s.read(g, d, e.offset, *buffer) {
			use((*buffer)[headerBytes:])
			return nil
		}
		if s.ctx.Err() != nil {
			return ErrClosed
		}
	}
}

// read fills b with the record of d at offset. If that fails, the table no longer points there.
func (s *Store) read(g *segment, d wire.Digest, offset uint32, b []byte) bool {
	g.readers.RLock()
	if g.reader == nil {
		g.readers.RUnlock()
		return false
	}
	n, err := g.reader.ReadAt(b, int64(offset))
	g.readers.RUnlock()
	if r, ok := parseRecord(b[:n], offset); ok && r.digest == d && r.bytes() == len(b) {
		return true
	}
	// A bad stretch of disk holds thousands of records; one line for the file is enough.
	if s.lose(d, g, offset) && !g.damaged.Swap(true) {
		s.options.Log.Warn("a payload is damaged; it will be fetched from a peer if it is still needed",
			"file", s.path(g.mark, segmentKind), "offset", offset, "error", err)
	}
	return false
}

package payload

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// unsynced says where in a chunk the record of a payload lies that is waiting for its sync.
type unsynced struct {
	chunk        *chunk
	start, bytes uint32
}

// whereabouts says where a chunk's records can be read before their sync. It is guarded by the queue's lock.
//
// A file system may overwrite the memory that it is given to write. So the records are read from the chunk until the
// write begins, from nowhere while it lasts, and from the segment's file afterwards.
type whereabouts struct {
	handedOver bool
	// segment is nil until the write has succeeded, and offset is then where the chunk begins.
	segment *segment
	offset  uint32
}

// ViewEarly is View, but also finds a payload that is still waiting for its sync. That spares the readers of a node
// with a slow disk a fetch from a peer. Success does not show that this node has stored the payload.
func (s *Store) ViewEarly(d wire.Digest, use func(data []byte)) error {
	if s.View(d, use) == nil {
		return nil
	}
	return s.viewUnsynced(d, use)
}

// viewUnsynced is for a payload that View has just failed to give.
func (s *Store) viewUnsynced(d wire.Digest, use func(data []byte)) error {
	buffer := readBuffers.Get().(*[]byte)
	defer readBuffers.Put(buffer)
	if s.readUnsynced(d, buffer) && Matches(d, (*buffer)[headerBytes:]) {
		return Unpack((*buffer)[headerBytes:], use)
	}
	// A commit enters its payloads in the table before they stop being unsynced, so this finds one that was just synced.
	return s.View(d, use)
}

// readUnsynced fills record with that of d. A failure says nothing about the disk: the commit reports those.
func (s *Store) readUnsynced(d wire.Digest, record *[]byte) (found bool) {
	q := &s.queue
	q.mu.Lock()
	u, found := q.unsynced[d]
	if !found {
		q.mu.Unlock()
		return false
	}
	where := u.chunk.whereabouts
	*record = slices.Grow((*record)[:0], int(u.bytes))[:u.bytes]
	if !where.handedOver {
		copy(*record, u.chunk.data[u.start:])
	}
	q.mu.Unlock()
	if where.segment == nil {
		return !where.handedOver
	}
	g := where.segment
	g.readers.RLock()
	defer g.readers.RUnlock()
	return g.reader != nil && readRecord(g.reader, d, where.offset+u.start, *record) == nil
}

func (q *queue) move(c *chunk, to whereabouts) {
	q.mu.Lock()
	defer q.mu.Unlock()
	c.whereabouts = to
}

// forgetUnsynced must be called before a chunk is used again.
func (q *queue) forgetUnsynced(c *chunk) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for i := range c.records {
		delete(q.unsynced, c.records[i].digest)
	}
}

package payload

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

// A disk's operations are scarcer than its bytes, so whoever needs many records reads neighbours together.

const (
	// A standard disk moves 44 kB in the time of one more operation, so a gap of up to skippedBytes is read through.
	skippedBytes = 32 << 10
	// stretchBytes are one operation of such a disk, wherever in a page they begin.
	stretchBytes = 256<<10 - pageBytes
	// MostReadTogetherBytes hold a shard of a thousand usual payloads. Any further ones are left to be read one by one.
	MostReadTogetherBytes = 8 << 20
)

// located is a payload, and where it lay when it was looked up.
type located struct {
	digest wire.Digest
	entry
	// index is its place in the caller's list.
	index int
	// data is nil until the record has been read, and has matched its checksum.
	data []byte
	// sought says that the read had to wait for the disk.
	sought bool
}

func (r *located) end() int64 { return int64(r.offset) + r.bytes() }

// locate leaves out the payloads that are resident or absent.
func (s *Store) locate(digests []wire.Digest) (found []located) {
	room := int64(MostReadTogetherBytes)
	for i, e := range s.table.appendAll(nil, digests) {
		if e.segment != 0 && e.resident == 0 && room > 0 {
			room -= e.bytes()
			found = append(found, located{digest: digests[i], entry: e, index: i})
		}
	}
	return found
}

// InDiskOrder gives the indices of those of count payloads that are here, in the order in which they lie on the disk.
func (s *Store) InDiskOrder(count int, digest func(i int) *wire.Digest) []uint32 {
	places, order := make([]uint64, count), make([]uint32, 0, count)
	s.InGroups(count, digest, func(i int) {
		if e := s.table.get(digest(i)); e.segment != 0 {
			places[i], order = uint64(e.segment)<<32|uint64(e.offset), append(order, uint32(i))
		}
	})
	slices.SortFunc(order, func(a, b uint32) int { return cmp.Compare(places[a], places[b]) })
	return order
}

// A stretch is records of one segment, in order, that one operation should read.
type stretch []located

// bytes leaves out the gaps.
func (st stretch) bytes() (total int64) {
	for i := range st {
		total += st[i].bytes()
	}
	return total
}

// stretchesOf sorts records into the disk's order, and divides them. The stretches share their memory.
func stretchesOf(records []located) (stretches []stretch) {
	slices.SortFunc(records, func(a, b located) int {
		return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.offset, b.offset))
	})
	for len(records) > 0 {
		first, count := &records[0], 1
		for ; count < len(records); count++ {
			last, next := &records[count-1], &records[count]
			if next.segment != first.segment || int64(next.offset) > last.end()+skippedBytes || next.end() > int64(first.offset)+stretchBytes {
				break
			}
		}
		stretches, records = append(stretches, records[:count]), records[count:]
	}
	return stretches
}

var stretchBuffers = sync.Pool{New: func() any { return new([stretchBytes]byte) }}

// readStretch puts the records into room, which has at least st.bytes. It passes over any that is in doubt: an ordinary read
// finds out why, and has it repaired. It does not compare them with their digests.
func (g *segment) readStretch(st stretch, room []byte) {
	start := int64(st[0].offset)
	span := room[:st[0].bytes()]
	if len(st) > 1 {
		buffer := stretchBuffers.Get().(*[stretchBytes]byte)
		defer stretchBuffers.Put(buffer)
		span = buffer[:st[len(st)-1].end()-start]
	}
	g.readers.RLock()
	defer g.readers.RUnlock()
	if g.reader == nil {
		return
	}
	began := time.Now()
	if n, _ := g.reader.ReadAt(span, start); n < len(span) {
		return
	}
	// The page cache gives a byte in less than a nanosecond.
	sought := time.Since(began) > seekTime+time.Duration(len(span))
	for i := range st {
		r := &st[i]
		data := room[:r.bytes():r.bytes()]
		room = room[len(data):]
		copy(data, span[int64(r.offset)-start:])
		if r.isIn(data) {
			r.data, r.sought = data, sought
		}
	}
}

// isIn says whether data is the record, and matches its checksum.
func (r *located) isIn(data []byte) bool {
	parsed, ok := parseRecord(data, 0)
	return ok && parsed.digest == r.digest && parsed.bytes() == len(data)
}

// compareStretch compares with their digests the records that have been read, unless this process has done so before.
func (s *Store) compareStretch(st stretch) {
	CompareEach(len(st), func(i int) (*wire.Digest, []byte) {
		if st[i].data == nil || st[i].matchesDigest {
			return nil, nil
		}
		return &st[i].digest, st[i].data[headerBytes:]
	}, func(i int, checksum uint32) {
		st[i].matchesDigest = s.noteMatch(st[i].digest, st[i].segment, st[i].offset, contentSum(checksum))
	})
}

// isGood says whether a record has been read, and has matched its digest.
func (r *located) isGood() bool { return r.data != nil && r.matchesDigest }

// A TurnReader gives a list of payloads one after another, from memory if they are resident. When it has to read one,
// it also reads those that lie beside it. It belongs to one goroutine.
type TurnReader struct {
	store   *Store
	digests []wire.Digest
	// places has, by index, the payloads that have neighbours in the list.
	places []placeInStretch
	// memory is nil until a stretch has been read, and then in use up to its length.
	memory *[]byte
}

// turnMemories spare a node that a peer catches up from as much garbage as it sends.
var turnMemories = sync.Pool{New: func() any { return new([]byte) }}

// take never moves what it has given out before.
func (t *TurnReader) take(bytes int) []byte {
	if t.memory == nil {
		t.memory = turnMemories.Get().(*[]byte)
	}
	return takeFrom(t.memory, bytes)
}

// Release ends the reader's use.
func (t *TurnReader) Release() {
	if t.memory != nil {
		*t.memory = (*t.memory)[:0]
		turnMemories.Put(t.memory)
		t.memory = nil
	}
}

type placeInStretch struct {
	record *located
	// unread points at nil once the stretch has been read.
	unread *stretch
}

// isCatchingUp says whether a peer is asking for payloads in the order in which they came, and finding them side by side.
// Sorting would scatter those that it wants next, and take the disk from it. The records must be in the disk's order.
func isCatchingUp(records []located, stretches int) bool {
	const fewest, leastPerStretch = 128, 8
	changes := 0
	for i := 1; i < len(records); i++ {
		if records[i].group != records[i-1].group {
			changes++
		}
	}
	return len(records) >= fewest && len(records) >= leastPerStretch*stretches && 2*changes > len(records)
}

// ReadInTurn reads nothing yet.
func (s *Store) ReadInTurn(digests []wire.Digest) *TurnReader {
	t := &TurnReader{store: s, digests: digests, places: make([]placeInStretch, len(digests))}
	found := s.locate(digests)
	stretches := stretchesOf(found)
	if isCatchingUp(found, len(stretches)) {
		s.NoteStorm()
	}
	for _, st := range stretches {
		for i := 0; len(st) > 1 && i < len(st); i++ {
			t.places[st[i].index] = placeInStretch{&st[i], &st}
		}
	}
	return t
}

// ViewStored is the store's, for the payload at an index. Success does not show that the copy on the disk can be read.
func (t *TurnReader) ViewStored(i int, use func(stored []byte)) error {
	s, place := t.store, t.places[i]
	if place.record == nil {
		if s.viewResident(t.digests[i], use) {
			return nil
		}
		return s.ViewStored(t.digests[i], use)
	}
	if st, g := *place.unread, s.segments.get(place.record.segment); st != nil && g != nil {
		*place.unread = nil
		s.inTurn(g, func() { g.readStretch(st, t.take(int(st.bytes()))) })
		s.compareStretch(st)
	}
	if !place.record.isGood() {
		return s.ViewStored(t.digests[i], use)
	}
	use(place.record.data[headerBytes:])
	place.record.data = nil
	return nil
}

package state

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// mostBatchBytes is the size from which a save is written as sorted files. A batch lies whole in memory, and Pebble
// panics at one of 4 GiB. Tests lower it.
var mostBatchBytes = 16 << 20

// mostBytesInMemory, as estimated by bulkBytes, still fit in a batch with any number of classes.
const mostBytesInMemory = 128 << 20

const (
	memTableBytes      = 32 << 20
	mostUnflushedBytes = 4 * memTableBytes
	unflushedPoll      = 5 * time.Millisecond
)

// usualRowBytes is about what a slot or an archived row takes in a batch, with a dozen classes.
const usualRowBytes = 100

// A rowWriter is a batch, or sorted files. Kinds must come in rising order. Within a kind the deleted ranges come first,
// rising and apart, and then each key once, in rising order. A range deletes only what was there before the save.
type rowWriter interface {
	Set(key, value []byte, _ *pebble.WriteOptions) error
	Delete(key []byte, _ *pebble.WriteOptions) error
	DeleteRange(start, end []byte, _ *pebble.WriteOptions) error
}

// Save writes the changes that lead up to a position, all or none. It need not sync them. They are those of the state from Load.
func (s *Store) Save(c *exchange.Changes, at Position) error {
	last := s.db.head.Load()
	h := head{Format: format, Position: at, Meta: c.Meta, Archived: last.Archived + uint64(c.Archived.Len()), FiledAlikeFrom: last.FiledAlikeFrom, Gaps: last.Gaps}
	if h.FiledAlikeFrom == nil && c.Meta.Level >= wire.Level1 {
		h.FiledAlikeFrom = new(h.Archived)
	}
	h.Checksum = h.withOwn(c.Checksum)
	small := &edits{values: map[string][]byte{}}
	if err := editSmallRows(small, c, h); err != nil {
		return err
	}
	if err := s.write(small.bytes+bulkBytes(c), func(to rowWriter) error { return writeChanges(to, c, small, last.Archived) }); err != nil {
		return err
	}
	s.db.head.Store(&h)
	for _, f := range slices.Backward(c.Forgotten) { // an exchange's last covers its others
		s.free(f)
	}
	if c.Checksum == (exchange.Checksum{}) {
		return s.db.sumRowsMadeByHand()
	}
	return nil
}

// write carries out all that fill writes, which is about so many bytes, or none of it.
func (s *Store) write(bytes int, fill func(rowWriter) error) error {
	for tries := 0; bytes > mostBatchBytes; tries++ {
		err := s.db.ingest(fill)
		if _, ofTheDisk := errors.AsType[syscall.Errno](err); !ofTheDisk && !errors.Is(err, errNotAdopted) {
			return err
		}
		// A disk that is full or failing must not end the node. Pebble keeps a batch in memory, and tries again by itself.
		if bytes <= mostBytesInMemory {
			break
		}
		if tries == 0 {
			s.log.Warn("a large save of the state has failed, and will be tried again", "error", err)
		}
		if !pace.Sleep(s.abandoned, backgroundErrorGap) {
			return errors.Join(ErrAbandoned, err)
		}
	}
	b := s.db.NewBatchWithSize(bytes)
	defer b.Close()
	if err := fill(b); err != nil {
		return err
	}
	return s.db.commit(b)
}

// commit first waits while too much is unflushed. Pebble would do that itself, but nothing could end its wait on a full disk.
func (d *database) commit(b *pebble.Batch) error {
	for d.Metrics().MemTable.Size > mostUnflushedBytes {
		if !pace.Sleep(d.abandoned, unflushedPoll) {
			return ErrAbandoned
		}
	}
	return b.Commit(pebble.NoSync)
}

// bulkBytes estimates the windows, the slots and the archived rows. With the most classes they take twenty times as much.
func bulkBytes(c *exchange.Changes) int {
	bytes := 4096 + usualRowBytes*(c.Slots.Len()+c.Archived.Len()+c.ExpiredSlots())
	for _, w := range c.Windows {
		bytes += (payloadBytes + 1) * len(w.Payloads)
	}
	return bytes
}

func writeChanges(to rowWriter, c *exchange.Changes, small *edits, archivedBefore uint64) error {
	keys := slices.Sorted(maps.Keys(small.values))
	for _, kind := range slices.Sorted(slices.Values(knownKinds)) {
		var err error
		switch kind {
		case kindWindow:
			err = saveWindows(to, c)
		case kindSlot:
			err = saveSlots(to, c)
		case kindArchived:
			err = saveArchived(to, c, archivedBefore)
		default:
			keys, err = small.write(to, kind, keys)
		}
		if err != nil {
			return err
		}
	}
	if len(keys) > 0 {
		return errors.New("a row is of no known kind")
	}
	return nil
}

func saveArchived(to rowWriter, c *exchange.Changes, before uint64) error {
	var forgotten []keyRange
	firstBuckets := map[uint32]uint32{}
	for _, f := range c.Forgotten {
		start, end := forgottenKeys(f)
		forgotten = append(forgotten, keyRange{start, end})
		firstBuckets[f.Exchange] = f.FirstBucket
	}
	if err := deleteRanges(to, forgotten); err != nil {
		return err
	}
	var k, v []byte
	volume := func(i int) uint32 { return uint32((before + uint64(i)) / volumeRows) }
	at := func(i int) (*exchange.Row, filing) {
		return &c.Archived.At(i).Row, filing{c.Archived.At(i).Bucket, volume(i)}
	}
	for i := range inKeyOrder(c.Archived.Len(), at, false) {
		r := c.Archived.At(i)
		if r.Bucket < firstBuckets[r.Exchange] {
			continue
		}
		k, v = appendPlace(volumeKey(k, r.Exchange, r.Bucket, volume(i)), r.Shard, r.Site, r.Revision), appendArchived(v[:0], r)
		if err := to.Set(k, v, nil); err != nil {
			return err
		}
	}
	return nil
}

type keyRange struct{ start, end []byte }

// deleteRanges takes ranges in any order, which may overlap.
func deleteRanges(to rowWriter, ranges []keyRange) error {
	slices.SortFunc(ranges, func(a, b keyRange) int { return bytes.Compare(a.start, b.start) })
	for len(ranges) > 0 {
		r := ranges[0]
		for ranges = ranges[1:]; len(ranges) > 0 && bytes.Compare(ranges[0].start, r.end) <= 0; ranges = ranges[1:] {
			if bytes.Compare(ranges[0].end, r.end) > 0 {
				r.end = ranges[0].end
			}
		}
		if err := to.DeleteRange(r.start, r.end, nil); err != nil {
			return err
		}
	}
	return nil
}

// edits takes writes in any order, as a batch does, and keeps their outcome for a rowWriter.
type edits struct {
	// values has nil for a key that is deleted.
	values map[string][]byte
	ranges []keyRange
	bytes  int
}

func (e *edits) Set(key, value []byte, _ *pebble.WriteOptions) error {
	e.values[string(key)] = append([]byte{}, value...)
	e.bytes += len(key) + len(value) + 8
	return nil
}

func (e *edits) Delete(key []byte, _ *pebble.WriteOptions) error {
	e.values[string(key)] = nil
	e.bytes += len(key) + 8
	return nil
}

func (e *edits) DeleteRange(start, end []byte, _ *pebble.WriteOptions) error {
	maps.DeleteFunc(e.values, func(key string, _ []byte) bool { return string(start) <= key && key < string(end) })
	e.ranges = append(e.ranges, keyRange{slices.Clone(start), slices.Clone(end)})
	return nil
}

// write writes the edits of one kind, whose keys are the first of those given. It returns the others.
func (e *edits) write(to rowWriter, kind byte, keys []string) (rest []string, err error) {
	err = deleteRanges(to, slices.DeleteFunc(slices.Clone(e.ranges), func(r keyRange) bool { return r.start[0] != kind }))
	for ; len(keys) > 0 && keys[0][0] == kind && err == nil; keys = keys[1:] {
		if value := e.values[keys[0]]; value == nil {
			err = to.Delete([]byte(keys[0]), nil)
		} else {
			err = to.Set([]byte(keys[0]), value, nil)
		}
	}
	return keys, err
}

package state

import (
	"errors"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// archiveBatchBytes is how much of the archive is copied in one write.
const archiveBatchBytes = 1 << 20

// NeedsWholeArchive says whether the damage may be a row too many, which only a snapshot that carries the archive removes.
// Any goroutine may call it at any time.
func (s *Store) NeedsWholeArchive() bool { return s.inUse.Load().sumsDiffer() }

// sumsDiffer is true of damage for which any volume may be to blame.
func (d *database) sumsDiffer() bool { return errors.Is(d.damaged(), errSumsDiffer) }

// salvageArchive is for a database that has the rows of a snapshot without an archive, whose head is h. It copies every
// row that can still be read from the archive of a damaged database, since no other node may have that row. It returns
// the rows of which it has missed none. The damaged database must have every row in a file.
func (d *database) salvageArchive(damaged *database, h *head) (held []span, err error) {
	earlier := damaged.head.Load()
	if !damaged.sumsDiffer() {
		held = earlier.heldRows()
	}
	batch := d.NewBatch()
	defer func() { _ = batch.Close() }()
	keep := func(k, v []byte) error {
		_ = batch.Set(k, v, nil) // only an indexed batch can fail
		if batch.Len() < archiveBatchBytes {
			return nil
		}
		if d.abandoned.Err() != nil {
			return ErrAbandoned
		}
		full := batch
		batch = d.NewBatch()
		return errors.Join(d.commit(full), full.Close())
	}
	for _, b := range h.buckets() {
		for volume := range uint32((earlier.Archived + volumeRows - 1) / volumeRows) {
			whole, err := damaged.eachReadableRow(volumeKey(nil, b.Exchange, b.Bucket, volume), keep)
			if err != nil {
				return nil, err
			}
			if !whole {
				held = without(held, []span{volumeSpan(volume)})
			}
		}
	}
	return held, d.commit(batch)
}

// eachReadableRow visits the intact rows under a volume's key, some perhaps twice. Its errors are not those of bad files.
func (d *database) eachReadableRow(volume []byte, visit func(k, v []byte) error) (whole bool, err error) {
	end := afterVolume(slices.Clone(volume))
	it, err := d.NewIter(&pebble.IterOptions{LowerBound: volume, UpperBound: end})
	if err != nil {
		return false, err
	}
	defer it.Close() // until then, no compaction removes its files
	var rows rowReader
	whole = true
	take := func(k, v []byte) bool {
		if rows.testIfArchived(k, v, nil) != nil {
			whole = false
		} else if err == nil {
			err = visit(k, v)
		}
		return err == nil
	}
	for more := it.First(); more && take(it.Key(), it.Value()); {
		more = it.Next()
	}
	if err != nil || it.Error() == nil {
		return whole, err
	}
	// One bad block stops an iterator over all files, so each is read by itself. No row of the archive is ever changed, and
	// none is deleted before its whole bucket, so whatever a file has under this key still holds.
	names, err := d.reads.List(d.dir)
	for _, name := range names {
		if strings.HasSuffix(name, tableSuffix) {
			if failure := d.readTable(d.reads.PathJoin(d.dir, name), volume, end, take); integrity.IsShortage(failure) {
				return false, failure
			}
		}
	}
	return false, err
}

// readTable gives the rows of one file between two keys, until take is false. It comes at a bad block from both ends.
func (d *database) readTable(path string, from, to []byte, take func(k, v []byte) bool) error {
	file, err := d.reads.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	readable, err := sstable.NewSimpleReadable(keptOpen{file})
	if err != nil {
		return err
	}
	table, err := sstable.NewReader(d.closing, readable, d.tableOptions)
	if err != nil {
		return err
	}
	defer table.Close()
	it, err := table.NewIter(sstable.NoTransforms, from, to, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer it.Close()
	row, next := it.SeekGE(from, 0), it.Next
	for backwards := false; ; backwards = true {
		for ; row != nil; row = next() {
			if v, _, err := row.Value(nil); err == nil && !take(row.K.UserKey, v) {
				return nil
			}
		}
		if backwards || it.Error() == nil {
			return it.Error()
		}
		row, next = it.SeekLT(to, 0), it.Prev
	}
}

package state

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lanternway/logitx/internal/disk/diskspace"
	"github.com/lanternway/logitx/internal/exchange"
)

// A snapshot is a format byte, each row as two lengths, a key and a value, two zero lengths, and a CRC-32.
const maxRowBytes = 64 << 20

// database is a Pebble that can be closed while snapshots of it are being read, and while it is being scrubbed.
type database struct {
	*pebble.DB
	dir           string
	reads         *readWatch
	tableOptions  sstable.ReaderOptions
	writerOptions sstable.WriterOptions
	// damage is why the database should be replaced, or nil.
	damage atomic.Pointer[error]

	archived uint64 // as in the head
	closing  context.Context
	stop     context.CancelFunc
	// readers also counts the compactions that free has begun.
	readers sync.WaitGroup
	freedAt map[uint32]time.Time // by exchange
}

func (d *database) close() error {
	d.stop()
	d.readers.Wait()
	return d.Close()
}

// Snapshot streams every row as it stands now. The stream fails if the store is replaced or closed.
func (s *Store) Snapshot() (Position, io.ReadCloser, error) {
	snap := s.db.NewSnapshot()
	h, err := readHead(snap)
	if err != nil {
		return Position{}, nil, errors.Join(err, snap.Close())
	}
	return h.Position, s.stream(snap), nil
}

// SnapshotWithUses is Snapshot, and first reports the payload of every receipt that is live in those rows.
func (s *Store) SnapshotWithUses(use func(exchange.Use)) (io.ReadCloser, error) {
	snap := s.db.NewSnapshot()
	err := scanSlots(snap, func(r *exchange.Row) error {
		if r.Fate == exchange.Live {
			use(exchange.Use{Digest: r.Digest, Shard: r.Shard})
		}
		return nil
	})
	if err != nil {
		return nil, errors.Join(err, snap.Close())
	}
	return s.stream(snap), nil
}

func (s *Store) stream(snap *pebble.Snapshot) io.ReadCloser {
	d := s.db
	r, w := io.Pipe()
	d.readers.Go(func() {
		defer context.AfterFunc(d.closing, func() { w.CloseWithError(errors.New("the state was closed")) })()
		err := writeRows(w, snap)
		s.condemnIfChanged(d, err) // every later snapshot would fail too
		w.CloseWithError(errors.Join(err, snap.Close()))
	})
	return r
}

func writeRows(to io.Writer, snap *pebble.Snapshot) error {
	h, err := readHead(snap)
	if err != nil {
		return err
	}
	left := sumsOf(&h)
	it, err := snap.NewIter(nil)
	if err != nil {
		return err
	}
	checked := make(chan error, 1) // meanwhile, so that the receiver does not wait for it
	go func() {
		_, _, err := readChecked(snap, 1) // the other processors are serving
		checked <- err
	}()
	sum := crc32.NewIEEE()
	w := bufio.NewWriterSize(io.MultiWriter(to, sum), 256<<10)
	err = w.WriteByte(format)
	var row []byte
	var rows rowReader
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		row = be.AppendUint32(be.AppendUint32(row[:0], uint32(len(it.Key()))), uint32(len(it.Value())))
		row = append(append(row, it.Key()...), it.Value()...)
		if err = rows.testIfArchived(row[8:8+len(it.Key())], row[8+len(it.Key()):], left); err == nil {
			_, err = w.Write(row)
		}
	}
	if err = errors.Join(err, it.Close(), <-checked); err != nil {
		return err
	}
	if err := left.check(); err != nil {
		return err
	}
	_, err = w.Write(make([]byte, 8))
	if err = errors.Join(err, w.Flush()); err != nil {
		return err
	}
	return binary.Write(to, be, sum.Sum32())
}

// Restore replaces every row with a snapshot's, durably, and returns what Load would. After an error nothing has
// changed, so the new rows are loaded before they take the place of the old.
func (s *Store) Restore(from io.Reader) (st *exchange.State, at Position, err error) {
	if err := s.checkRoomToReplace(); err != nil {
		return nil, Position{}, err
	}
	err = s.replace(func(db *database) error {
		err := readRows(db, from)
		if err == nil {
			st, at, err = db.load()
		}
		return err
	})
	if err != nil {
		return nil, Position{}, fmt.Errorf("restoring the state from a snapshot: %w", err)
	}
	return st, at, nil
}

// checkRoomToReplace keeps the repair of a damaged database from filling the disk. The old one frees no space, since
// it is set aside. A node can go on working with it, but not without room for its log.
func (s *Store) checkRoomToReplace() error {
	if s.db.damaged() == nil {
		return nil
	}
	usage, err := s.fs.GetDiskUsage(s.dir)
	if err != nil {
		return nil // the file system will say when it is full
	}
	needed := s.db.Metrics().DiskSpaceUsage() + uint64(diskspace.For(usage.TotalBytes).RepairFloor)
	if usage.AvailBytes < needed {
		return fmt.Errorf("replacing the damaged state needs %d MB of free space, and the disk has %d MB", needed>>20, usage.AvailBytes>>20)
	}
	return nil
}

// CheckSnapshotFormat refuses a snapshot, given its first byte, that Restore would refuse for its format.
func CheckSnapshotFormat(first byte) error {
	if first != format && first != formatBeforeLevels {
		return fmt.Errorf("it has format %d, and this release reads format %d: run the release that wrote it", first, format)
	}
	return nil
}

func readRows(db *database, from io.Reader) error {
	in, sum := bufio.NewReaderSize(from, 256<<10), crc32.NewIEEE()
	var buf []byte
	var rows rowReader
	read := func(n int) error {
		buf = slices.Grow(buf[:0], n)[:n]
		_, err := io.ReadFull(in, buf)
		sum.Write(buf)
		return err
	}
	if err := read(1); err != nil {
		return err
	}
	if err := CheckSnapshotFormat(buf[0]); err != nil {
		return err
	}
	converts := buf[0] == formatBeforeLevels
	b := db.NewBatch()
	defer b.Close()
	for {
		if err := read(8); err != nil {
			return err
		}
		keyBytes, valueBytes := int(be.Uint32(buf)), int(be.Uint32(buf[4:]))
		if keyBytes == 0 {
			break
		}
		if keyBytes+valueBytes > maxRowBytes {
			return errors.New("a row is impossibly long")
		}
		if err := read(keyBytes + valueBytes); err != nil {
			return err
		}
		k, v := buf[:keyBytes], buf[keyBytes:]
		if converts {
			var err error
			if v, err = rows.convertRow(k, v); err != nil {
				return err
			}
		}
		if rows.testIfArchived(k, v, nil) != nil {
			return errors.New("the checksum of a row of its archive does not match")
		}
		if err := b.Set(k, v, nil); err != nil {
			return err
		}
		if b.Len() > 1<<20 {
			if err := b.Commit(pebble.NoSync); err != nil {
				return err
			}
			b.Reset()
		}
	}
	want := sum.Sum32()
	if err := read(4); err != nil {
		return err
	} else if be.Uint32(buf) != want {
		return errors.New("its checksum does not match")
	}
	if err := b.Commit(pebble.NoSync); err != nil || !converts {
		return err
	}
	return db.sumRowsMadeByHand() // the snapshot's own checksum has covered them so far
}

package state

import (
	"bufio"
	"context"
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

	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/disk/diskspace"
	"github.com/lanternway/logitx/internal/exchange"
)

// A snapshot is a format byte, each row as two lengths, a key and a value, two zero lengths, and a CRC-32.
const (
	// readStepBytes is the most memory that a damaged length can ask for ahead of the bytes that follow it.
	// A row has no limit of its own, so that whatever has been saved can be restored.
	readStepBytes = 16 << 20
	// formatWithoutArchive is the first byte of a snapshot that leaves the archive out. No backup has it.
	formatWithoutArchive = 0x80 | format

	streamBufferBytes = 256 << 10
)

// database is a Pebble that can be closed while snapshots of it are being read, and while it is being scrubbed.
type database struct {
	*pebble.DB
	dir           string
	reads         *readWatch
	tableOptions  sstable.ReaderOptions
	writerOptions sstable.WriterOptions
	// damage is why the database should be replaced, or nil.
	damage atomic.Pointer[error]
	// gapsAreShared is set once no member has a row of the archive that this database lacks.
	gapsAreShared atomic.Bool
	// givers names the members that gave all they had of the gaps in the last pass.
	givers atomic.Pointer[[]string]

	// head is the last that was loaded or saved.
	head    atomic.Pointer[head]
	closing context.Context
	stop    context.CancelFunc
	// abandoned ends with Store.AbandonFlushes.
	abandoned context.Context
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
func (s *Store) Snapshot() (Position, io.ReadCloser, error) { return s.stream(writeAllRows) }

// SnapshotForPeer is Snapshot, but leaves out an archive that has gaps or, if the level allows, more than so many bytes.
func (s *Store) SnapshotForPeer(mostArchiveBytes int64) (Position, io.ReadCloser, error) {
	size, err := s.Size()
	if err != nil {
		return Position{}, nil, err
	}
	return s.stream(func(out *rowStream, snap *pebble.Snapshot, h *head) error {
		alike, err := isFiledAlike(snap, h)
		if err != nil {
			return err
		}
		if h.Gaps == nil && (!alike || size.ArchiveBytes <= mostArchiveBytes) {
			return writeAllRows(out, snap, h)
		}
		out.format = formatWithoutArchive
		return writeRowsBefore([]byte{kindArchived}, out, snap)
	})
}

var errClosed = errors.New("the state was closed")

// A streamer chooses the rows of a stream.
type streamer func(out *rowStream, snap *pebble.Snapshot, h *head) error

func (s *Store) stream(write streamer) (Position, io.ReadCloser, error) {
	return s.streamOf(s.db.NewSnapshot(), write, func(*database) {})
}

// streamOf closes the snapshot. If the stream has begun, it first calls then, once the stream has ended.
func (s *Store) streamOf(snap *pebble.Snapshot, write streamer, then func(*database)) (Position, io.ReadCloser, error) {
	h, err := readHead(snap)
	if err != nil {
		return Position{}, nil, errors.Join(err, snap.Close())
	}
	d := s.db
	r, w := io.Pipe()
	d.readers.Go(func() {
		defer context.AfterFunc(d.closing, func() { w.CloseWithError(errClosed) })()
		out := &rowStream{to: w, format: format}
		err := write(out, snap, &h)
		if err == nil {
			err = out.end()
		}
		s.condemnIfChanged(d, err) // every later snapshot would fail too
		w.CloseWithError(err)
		then(d)
		_ = snap.Close() // it was only read
	})
	return h.Position, r, nil
}

// A rowStream writes a snapshot. It tests the copy of each archived row that it is about to send.
type rowStream struct {
	to io.Writer
	// format is written ahead of the first row, and is 0 from then on.
	format  byte
	waiting []byte
	sum     uint32
	rows    rowReader
	// left, unless it is nil, has each archived row taken off.
	left archiveSums
}

func (s *rowStream) write(k, v []byte) error {
	if s.format != 0 {
		s.waiting, s.format = append(s.waiting, s.format), 0
	}
	s.waiting = be.AppendUint32(be.AppendUint32(s.waiting, uint32(len(k))), uint32(len(v)))
	s.waiting = append(append(s.waiting, k...), v...)
	if row := s.waiting[len(s.waiting)-len(k)-len(v):]; len(k) > 0 {
		if err := s.rows.testIfArchived(row[:len(k)], row[len(k):], s.left); err != nil {
			return err
		}
	}
	if len(s.waiting) < streamBufferBytes {
		return nil
	}
	s.sum = crc32.Update(s.sum, crc32.IEEETable, s.waiting)
	_, err := s.to.Write(s.waiting)
	s.waiting = s.waiting[:0]
	return err
}

func (s *rowStream) end() error {
	if err := s.write(nil, nil); err != nil {
		return err
	}
	_, err := s.to.Write(be.AppendUint32(s.waiting, crc32.Update(s.sum, crc32.IEEETable, s.waiting)))
	return err
}

func writeAllRows(out *rowStream, snap *pebble.Snapshot, h *head) error {
	if h.Gaps != nil { // the head tells the receiver of them
		return writeRowsBefore(nil, out, snap)
	}
	out.left = sumsOf(h)
	if err := writeRowsBefore(nil, out, snap); err != nil {
		return err
	}
	return out.left.check()
}

// writeRowsBefore writes all rows if end is nil.
func writeRowsBefore(end []byte, out *rowStream, snap *pebble.Snapshot) error {
	checked := make(chan error, 1) // meanwhile, so that the receiver does not wait for it
	go func() {
		_, _, err := readChecked(snap, min((parallel.Workers()+1)/2, 2)) // the other processors are serving
		checked <- err
	}()
	return errors.Join(scanBetween(snap, nil, end, out.write), <-checked)
}

// Restore replaces every row with a snapshot's, durably, and returns what Load would. After an error nothing has
// changed, so the new rows are loaded before they take the place of the old.
//
// A snapshot without the archive must be of a later state of the same ledger, since the store keeps all that it can read of its own.
func (s *Store) Restore(from io.Reader) (*exchange.State, Position, error) {
	return s.restore(from, (*database).load)
}

// A Loader builds a state in memory from its rows.
type Loader func() (*exchange.State, Position, error)

// RestoreWith is Restore for a caller who must make room for the new state. Once the new rows are on the disk and have matched
// their checksum, and so little can still fail, it has them loaded through makeRoomAnd.
func (s *Store) RestoreWith(from io.Reader, makeRoomAnd func(Loader) (*exchange.State, Position, error)) (*exchange.State, Position, error) {
	return s.restore(from, func(db *database) (*exchange.State, Position, error) {
		if err := db.flush(); err != nil {
			return nil, Position{}, err
		}
		if _, _, err := readChecked(db, parallel.Workers()); err != nil {
			return nil, Position{}, err
		}
		return makeRoomAnd(db.load)
	})
}

func (s *Store) restore(from io.Reader, load func(*database) (*exchange.State, Position, error)) (st *exchange.State, at Position, err error) {
	if err := s.checkRoomToReplace(); err != nil {
		return nil, Position{}, err
	}
	in := bufio.NewReaderSize(from, streamBufferBytes)
	first, err := in.Peek(1)
	withoutArchive := err == nil && first[0] == formatWithoutArchive
	if err == nil && !withoutArchive {
		err = CheckSnapshotFormat(first[0])
	}
	// A volume may be added to the old database during any read of from. None comes between here and the checkpoint.
	var shared *head
	if h := s.db.head.Load(); withoutArchive && s.db.damaged() == nil && h.Archived > 0 {
		shared = h
	}
	fill := func(db *database) error {
		err := readRows(db, in)
		if err == nil && withoutArchive {
			err = s.inheritArchive(db, shared)
		}
		if err == nil {
			st, at, err = load(db)
		}
		return err
	}
	if err == nil {
		err = s.replace(shared != nil, fill)
	}
	if errors.Is(err, errNotShared) {
		s.log.Warn("the archive will be copied", "error", err)
		shared = nil
		err = s.replace(false, fill)
	}
	if err != nil {
		return nil, Position{}, fmt.Errorf("restoring the state from a snapshot: %w", err)
	}
	if err := s.removeSalvageTags(); err != nil {
		s.log.Warn("the next snapshot may salvage the same archive again", "error", err)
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

func readRows(db *database, in *bufio.Reader) error {
	first, _ := in.Peek(1) // Restore has seen it
	converts := first[0] == formatBeforeLevels
	err := db.ingest(func(to rowWriter) error {
		return eachStreamedRow(in, func(k, v []byte) error { return to.Set(k, v, nil) })
	})
	if err != nil || !converts {
		return err
	}
	return db.sumRowsMadeByHand() // the snapshot's own checksum has covered them so far
}

// eachStreamedRow reads what a rowStream has written, and gives each row in the format of this release. It has tested
// the archived ones. The others can be trusted only once it has returned nil.
func eachStreamedRow(in *bufio.Reader, visit func(k, v []byte) error) error {
	var buf []byte
	var sum uint32
	var rows rowReader
	read := func(n int) error {
		for buf = buf[:0]; len(buf) < n; {
			have, step := len(buf), min(n-len(buf), readStepBytes)
			buf = slices.Grow(buf, step)[:have+step]
			if _, err := io.ReadFull(in, buf[have:]); err != nil {
				return err
			}
		}
		sum = crc32.Update(sum, crc32.IEEETable, buf)
		return nil
	}
	// Each read ends with the lengths of the next row, since a checksum of a few bytes is slow.
	const lengthsBytes = 8
	if err := read(1 + lengthsBytes); err != nil {
		return err
	}
	converts := buf[0] == formatBeforeLevels
	for {
		lengths := buf[len(buf)-lengthsBytes:]
		keyBytes, valueBytes := int(be.Uint32(lengths)), int(be.Uint32(lengths[4:]))
		if keyBytes == 0 {
			break
		}
		err := read(keyBytes + valueBytes + lengthsBytes)
		k, v := buf[:keyBytes], buf[keyBytes:keyBytes+valueBytes:keyBytes+valueBytes]
		if err == nil && converts {
			v, err = rows.convertRow(k, v)
		}
		if err != nil {
			return err
		}
		if rows.testIfArchived(k, v, nil) != nil {
			return errors.New("the checksum of a row of its archive does not match")
		}
		if err := visit(k, v); err != nil {
			return err
		}
	}
	want := sum
	if err := read(4); err != nil {
		return err
	} else if be.Uint32(buf) != want {
		return errors.New("its checksum does not match")
	}
	return nil
}

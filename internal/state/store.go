// Package state saves the exchange's rows in Pebble. It has no log of its own: the ledger's is enough,
// so a crash takes it back to its last flush, always between two whole calls of Save.
package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/lanternway/logitx/internal/dirs"
)

// ErrDamaged means that the saved state cannot be trusted. Peers have it too: SetAside, and catch up.
var ErrDamaged = errors.New("the saved state is damaged")

const (
	dbPrefix = "db-"
	// damagedFile records damage that was found in use, which the next start might not come across.
	damagedFile = "DAMAGED"
)

// Store is a directory with one current database, which can be swapped for another in one step.
// Restore, Reset and Close must not overlap with any other call, except that snapshots may be read on.
type Store struct {
	fs      vfs.FS
	dir     string
	log     *slog.Logger
	current *atomicfs.Marker
	name    string // of the current database
	db      *database
	damage  chan error
}

// Damage reports damage found in use. The node should then start again, when Open gives ErrDamaged.
func (s *Store) Damage() <-chan error { return s.damage }

func (s *Store) noteDamage(name string, cause error) {
	if f, err := s.fs.Create(s.fs.PathJoin(s.dir, name, damagedFile), vfs.WriteCategoryUnspecified); err == nil {
		_ = f.Close() // if the note is lost, the damage will be found again
	}
	select {
	case s.damage <- fmt.Errorf("%w: %w", ErrDamaged, cause):
	default:
	}
}

// Open opens the store in dir, or makes an empty one. With ErrDamaged it returns a Store that can only be SetAside.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Store, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := dirs.Sync(fs, fs.PathDir(dir)); err != nil {
		return nil, err
	}
	marker, name, err := atomicfs.LocateMarker(fs, dir, "state")
	if err != nil {
		return nil, fmt.Errorf("finding the current state: %w", err)
	}
	s := &Store{fs: fs, dir: dir, log: log, current: marker, name: name, damage: make(chan error, 1)}
	if name == "" {
		return s, s.Reset()
	}
	if err := s.removeAllBut(name); err != nil {
		return nil, err
	}
	if _, err := fs.Stat(fs.PathJoin(dir, name, damagedFile)); err == nil {
		return s, ErrDamaged
	}
	if s.db, err = s.openDB(name, true); err != nil {
		return s, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return s, nil
}

// Reset empties the store.
func (s *Store) Reset() error { return s.replace(func(*pebble.DB) error { return nil }) }

// SetAside empties a damaged store, but keeps its files: on a lone node they are all that there is.
func (s *Store) SetAside() error {
	aside := s.fs.PathJoin(s.dir, "damaged-"+s.name)
	if err := s.fs.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	names, _ := s.fs.List(s.fs.PathJoin(s.dir, s.name)) // what cannot be listed cannot be kept
	for _, name := range names {
		_ = s.fs.Link(s.fs.PathJoin(s.dir, s.name, name), s.fs.PathJoin(aside, name))
	}
	return s.Reset()
}

// replace fills a new database and then makes it current. A crash before that leaves the old one.
func (s *Store) replace(fill func(*pebble.DB) error) error {
	name := dbPrefix + strconv.FormatUint(s.current.NextIter(), 10)
	if err := s.fs.RemoveAll(s.fs.PathJoin(s.dir, name)); err != nil {
		return err
	}
	db, err := s.openDB(name, false)
	if err != nil {
		return err
	}
	if err = fill(db.DB); err == nil {
		err = errors.Join(db.Flush(), dirs.Sync(s.fs, s.dir))
	}
	if err == nil {
		err = s.current.Move(name)
	}
	if err != nil {
		return errors.Join(err, db.close())
	}
	old := s.db
	if s.db, s.name = db, name; old != nil {
		err = old.close()
	}
	return errors.Join(err, s.removeAllBut(name))
}

func (s *Store) removeAllBut(keep string) error {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		if strings.HasPrefix(name, dbPrefix) && name != keep {
			err = errors.Join(err, s.fs.RemoveAll(s.fs.PathJoin(s.dir, name)))
		}
	}
	return err
}

func (s *Store) openDB(name string, mustExist bool) (*database, error) {
	opts := &pebble.Options{
		FS: s.fs, DisableWAL: true, ErrorIfNotExists: mustExist, FormatMajorVersion: pebble.FormatNewest,
		// Memtables are charged to the cache, so it must be larger than two of them to hold anything.
		Logger: pebbleLog{s.log}, CacheSize: 96 << 20, MemTableSize: 32 << 20, MemTableStopWritesThreshold: 4,
		// Each compaction writes every slot again, and slots are read only at a start, so flushes may pile up: 16 deep.
		L0CompactionThreshold: 32, L0StopWritesThreshold: 1000, FlushSplitBytes: 64 << 20,
		// Room for the slots at full size, which then need not move further down.
		LBaseMaxBytes: 1 << 30,
		EventListener: &pebble.EventListener{DataCorruption: func(i pebble.DataCorruptionInfo) { s.noteDamage(name, i.Details) }},
	}
	opts.TargetFileSizes[0], opts.Levels[0].BlockSize, opts.Experimental.SpanPolicyFunc = 8<<20, 8<<10, endOfFile
	// Rows are mostly digests, which do not compress.
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(s.fs.PathJoin(s.dir, name), opts)
	if err != nil {
		return nil, err
	}
	d := &database{DB: db}
	d.closing, d.stop = context.WithCancel(context.Background())
	return d, nil
}

// endOfFile keeps the small rows, the slots and each volume of the archive in files of their own.
// A file that straddled two would drag both into every compaction of either.
func endOfFile(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	switch {
	case len(first) == 0 || first[0] < kindSlot:
		end = []byte{kindSlot}
	case first[0] == kindSlot:
		end = []byte{kindArchived}
	case len(first) > volumeKeyBytes:
		end = afterVolume(slices.Clone(first[:volumeKeyBytes]))
	}
	if bytes.Compare(end, first) <= 0 {
		end = nil
	}
	return pebble.SpanPolicy{}, end, nil
}

// Flush makes all that has been saved durable.
func (s *Store) Flush() error { return s.db.Flush() }

// Close loses what has not been flushed.
func (s *Store) Close() error {
	err := s.current.Close()
	if s.db != nil {
		err = errors.Join(err, s.db.close())
	}
	return err
}

type pebbleLog struct{ log *slog.Logger }

func (pebbleLog) Infof(string, ...any) {}

func (l pebbleLog) Errorf(format string, args ...any) {
	l.log.Error("state store: " + fmt.Sprintf(format, args...))
}

func (l pebbleLog) Fatalf(format string, args ...any) {
	l.Errorf(format, args...)
	os.Exit(1)
}

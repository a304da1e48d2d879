// Package state saves the exchange's rows in Pebble. It has no log of its own: the ledger's is enough,
// so a crash takes it back to its last flush, always between two whole calls of Save.
package state

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
)

const (
	dbPrefix    = "db-"
	tableSuffix = ".sst"
	// keepPrefix, followed by the name of a database, names an empty file which says that the database is damaged.
	// Once another is current, that database is set aside and not removed, by this process or by a later one.
	keepPrefix = "keep-"
	// backgroundErrorGap is the least time between two lines in the log about Pebble's work in the background.
	backgroundErrorGap = 10 * time.Second
)

// Store is a directory with one current database, which can be swapped for another in one step.
// Restore, Reset and Close must not overlap with any other call, except that snapshots may be read on.
type Store struct {
	// Counters counts damage by the database.
	Counters integrity.Counters

	fs      vfs.FS
	dir     string
	log     *slog.Logger
	current *atomicfs.Marker
	name    string // of the current database
	db      *database
	// inUse is db, for callers that hold no lock.
	inUse atomic.Pointer[database]
	// busy is nil until PostponeCompactionsWhile.
	busy atomic.Pointer[func() bool]
	// scrubEvery is 0 until StartScrub.
	scrubEvery time.Duration
	abandoned  context.Context
	abandon    context.CancelFunc
	// readOnly is for the databases that have been set aside.
	readOnly bool
}

// Open opens the store in dir, or makes an empty one. With ErrDamaged it returns a Store that can only be SetAside or
// closed. After any other error, the database is as it was.
func Open(fs vfs.FS, dir string, log *slog.Logger) (*Store, error) {
	if err := fs.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	if err := dirs.Sync(fs, fs.PathDir(dir)); err != nil {
		return nil, err
	}
	marker, name, err := atomicfs.LocateMarker(markerFS{fs}, dir, "state")
	if err != nil {
		return nil, fmt.Errorf("finding the current state: %w", integrity.Unreadable(err))
	}
	s := &Store{fs: fs, dir: dir, log: log, current: marker, name: name}
	s.abandoned, s.abandon = context.WithCancel(context.Background())
	if name == "" {
		err = s.startEmpty()
	} else {
		err = s.openCurrent()
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, errors.Join(err, s.Close())
	}
	return s, err
}

func (s *Store) openCurrent() error {
	db, err := s.openDB(s.name, true)
	if err != nil {
		return err
	}
	s.use(db)
	s.removeOthers()
	return nil
}

// startEmpty is for a directory in which no database is marked as current. If one is there and has tables, it is the
// marker that has been lost, so the database is kept.
func (s *Store) startEmpty() error {
	names, err := s.fs.List(s.dir)
	if err != nil {
		return integrity.Unreadable(err)
	}
	for _, name := range names {
		if !strings.HasPrefix(name, dbPrefix) {
			continue
		}
		files, err := s.fs.List(s.fs.PathJoin(s.dir, name))
		if err != nil {
			return integrity.Unreadable(err)
		}
		if !slices.ContainsFunc(files, func(file string) bool { return strings.HasSuffix(file, tableSuffix) }) {
			continue
		}
		s.Counters.Damaged.Add(1)
		if err := s.setAside(name); err != nil {
			return err
		}
	}
	return s.Reset()
}

func (s *Store) use(db *database) {
	s.db = db
	s.inUse.Store(db)
	s.startScrub(db)
}

// Reset empties the store.
func (s *Store) Reset() error {
	if err := s.removeSalvageTags(); err != nil { // what follows may be another ledger
		return err
	}
	return s.replaceWithEmpty()
}

func (s *Store) replaceWithEmpty() error {
	return s.replace(false, func(*database) error { return nil })
}

// SetAside empties a store that gave ErrDamaged, but keeps its files: on a lone node they are all that there is.
// The next snapshot salvages their archive.
func (s *Store) SetAside() error {
	if s.db == nil || s.db.damaged() == nil {
		s.Counters.Damaged.Add(1) // otherwise it has been counted
	}
	if s.db != nil {
		s.closeOld(s.db)
		s.db = nil
	}
	// A crash after this leaves a marker with no database, which is damage again, with nothing more to keep.
	if err := s.setAsideForSalvage(s.name); err != nil {
		return err
	}
	return s.replaceWithEmpty()
}

// SetAsideUnopened is for a store in dir that cannot be read. The next Open finds that its database has gone, and gives ErrDamaged.
func SetAsideUnopened(fs vfs.FS, dir string, log *slog.Logger) error {
	names, err := fs.List(dir)
	if err != nil {
		return integrity.Unreadable(err)
	}
	s := &Store{fs: fs, dir: dir, log: log}
	for _, name := range names {
		if strings.HasPrefix(name, dbPrefix) {
			err = errors.Join(err, s.setAsideForSalvage(name))
		}
	}
	return err
}

func (s *Store) setAside(name string) error {
	path, err := integrity.SetAside(s.fs, s.dir, name)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil
	}
	if err == nil {
		s.log.Warn("the saved state has been set aside", "path", path)
	}
	return err
}

// replace fills a new database and then makes it current. A crash or an error before that leaves the old one.
// After that nothing is an error, since the caller would go on as if the old one were current.
// With keepArchive the new one begins with the archive of the old, whose files it shares.
func (s *Store) replace(keepArchive bool, fill func(*database) error) error {
	name := dbPrefix + strconv.FormatUint(s.current.NextIter(), 10)
	if err := s.fs.RemoveAll(s.fs.PathJoin(s.dir, name)); err != nil {
		return err
	}
	var db *database
	var err error
	if keepArchive {
		db, err = s.shareArchive(name)
	} else {
		db, err = s.openDB(name, false)
	}
	if err != nil {
		return err
	}
	err = fill(db)
	if err == nil {
		err = s.keepIfDamaged(s.db)
	}
	if err == nil {
		err = errors.Join(db.flush(), dirs.Sync(s.fs, s.dir))
	}
	if err == nil {
		err = s.current.Move(name)
	}
	if err != nil {
		return errors.Join(err, db.close(), s.fs.RemoveAll(db.dir))
	}
	old := s.db
	s.name = name
	s.use(db)
	if old != nil {
		s.closeOld(old)
	}
	// Its readers may have found damage since it was last asked.
	if err := s.keepIfDamaged(old); err != nil {
		s.log.Warn("the damaged state has been replaced, but could not be set aside", "error", err)
		return nil
	}
	s.removeOthers()
	return nil
}

// errNotShared says that a new database could not be given the files of the current one. Pebble reads some files
// for that alone, such as its note of the options, so the rows may still be fit to copy.
var errNotShared = errors.New("the files of the archive cannot be shared")

// shareArchive makes a database that has the archive of the current one, and no other row.
func (s *Store) shareArchive(name string) (*database, error) {
	if err := s.db.flush(); err != nil {
		return nil, err
	}
	if err := s.db.Checkpoint(s.fs.PathJoin(s.dir, name)); isFull(err) || integrity.IsShortage(err) {
		return nil, err // a copy would need far more
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotShared, err)
	}
	db, err := s.openDB(name, true)
	if err != nil {
		return nil, err
	}
	if err := db.Excise(db.closing, pebble.KeyRange{Start: []byte{0}, End: []byte{kindArchived}}); err != nil {
		return nil, errors.Join(err, db.close(), s.fs.RemoveAll(db.dir))
	}
	return db, nil
}

// keepIfDamaged writes the file that keeps a damaged database from being removed. The caller syncs the directory.
func (s *Store) keepIfDamaged(db *database) error {
	if db == nil || db.damaged() == nil {
		return nil
	}
	return s.touch(s.fs.PathJoin(s.dir, keepPrefix+s.fs.PathBase(db.dir)))
}

// touch makes an empty file. The caller syncs the directory.
func (s *Store) touch(path string) error {
	f, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

func (s *Store) closeOld(old *database) {
	if err := old.close(); err != nil {
		s.log.Warn("a state that is no longer in use did not close cleanly", "error", err)
	}
}

// removeOthers removes the databases that the current one has replaced, and any that was never finished.
// It sets aside those that are damaged.
func (s *Store) removeOthers() {
	names, err := s.fs.List(s.dir)
	for _, name := range names {
		kept, isKeepFile := strings.CutPrefix(name, keepPrefix)
		switch {
		case isKeepFile && kept != s.name:
			err = errors.Join(err, s.setAsideKept(kept))
		case strings.HasPrefix(name, dbPrefix) && name != s.name && !slices.Contains(names, keepPrefix+name):
			err = errors.Join(err, s.fs.RemoveAll(s.fs.PathJoin(s.dir, name)))
		}
	}
	if err != nil {
		s.log.Warn("a state that is no longer in use stays until the next start", "error", err)
	}
}

func (s *Store) setAsideKept(name string) error {
	if err := s.setAside(name); err != nil {
		return err
	}
	return s.fs.Remove(s.fs.PathJoin(s.dir, keepPrefix+name))
}

// markerFS makes the move of a marker fail only if it has not happened. A marker is an empty file, which counts from
// the moment that it is created, so an error in closing it means nothing.
type markerFS struct{ vfs.FS }

type markerFile struct{ vfs.File }

func (fs markerFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(path, category)
	if err != nil {
		return nil, err
	}
	return markerFile{f}, nil
}

func (f markerFile) Close() error {
	_ = f.File.Close()
	return nil
}

func (s *Store) openDB(name string, mustExist bool) (*database, error) {
	d := &database{
		dir:       s.fs.PathJoin(s.dir, name),
		reads:     &readWatch{FS: s.fs, counters: &s.Counters, failed: map[string]bool{}},
		abandoned: s.abandoned,
	}
	d.head.Store(new(head))
	if mustExist {
		if err := inspect(d.reads, d.dir); err != nil {
			return nil, d.classify(err)
		}
	}
	manifests := &manifestFS{FS: d.reads, log: s.log, abandoned: s.abandoned}
	opts := &pebble.Options{
		FS: manifests, DisableWAL: true, ReadOnly: s.readOnly, ErrorIfNotExists: mustExist, FormatMajorVersion: pebbleFormat,
		// Memtables are charged to the cache, so it must be larger than two of them to hold anything.
		Logger: pebbleLog{s.log}, CacheSize: 96 << 20, MemTableSize: memTableBytes,
		MemTableStopWritesThreshold: 1000, // commit waits instead
		// Each compaction writes every slot again, and slots are read only at a start, so flushes may pile up: 16 deep.
		L0CompactionThreshold: 32, L0StopWritesThreshold: 1000, FlushSplitBytes: 64 << 20,
		// Room for the slots at full size, which then need not move further down.
		LBaseMaxBytes: 1 << 30,
		EventListener: s.listener(d),
	}
	opts.TargetFileSizes[0], opts.Levels[0].BlockSize, opts.Experimental.SpanPolicyFunc = 8<<20, 8<<10, endOfFile
	// Rows are mostly digests, which do not compress.
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	opts.Experimental.CompactionScheduler = newCompactor(s.isBusy)
	opts.EnsureDefaults()
	d.tableOptions = opts.MakeReaderOptions()
	d.writerOptions = opts.MakeWriterOptions(0, pebbleFormat.MaxTableFormat())
	db, err := pebble.Open(d.dir, opts)
	if err != nil {
		return nil, d.classify(err)
	}
	d.DB = db
	manifests.waits.Store(true)
	_ = s.fs.RemoveAll(s.fs.PathJoin(d.dir, incomingDir)) // it only takes space
	d.closing, d.stop = context.WithCancel(context.Background())
	return d, nil
}

// listener hears of what Pebble finds in its own work.
func (s *Store) listener(d *database) *pebble.EventListener {
	var loggedAt atomic.Pointer[time.Time]
	return &pebble.EventListener{
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			if !d.reads.leaveToScrub(info.Path) {
				s.condemn(d, fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
			}
		},
		BackgroundError: func(err error) {
			if last := loggedAt.Load(); last == nil || time.Since(*last) > backgroundErrorGap {
				loggedAt.Store(new(time.Now()))
				s.log.Warn("work on the saved state has failed, and will be tried again", "error", err.Error()) // without Pebble's stack trace
			}
		},
	}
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
func (s *Store) Flush() error { return s.db.flush() }

func (d *database) flush() error {
	flushed, err := d.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-d.abandoned.Done():
		return ErrAbandoned
	}
}

// ErrAbandoned follows AbandonFlushes. No save may come after one that has failed with it.
var ErrAbandoned = errors.New("the disk has not taken the state in time")

// AbandonFlushes makes flushes and large saves fail instead of waiting. They would be tried again for as long as the disk is full.
func (s *Store) AbandonFlushes() { s.abandon() }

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

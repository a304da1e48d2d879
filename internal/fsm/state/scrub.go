package state

import (
	"context"
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// The scrub finds damage in rows that nobody reads, which is most of the archive. Without it, the damage would be
// found only when another node has lost its disk and needs a snapshot.

// retryScrubAfter is the wait between two tries at a file that cannot be read.
const retryScrubAfter = time.Second

// StartScrub has the files of the current database, and of each that replaces it, checked on the disk at this
// interval. What it finds is reported by Damage.
func (s *Store) StartScrub(every time.Duration) {
	s.scrubEvery = every
	s.startScrub(s.db)
}

func (s *Store) startScrub(d *database) {
	if s.scrubEvery > 0 {
		sc := &scrub{store: s, db: d, every: s.scrubEvery, lasting: map[string]bool{}}
		d.readers.Go(sc.run)
	}
}

// scrub is the checking of one database.
type scrub struct {
	store *Store
	db    *database
	every time.Duration
	// lasting has the files that have kept failing, and have not been read since.
	lasting map[string]bool
}

func (sc *scrub) run() {
	defer sc.store.Counters.Failing.Store(false) // from then on, Damage says what is wrong
	ctx, stop := context.WithCancel(sc.db.closing)
	defer stop()
	scheduler := integrity.Scrub[string]{
		Every: sc.every, RetryAfter: retryScrubAfter, Failing: &sc.store.Counters.Failing,
		Files: func() []string {
			if sc.db.damage.Load() != nil {
				stop()
				return nil
			}
			files := sc.files()
			sc.noteRecovery(files)
			return files
		},
		Suspects: func() []string { return slices.Collect(maps.Keys(sc.db.reads.takeFailed())) },
		Check:    func(path string, failingSince time.Time) bool { return sc.judge(path, sc.check(path), failingSince) },
	}
	scheduler.Run(ctx)
}

// files gives the paths of those that the database consists of.
func (sc *scrub) files() (paths []string) {
	fs := sc.store.fs
	levels, _ := sc.db.SSTables() // it can fail only when asked for properties
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, fs.PathJoin(sc.db.dir, table.BackingSSTNum.String()+tableSuffix))
	}
	// If the directory cannot be listed just now, the manifest is checked when it can.
	if manifest, err := manifestPath(fs, sc.db.dir); err == nil {
		paths = append(paths, manifest)
	}
	return paths
}

// check reads a whole file from the disk, and verifies its checksums.
func (sc *scrub) check(path string) error {
	disk, err := integrity.OpenDiskReader(sc.db.closing, sc.store.fs, path, &sc.store.Counters)
	if err != nil {
		return err
	}
	defer disk.Close()
	if !strings.HasSuffix(path, tableSuffix) {
		manifest, err := disk.ReadAll()
		if err != nil {
			return err
		}
		return checkManifest(path, manifest)
	}
	readable, err := sstable.NewSimpleReadable(keptOpen{disk})
	if err != nil {
		return err
	}
	table, err := sstable.NewReader(sc.db.closing, readable, sc.db.tableOptions)
	if err != nil {
		return err
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// keptOpen lets a reader close its file in one place, whether or not Pebble has taken it over.
type keptOpen struct{ sstable.ReadableFile }

func (keptOpen) Close() error { return nil }

// judge acts on the outcome of a check. It is false if the file is to be tried again.
func (sc *scrub) judge(path string, err error, failingSince time.Time) (done bool) {
	gone := errors.Is(err, iofs.ErrNotExist)
	switch {
	case err == nil, sc.db.closing.Err() != nil, !slices.Contains(sc.files(), path):
		delete(sc.lasting, path)
	case errors.Is(err, ErrDamaged):
		sc.store.condemn(sc.db, err)
	case gone, !errors.Is(err, integrity.ErrUnreadable) && pebble.IsCorruptionError(err):
		sc.store.condemn(sc.db, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err))
	default:
		sc.noteFailure(path, err, failingSince)
		return false
	}
	return true
}

// noteFailure is for a file that could not be read. If it never reads, the database needs replacing as much as a damaged
// one: it cannot give a snapshot.
func (sc *scrub) noteFailure(path string, err error, failingSince time.Time) {
	sc.store.Counters.ReadErrors.Add(1)
	if failingSince.IsZero() {
		sc.store.log.Warn("a file of the saved state cannot be read; it will be tried again", "file", path, "error", err)
	} else if integrity.BlamesDisk(err) && time.Since(failingSince) >= integrity.LastingAfter(sc.every) {
		sc.lasting[path] = true
		why := fmt.Errorf("%s keeps failing: %w", path, err)
		if sc.db.reads.unreadable.Swap(&why) == nil {
			sc.store.log.Error("the saved state has a bad file", "directory", sc.db.dir, "error", why)
		}
	}
}

// noteRecovery takes that verdict back. Storage that all nodes share fails for all of them, and then none could replace another's state.
func (sc *scrub) noteRecovery(files []string) {
	maps.DeleteFunc(sc.lasting, func(path string, _ bool) bool { return !slices.Contains(files, path) })
	if len(sc.lasting) == 0 && sc.db.closing.Err() == nil && sc.db.reads.unreadable.Swap(nil) != nil {
		sc.store.log.Info("every file of the saved state can be read again", "directory", sc.db.dir)
	}
}

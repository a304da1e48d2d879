package state

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/lanternway/logitx/internal/integrity"
	"github.com/lanternway/logitx/internal/pace"
)

// The scrub finds damage in rows that nobody reads, which is most of the archive. Without it, the damage would be
// found only when another node has lost its disk and needs a snapshot.

// maxScrubPause is how long the scrub waits when no file is due, and between two tries at a file that it cannot read.
const maxScrubPause = time.Second

// StartScrub has the files of the current database, and of each that replaces it, checked on the disk at this
// interval. What it finds is reported by Damage.
func (s *Store) StartScrub(every time.Duration) {
	s.scrubEvery = every
	s.startScrub(s.db)
}

func (s *Store) startScrub(d *database) {
	if s.scrubEvery > 0 {
		sc := &scrub{store: s, db: d, every: s.scrubEvery}
		d.readers.Go(sc.run)
	}
}

// scrub is the checking of one database.
type scrub struct {
	store *Store
	db    *database
	every time.Duration
	// files has those that the database consists of, by path.
	files map[string]*scrubbedFile
}

type scrubbedFile struct {
	dueAt time.Time
	// failingSince is when the present run of failed checks began. It is zero if the last check could read the file.
	failingSince time.Time
}

func (sc *scrub) run() {
	defer sc.store.Counters.Failing.Store(false) // from then on, Damage says what is wrong
	for sc.db.damaged() == nil && sc.db.closing.Err() == nil {
		path := sc.next()
		sc.store.Counters.Failing.Store(sc.anyFailing())
		if path == "" {
			pace.Sleep(sc.db.closing, min(sc.every, maxScrubPause))
			continue
		}
		sc.judge(path, sc.check(path))
	}
}

func (sc *scrub) anyFailing() bool {
	for _, f := range sc.files {
		if !f.failingSince.IsZero() {
			return true
		}
	}
	return false
}

// next returns the file that is most overdue, or none. A file in which a read has failed goes first.
func (sc *scrub) next() string {
	sc.listFiles()
	for path := range sc.db.reads.takeFailed() {
		if f := sc.files[path]; f != nil && f.failingSince.IsZero() {
			f.dueAt = time.Time{}
		}
	}
	due := slices.Collect(maps.Keys(sc.files))
	due = slices.DeleteFunc(due, func(path string) bool { return time.Now().Before(sc.files[path].dueAt) })
	if len(due) == 0 {
		return ""
	}
	for _, path := range due {
		if !sc.files[path].failingSince.IsZero() {
			return path
		}
	}
	return slices.MinFunc(due, func(a, b string) int { return sc.files[a].dueAt.Compare(sc.files[b].dueAt) })
}

// listFiles brings files up to date. Those that the scrub begins with are due at once. Later ones wait a while, since
// most tables are soon compacted away.
func (sc *scrub) listFiles() {
	dueAt := time.Now()
	if sc.files != nil {
		dueAt = dueAt.Add(integrity.FirstScrubAfter(sc.every))
	}
	fs := sc.store.fs
	var paths []string
	levels, _ := sc.db.SSTables() // it can fail only when asked for properties
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, fs.PathJoin(sc.db.dir, table.BackingSSTNum.String()+tableSuffix))
	}
	// If the directory cannot be listed just now, the manifest is checked when it can.
	if manifest, err := manifestPath(fs, sc.db.dir); err == nil {
		paths = append(paths, manifest)
	}
	files := make(map[string]*scrubbedFile, len(paths))
	for _, path := range paths {
		files[path] = sc.files[path]
		if files[path] == nil {
			files[path] = &scrubbedFile{dueAt: dueAt}
		}
	}
	sc.files = files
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

// keptOpen lets check close its file in one place, whether or not Pebble has taken it over.
type keptOpen struct{ *integrity.DiskReader }

func (keptOpen) Close() error { return nil }

// judge acts on the outcome of a check.
func (sc *scrub) judge(path string, err error) {
	sc.listFiles()
	f := sc.files[path]
	if f == nil || sc.db.closing.Err() != nil {
		return // the database no longer needs the file
	}
	gone := errors.Is(err, iofs.ErrNotExist)
	switch {
	case err == nil:
		*f = scrubbedFile{dueAt: time.Now().Add(sc.every)}
	case errors.Is(err, ErrDamaged):
		sc.store.condemn(sc.db, err)
	case gone, !errors.Is(err, integrity.ErrUnreadable) && pebble.IsCorruptionError(err):
		sc.store.condemn(sc.db, fmt.Errorf("%w: %s: %w", ErrDamaged, path, err))
	default:
		sc.noteFailure(path, f, err)
	}
}

// noteFailure has a file that could not be read tried again. If it never reads, the database needs replacing as much
// as a damaged one: it cannot give a snapshot.
func (sc *scrub) noteFailure(path string, f *scrubbedFile, err error) {
	sc.store.Counters.ReadErrors.Add(1)
	f.dueAt = time.Now().Add(min(sc.every, maxScrubPause))
	if f.failingSince.IsZero() {
		f.failingSince = time.Now()
		sc.store.log.Warn("a file of the saved state cannot be read; it will be tried again", "file", path, "error", err)
	} else if integrity.BlamesDisk(err) && time.Since(f.failingSince) >= integrity.LastingAfter(sc.every) {
		sc.store.condemn(sc.db, fmt.Errorf("%s keeps failing: %w", path, err))
	}
}

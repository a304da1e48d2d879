package state

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// ErrDamaged means that the state's files or rows were read, and are not those that were written. No other error does.
var ErrDamaged = errors.New("the saved state is damaged")

// pebbleFormat is the format of Pebble's files. Pebble moves a database up to the format that it is asked for, and
// then no older release can open it. So this is a fixed one, which an upgrade of the library does not change.
const pebbleFormat = pebble.FormatValueSeparation

// Damage returns why the current database should be replaced by a peer's, or nil. The store goes on working as far as
// it can meanwhile: only what needs the bad part of a file fails. Any goroutine may call it at any time.
func (s *Store) Damage() error {
	if db := s.inUse.Load(); db != nil {
		return db.damaged()
	}
	return nil
}

func (d *database) damaged() error {
	if why := d.damage.Load(); why != nil {
		return *why
	}
	if why := d.reads.unreadable.Load(); why != nil {
		return *why
	}
	return nil
}

// condemn records the first reason for which a database should be replaced.
func (s *Store) condemn(d *database, why error) {
	if !d.damage.CompareAndSwap(nil, &why) {
		return
	}
	if errors.Is(why, ErrDamaged) {
		s.Counters.Damaged.Add(1)
	}
	s.log.Error("the saved state has a bad file", "directory", d.dir, "error", why)
}

// classify says what an error from opening or loading a database means. Pebble reports some failed reads as corruption,
// and hands an error from its background work to a later caller. So its word is taken only if the system has returned
// no error at all since the database was opened.
func (d *database) classify(err error) error {
	if err == nil {
		return nil
	}
	if cause := d.reads.lastFailure(); cause != nil {
		return integrity.Unreadable(cause)
	}
	// The manifest, which has checksums, names every table and its size. Pebble has no marker for a size that differs.
	absent := errors.Is(err, iofs.ErrNotExist) || errors.Is(err, pebble.ErrDBDoesNotExist)
	resized := strings.Contains(err.Error(), "object size mismatch")
	if !errors.Is(err, ErrDamaged) && (pebble.IsCorruptionError(err) || absent || resized) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// inspect checks, before Pebble opens a database and begins to change it, what Pebble would get wrong.
func inspect(fs vfs.FS, dir string) error {
	version, err := atomicfs.ReadMarker(fs, dir, "format-version")
	if err != nil {
		return err
	}
	if version == "" {
		return fmt.Errorf("%w: %s has lost the file that gives its format", ErrDamaged, dir)
	}
	if number, err := strconv.ParseUint(version, 10, 64); err != nil || number != uint64(pebbleFormat) {
		return fmt.Errorf("%s has Pebble's format %s, and this release reads format %s: run the release that wrote it", dir, version, pebbleFormat)
	}
	path, err := manifestPath(fs, dir)
	if err != nil {
		return err
	}
	f, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	manifest, err := io.ReadAll(f)
	if err != nil {
		return err
	}
	if err := checkManifest(path, manifest); err != nil {
		return err
	}
	return removeOptionFiles(fs, dir)
}

func manifestPath(fs vfs.FS, dir string) (string, error) {
	name, err := atomicfs.ReadMarker(fs, dir, "manifest")
	if err == nil && name == "" {
		err = fmt.Errorf("%w: %s has lost the file that names its manifest", ErrDamaged, dir)
	}
	return fs.PathJoin(dir, name), err
}

// checkManifest finds damage that Pebble would take for the torn end of its manifest. Pebble would go back to an
// earlier list of tables, and delete all that are not on it. Each record is synced before the next is written, and
// the first before the manifest is named, so a bad record is a torn one only if it is the last and not the first.
func checkManifest(path string, manifest []byte) error {
	// A record begins with a checksum of 4 bytes, a length of 2, and a kind. This is the kind of one that is in one piece.
	const kindAt, wholeKind = 6, 1
	records := record.NewReader(bytes.NewReader(manifest), 0)
	if skipRecord(records) != nil {
		return fmt.Errorf("%w: the first record of %s does not match its checksum", ErrDamaged, path)
	}
	goodBytes := int(records.Offset())
	for skipRecord(records) == nil {
		goodBytes = int(records.Offset())
	}
	for at := goodBytes + 1; at+kindAt < len(manifest); at++ {
		if manifest[at+kindAt] == wholeKind && skipRecord(record.NewReader(bytes.NewReader(manifest[at:]), 0)) == nil {
			return fmt.Errorf("%w: the record at byte %d of %s does not match its checksum", ErrDamaged, goodBytes, path)
		}
	}
	return nil
}

func skipRecord(records *record.Reader) error {
	r, err := records.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, r)
	}
	return err
}

// removeOptionFiles removes Pebble's note of the options that it last ran with, which it writes anew at each start.
// The note holds no data and has no checksum, so a flipped bit in it would stop the node for no reason.
func removeOptionFiles(fs vfs.FS, dir string) error {
	names, err := fs.List(dir)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, fs.Remove(fs.PathJoin(dir, name)))
		}
	}
	return err
}

const (
	// failedReadPause follows a failed read. Pebble starts a failed compaction again at once, and would otherwise spin.
	failedReadPause = 20 * time.Millisecond
	// shortageTimeout is how long the creation of a file waits for a descriptor.
	shortageTimeout = 30 * time.Second
)

// readWatch is the file system of one database. It remembers the errors that the system returned in place of bytes.
type readWatch struct {
	vfs.FS
	counters *integrity.Counters
	// unreadable is a reason to replace the database, but only until the scrub can read every file again.
	unreadable atomic.Pointer[error]

	mu   sync.Mutex
	last error
	// failed has the files that the scrub has yet to hear of.
	failed map[string]bool
	// everFailed has those too of which it has heard.
	everFailed sync.Map
}

// note passes on the result of reading a file or directory.
func (w *readWatch) note(path string, err error) error {
	if err == nil || errors.Is(err, io.EOF) || errors.Is(err, iofs.ErrNotExist) {
		return err
	}
	w.counters.ReadErrors.Add(1)
	w.everFailed.Store(path, true)
	w.mu.Lock()
	w.last = err
	w.failed[path] = true
	w.mu.Unlock()
	time.Sleep(failedReadPause)
	return err
}

func (w *readWatch) lastFailure() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.last
}

// leaveToScrub has the scrub check a file, if a read of it has ever failed. Pebble may have taken that for corruption.
func (w *readWatch) leaveToScrub(path string) bool {
	if _, failed := w.everFailed.Load(path); !failed {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failed[path] = true
	return true
}

// takeFailed returns the files with a failed read since the last call.
func (w *readWatch) takeFailed() map[string]bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	failed := w.failed
	w.failed = map[string]bool{}
	return failed
}

func (w *readWatch) Unwrap() vfs.FS { return w.FS }

func (w *readWatch) List(dir string) ([]string, error) {
	names, err := w.FS.List(dir)
	return names, w.note(dir, err)
}

func (w *readWatch) Stat(path string) (vfs.FileInfo, error) {
	info, err := w.FS.Stat(path)
	return info, w.note(path, err)
}

func (w *readWatch) OpenDir(dir string) (vfs.File, error) {
	f, err := w.FS.OpenDir(dir)
	return f, w.note(dir, err)
}

func (w *readWatch) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := w.FS.Open(path, options...)
	if err != nil {
		return nil, w.note(path, err)
	}
	return watchedFile{File: f, path: path, watch: w}, nil
}

// Create waits out a shortage of descriptors, because Pebble ends the process if it cannot begin a manifest.
func (w *readWatch) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	for began := time.Now(); ; time.Sleep(failedReadPause) {
		f, err := w.FS.Create(path, category)
		if !integrity.IsShortage(err) || time.Since(began) > shortageTimeout {
			return f, err
		}
	}
}

type watchedFile struct {
	vfs.File
	path  string
	watch *readWatch
}

func (f watchedFile) Read(b []byte) (int, error) {
	n, err := f.File.Read(b)
	return n, f.watch.note(f.path, err)
}

func (f watchedFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := integrity.ReadAt(f.File, b, offset, f.watch.counters)
	return n, f.watch.note(f.path, err)
}

func (f watchedFile) Stat() (vfs.FileInfo, error) {
	info, err := f.File.Stat()
	return info, f.watch.note(f.path, err)
}

package diskwatch

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

// filesPerCheck bounds the work of one second. A terabyte of payloads is some 60,000 files, so one deleted file is
// found within about half a minute even then, and a deleted directory of them at once.
const filesPerCheck = 2000

// files is the set of files below a directory that the node has opened or created, and has not removed or renamed since.
// Files that it has set aside are not among them, even if it has read them since, so an operator may delete those.
type files struct {
	fs  vfs.FS
	dir string

	// changing is held for reading from before the node changes a name until known has been told. While it is held
	// for writing, known therefore differs from the disk only by what others have done.
	changing sync.RWMutex

	mu    sync.Mutex
	known map[string]*identity

	// due are the paths that the current pass has yet to check. Only checkSome uses it.
	due []string
}

// identity tells a file from another by the same name.
type identity struct {
	inode uint64
	// size is the largest that has been seen. A node never truncates a file, but copying an older one over it does.
	size        int64
	wasCutShort bool
}

func identityOf(info vfs.FileInfo) *identity {
	id := &identity{size: info.Size()}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		id.inode = stat.Ino
	}
	return id
}

func within(dir, path string) bool {
	dir, path = filepath.Clean(dir), filepath.Clean(path)
	return path == dir || strings.HasPrefix(path, dir+string(filepath.Separator))
}

func (f *files) init(fs vfs.FS, dir string) {
	f.fs = fs
	f.dir = dir
	f.known = map[string]*identity{}
}

// remember adds the file that is at path now, unless one is known there already: opening a file must not make
// the node accept its replacement. The lock is held across Stat so that a concurrent removal is not overtaken.
func (f *files) remember(path string) {
	if !within(f.dir, path) || within(filepath.Join(f.dir, integrity.DamagedDir), path) {
		return
	}
	path = filepath.Clean(path)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.known[path] != nil {
		return
	}
	if info, err := f.fs.Stat(path); err == nil && !info.IsDir() {
		f.known[path] = identityOf(info)
	}
}

func (f *files) noteCutShort(path string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if known := f.known[filepath.Clean(path)]; known != nil {
		known.wasCutShort = true
	}
}

// forget takes out the file at path.
func (f *files) forget(path string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.known, filepath.Clean(path))
}

// forgetAll takes out the file at path or, if it was a directory, all that was below it.
func (f *files) forgetAll(path string) {
	path = filepath.Clean(path)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.known[path] != nil {
		delete(f.known, path)
		return
	}
	prefix := path + string(filepath.Separator)
	maps.DeleteFunc(f.known, func(known string, _ *identity) bool { return strings.HasPrefix(known, prefix) })
}

// checkSome looks at the next files in turn, and returns an error if one is not as the node left it.
func (f *files) checkSome() error {
	if len(f.due) == 0 {
		f.mu.Lock()
		f.due = slices.Collect(maps.Keys(f.known))
		f.mu.Unlock()
	}
	batch := f.due[:min(len(f.due), filesPerCheck)]
	f.due = f.due[len(batch):]
	for _, path := range batch {
		if f.check(path) == nil {
			continue
		}
		// The node may be in the middle of removing the file. If it is changing any name, look again next time.
		if !f.changing.TryLock() {
			continue
		}
		err := f.check(path)
		f.changing.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *files) check(path string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	was := f.known[path]
	if was == nil {
		return nil
	}
	info, err := f.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s has been deleted while the node was using it", path)
	}
	if err != nil {
		return nil // a disk that cannot be read is no evidence that a file has gone
	}
	is := identityOf(info)
	if is.inode != was.inode || is.size < was.size || was.wasCutShort {
		return fmt.Errorf("%s has been replaced or cut short while the node was using it", path)
	}
	was.size = is.size
	return nil
}

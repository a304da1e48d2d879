package logbackup

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A scratchFS has a replay's rows, which are not encrypted. Its directories are in memory, and the content of each file is in a
// file on the disk that has no name. The kernel frees those however the process ends.
type scratchFS struct {
	// FS has an empty file for each of contents.
	vfs.FS
	dir string

	mu       sync.Mutex
	contents map[string]*content
}

// A content stays open while it has a name in the scratchFS, or a handle.
type content struct {
	*os.File
	users atomic.Int32
}

func (c *content) hold() *content {
	c.users.Add(1)
	return c
}

func (c *content) release() {
	if c != nil && c.users.Add(-1) == 0 {
		_ = c.File.Close() // nobody reads it again
	}
}

func newScratchFS(dir string) *scratchFS {
	return &scratchFS{FS: vfs.NewMem(), dir: dir, contents: map[string]*content{}}
}

// name gives a name to a content that has been held for it, or with nil takes the name away. The caller has the lock.
func (s *scratchFS) name(name string, c *content) {
	name = path.Clean(name)
	s.contents[name].release()
	if s.contents[name] = c; c == nil {
		delete(s.contents, name)
	}
}

func (s *scratchFS) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for name := range s.contents {
		s.name(name, nil)
	}
}

func (s *scratchFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := os.CreateTemp(s.dir, ".logitx-rows-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	empty, err := s.FS.Create(name, category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	c := &content{File: file}
	s.name(name, c.hold())
	return &scratchFile{File: empty, content: c.hold()}, nil
}

func (s *scratchFS) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	empty, err := s.FS.Open(name)
	if c := s.contents[path.Clean(name)]; err == nil && c != nil {
		return &scratchFile{File: empty, content: c.hold()}, nil
	}
	return empty, err
}

func (s *scratchFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	f, err := s.Open(name)
	if errors.Is(err, os.ErrNotExist) {
		return s.Create(name, category)
	}
	return f, err
}

func (s *scratchFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := s.Remove(from); err != nil {
		return nil, err
	}
	return s.Create(to, category)
}

func (s *scratchFS) Stat(name string) (vfs.FileInfo, error) {
	f, err := s.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return f.Stat()
}

func (s *scratchFS) Link(from, to string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	err := s.FS.Link(from, to)
	if c := s.contents[path.Clean(from)]; err == nil && c != nil {
		s.name(to, c.hold())
	}
	return err
}

func (s *scratchFS) Rename(from, to string) error {
	return s.move(from, to, func() error { return s.FS.Rename(from, to) })
}

func (s *scratchFS) Remove(name string) error {
	return s.move(name, "", func() error { return s.FS.Remove(name) })
}

func (s *scratchFS) RemoveAll(name string) error {
	return s.move(name, "", func() error { return s.FS.RemoveAll(name) })
}

// move does to the contents at and below from what change does to the directories. With an empty to, it removes them.
func (s *scratchFS) move(from, to string, change func() error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := change(); err != nil {
		return err
	}
	for name, c := range s.contents {
		if rest, found := strings.CutPrefix(name, path.Clean(from)); found && (rest == "" || rest[0] == '/') {
			if to != "" {
				s.name(to+rest, c.hold())
			}
			s.name(name, nil)
		}
	}
	return nil
}

// A scratchFile leaves its syncs to the empty file in memory, since nothing is to outlast the process.
type scratchFile struct {
	vfs.File
	content *content
	offset  int64
}

func (f *scratchFile) ReadAt(b []byte, at int64) (int, error)  { return f.content.ReadAt(b, at) }
func (f *scratchFile) WriteAt(b []byte, at int64) (int, error) { return f.content.WriteAt(b, at) }

func (f *scratchFile) Read(b []byte) (int, error) {
	n, err := f.ReadAt(b, f.offset)
	f.offset += int64(n)
	if n > 0 && err == io.EOF {
		err = nil
	}
	return n, err
}

func (f *scratchFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *scratchFile) Stat() (vfs.FileInfo, error) {
	empty, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	onDisk, err := f.content.Stat()
	if err != nil {
		return nil, err
	}
	return sizedInfo{empty, onDisk.Size()}, nil
}

func (f *scratchFile) Close() error {
	f.content.release()
	f.content = nil
	return f.File.Close()
}

type sizedInfo struct {
	vfs.FileInfo
	bytes int64
}

func (i sizedInfo) Size() int64 { return i.bytes }

var abandonedName = regexp.MustCompile(`^logitx-replay-\d+$`)

// removeAbandonedScratch deletes the unencrypted rows that a replay of release 0.4 left if it was killed. It passes over
// a folder whose store is still locked, or that has no store. A failure is no reason to go without the replay.
func removeAbandonedScratch(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if !entry.IsDir() || !abandonedName.MatchString(entry.Name()) {
			continue
		}
		folder := filepath.Join(dir, entry.Name())
		locks, _ := fs.Glob(os.DirFS(folder), "*/LOCK")
		if len(locks) > 0 && !slices.ContainsFunc(locks, func(name string) bool { return isLocked(filepath.Join(folder, name)) }) {
			_ = os.RemoveAll(folder)
		}
	}
}

func isLocked(path string) bool {
	lock, err := vfs.Default.Lock(path)
	return err != nil || lock.Close() != nil
}

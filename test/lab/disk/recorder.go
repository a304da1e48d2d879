package disk

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Recorder is the real file system, with an undo log of all that changes under one directory. Paths must be absolute.
type Recorder struct {
	vfs.FS
	root string
	log  undoLog
	// names keeps what a record says of a name true until its operation is done.
	names sync.Mutex
}

// NewRecorder records changes under root in undoDir, which is outside root on the same file system.
// What is there already counts as durable. It can roll back as far as maxAge.
func NewRecorder(root, undoDir string, maxAge time.Duration) *Recorder {
	return &Recorder{FS: vfs.Default, root: root, log: undoLog{dir: undoDir, keep: max(maxAge, writeBack)}}
}

// Close lets another Recorder take over. A killed process has no need to.
func (r *Recorder) Close() { r.log.close() }

func (r *Recorder) Unwrap() vfs.FS { return r.FS }

// below is true of what is inside dir, but not of dir itself.
func below(dir, path string) bool {
	return strings.HasPrefix(filepath.Clean(path), dir+string(filepath.Separator))
}

func naming(path string) record {
	return record{
		header: header{Kind: named, Inode: inodeAt(filepath.Dir(path)), Before: inodeAt(path)},
		data:   []byte(filepath.Base(path)),
	}
}

// create does an operation that makes path if it is not there.
func (r *Recorder) create(path string, do func() error) error {
	r.names.Lock()
	defer r.names.Unlock()
	if n := naming(filepath.Clean(path)); n.Before == 0 && below(r.root, path) {
		if err := r.log.append(n); err != nil {
			return err
		}
	}
	return do()
}

// shelve takes a file or a whole directory out of its place, and keeps it with the log.
func (r *Recorder) shelve(path string) (shelf string, err error) {
	r.names.Lock()
	defer r.names.Unlock()
	if shelf, err = r.log.shelf(); err != nil {
		return "", err
	}
	if err := r.log.append(naming(filepath.Clean(path))); err != nil {
		return "", err
	}
	return shelf, os.Rename(path, shelf)
}

func (r *Recorder) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := r.Remove(name); err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	return r.OpenReadWrite(name, category)
}

func (r *Recorder) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (f vfs.File, err error) {
	err = r.create(name, func() (err error) {
		f, err = r.FS.OpenReadWrite(name, category, opts...)
		return err
	})
	return r.follow(name, f, err)
}

// Open is recorded because a file opened for reading can be synced.
func (r *Recorder) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := r.FS.Open(name, opts...)
	return r.follow(name, f, err)
}

func (r *Recorder) OpenDir(name string) (vfs.File, error) {
	f, err := r.FS.OpenDir(name)
	return r.follow(name, f, err)
}

func (r *Recorder) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := r.Rename(oldname, newname); err != nil {
		return nil, err
	}
	return r.OpenReadWrite(newname, category)
}

func (r *Recorder) Link(oldname, newname string) error {
	return r.create(newname, func() error { return r.FS.Link(oldname, newname) })
}

func (r *Recorder) Lock(name string) (lock io.Closer, err error) {
	err = r.create(name, func() (err error) {
		lock, err = r.FS.Lock(name)
		return err
	})
	return lock, err
}

func (r *Recorder) MkdirAll(dir string, perm os.FileMode) error {
	if below(r.root, dir) {
		if err := r.MkdirAll(filepath.Dir(filepath.Clean(dir)), perm); err != nil {
			return err
		}
	}
	return r.create(dir, func() error { return r.FS.MkdirAll(dir, perm) })
}

func (r *Recorder) Rename(oldname, newname string) error {
	if !below(r.root, newname) {
		return r.FS.Rename(oldname, newname)
	}
	r.names.Lock()
	defer r.names.Unlock()
	from, to := naming(filepath.Clean(oldname)), naming(filepath.Clean(newname))
	from.Other, to.Other = to.Inode, from.Inode
	if info, err := os.Lstat(newname); err == nil && !info.IsDir() {
		if _, err := r.keep(newname); err != nil {
			return err
		}
	}
	if err := r.log.append(from, to); err != nil {
		return err
	}
	return r.FS.Rename(oldname, newname)
}

// keep gives a file another name, with the log.
func (r *Recorder) keep(path string) (shelf string, err error) {
	if shelf, err = r.log.shelf(); err != nil {
		return "", err
	}
	return shelf, os.Link(path, shelf)
}

func (r *Recorder) Remove(name string) error {
	info, err := os.Lstat(name)
	if err != nil {
		return err
	}
	if !below(r.root, name) {
		return r.FS.Remove(name)
	}
	if info.IsDir() {
		if inside, _ := r.List(name); len(inside) > 0 {
			return &fs.PathError{Op: "remove", Path: name, Err: syscall.ENOTEMPTY}
		}
	}
	_, err = r.shelve(name)
	return err
}

// RemoveAll goes name by name, as the real one does, so that a crash can find it half done.
func (r *Recorder) RemoveAll(name string) error {
	info, err := os.Lstat(name)
	if os.IsNotExist(err) {
		return nil
	}
	if err == nil && info.IsDir() {
		inside, _ := r.List(name)
		for _, child := range inside {
			if err := r.RemoveAll(filepath.Join(name, child)); err != nil {
				return err
			}
		}
	}
	return r.Remove(name)
}

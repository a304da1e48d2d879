package diskwatch

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Unwrap implements vfs.FS.
func (w *Watcher) Unwrap() vfs.FS { return w.FS }

// Create implements vfs.FS.
func (w *Watcher) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer w.change("creation", name)()
	f, err := w.FS.Create(name, category)
	w.files.forget(name)
	return w.opened(name, f, err)
}

// Open implements vfs.FS.
func (w *Watcher) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := w.FS.Open(name, opts...)
	return w.opened(name, f, err)
}

// OpenReadWrite implements vfs.FS.
func (w *Watcher) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := w.FS.OpenReadWrite(name, category, opts...)
	return w.opened(name, f, err)
}

// OpenDir implements vfs.FS.
func (w *Watcher) OpenDir(name string) (vfs.File, error) {
	f, err := w.FS.OpenDir(name)
	return w.opened(name, f, err)
}

// ReuseForWrite implements vfs.FS.
func (w *Watcher) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer w.change("renaming", oldname)()
	f, err := w.FS.ReuseForWrite(oldname, newname, category)
	w.files.forget(oldname)
	w.files.forget(newname)
	return w.opened(newname, f, err)
}

// Rename implements vfs.FS. Under its new name, a file is watched only once the node opens it.
func (w *Watcher) Rename(oldname, newname string) error {
	defer w.change("renaming", oldname)()
	err := w.FS.Rename(oldname, newname)
	w.files.forgetAll(oldname)
	w.files.forget(newname)
	return err
}

// Remove implements vfs.FS. Removing a large file may rightly take long, so it is not timed.
func (w *Watcher) Remove(name string) error {
	w.files.changing.RLock()
	defer w.files.changing.RUnlock()
	defer w.files.forget(name)
	return w.FS.Remove(name)
}

// RemoveAll implements vfs.FS.
func (w *Watcher) RemoveAll(name string) error {
	w.files.changing.RLock()
	defer w.files.changing.RUnlock()
	defer w.files.forgetAll(name)
	return w.FS.RemoveAll(name)
}

// change times an operation that changes a name, and keeps the check of the files from seeing it half done.
func (w *Watcher) change(what, name string) (end func()) {
	w.files.changing.RLock()
	endTiming := w.timer.begin(what, name)
	return func() {
		endTiming()
		w.files.changing.RUnlock()
	}
}

func (w *Watcher) opened(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	w.files.remember(name)
	return &timedFile{File: f, name: name, timer: &w.timer, reads: &w.reads, slowReads: &w.slowReads, files: &w.files}, nil
}

// timedFile times reads, writes and syncs. A read can hang on one bad sector while the probe still passes.
type timedFile struct {
	vfs.File
	name      string
	timer     *timer
	reads     *timer
	slowReads *slowReads
	files     *files
	// size is one that the file has had.
	size atomic.Int64
}

// checkSize comes before and after each write, since a write gives a file that was cut short its size back, with a hole.
func (f *timedFile) checkSize() {
	was := f.size.Load()
	info, err := f.File.Stat()
	if err != nil {
		return
	}
	if info.Size() < was {
		f.files.noteCutShort(f.name)
	}
	f.size.Store(info.Size())
}

func (f *timedFile) Read(b []byte) (int, error) {
	defer f.reads.begin("read", f.name)()
	return f.File.Read(b)
}

func (f *timedFile) ReadAt(b []byte, offset int64) (int, error) {
	defer f.reads.begin("read", f.name)()
	defer f.slowReads.begin(len(b))()
	return f.File.ReadAt(b, offset)
}

func (f *timedFile) Write(b []byte) (int, error) {
	defer f.timer.begin("write", f.name)()
	f.checkSize()
	defer f.checkSize()
	return f.File.Write(b)
}

func (f *timedFile) WriteAt(b []byte, offset int64) (int, error) {
	defer f.timer.begin("write", f.name)()
	f.checkSize()
	defer f.checkSize()
	return f.File.WriteAt(b, offset)
}

func (f *timedFile) Sync() error {
	defer f.timer.begin("sync", f.name)()
	return f.File.Sync()
}

func (f *timedFile) SyncData() error {
	defer f.timer.begin("sync", f.name)()
	return f.File.SyncData()
}

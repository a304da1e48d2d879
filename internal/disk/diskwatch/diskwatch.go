// Package diskwatch notices the two failures of a disk that return no error: operations that never finish, and files
// that are deleted or replaced while the node still has them open.
//
// A Watcher is a file system that passes everything on to the real one. It times each write and sync, and remembers
// each file that the node has opened. So that an idle node is tested too, it writes, syncs and reads a small file every second.
package diskwatch

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
)

const (
	// ProbeFile is the file in the data directory that is written to test the disk. Its content means nothing.
	ProbeFile  = "probe"
	probeEvery = time.Second

	// SlowAfter is how long a write or sync may take before the cluster should stop relying on the disk. A leader
	// gives up after 2.5 s without a commit, so a majority that needs such a disk does not work.
	SlowAfter = 2 * time.Second
	// HungAfter is how long one must have been outstanding before the node counts as out of action.
	HungAfter = 5 * time.Second
	// rememberSlowFor keeps a disk on which every sync is slow from looking well just after each one.
	rememberSlowFor = 5 * time.Second
)

// Watcher is a vfs.FS. It is safe for concurrent use.
type Watcher struct {
	vfs.FS
	dataDir string
	// stores are the directories below dataDir in which the node must be able to create files.
	stores    []string
	timer     timer
	reads     timer
	slowReads slowReads
	files     files
	// probeFailure is nil if the last probe succeeded.
	probeFailure atomic.Pointer[error]
	// forbidden is nil unless the last probe was not allowed to create a file in one of stores.
	forbidden atomic.Pointer[error]
}

// New watches all that is written through it to fs, and the files below dataDir. stores names some directories in dataDir.
func New(fs vfs.FS, dataDir string, stores ...string) *Watcher {
	w := &Watcher{FS: fs, dataDir: dataDir, stores: stores}
	w.timer.init(time.Now)
	w.reads.init(time.Now)
	w.files.init(fs, dataDir)
	return w
}

// Run tests the disk until ctx ends, and then returns nil. It returns an error as soon as one of the node's files has
// been deleted or replaced. The node must then stop, because it would go on confirming writes that no start can find.
func (w *Watcher) Run(ctx context.Context) error {
	for {
		if err := w.files.checkSome(); err != nil {
			return err
		}
		w.probe()
		w.probeStores()
		if !pace.Sleep(ctx, probeEvery) {
			return nil
		}
	}
}

func (w *Watcher) probe() {
	err := w.writeProbe()
	// A full disk is working, and the node reports its lack of room separately.
	if err == nil || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		err = w.createProbe(w.dataDir)
	}
	if err == nil {
		w.probeFailure.Store(nil)
	} else {
		w.probeFailure.Store(&err)
	}
}

// probeStores finds a directory that has the wrong owner or mode, as after it was put back by hand. A node starts on such a
// directory, and works until it needs a new file. Other errors are left to probe, since they concern the whole disk.
func (w *Watcher) probeStores() {
	for _, store := range w.stores {
		if err := w.createProbe(w.PathJoin(w.dataDir, store)); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
			w.forbidden.Store(&err)
			return
		}
	}
	w.forbidden.Store(nil)
}

// createProbe finds a disk that has run out of inodes. It shows free space and takes writes, until the store needs its next file.
func (w *Watcher) createProbe(dir string) error {
	path := w.PathJoin(dir, ProbeFile+".new")
	defer w.timer.begin("test write", path)()
	f, err := w.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return fmt.Errorf("it cannot create a file: %w", err)
	}
	return errors.Join(f.Close(), w.FS.Remove(path))
}

// writeProbe opens the file anew each time, so that it tests the directory's path and not an old handle.
func (w *Watcher) writeProbe() error {
	path := w.PathJoin(w.dataDir, ProbeFile)
	defer w.timer.begin("test write", path)()
	// The real file system is used, since nothing is lost if somebody deletes this file.
	f, err := w.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content := binary.LittleEndian.AppendUint64(nil, uint64(time.Now().UnixNano()))
	_, err = f.WriteAt(content, 0)
	if err == nil {
		err = f.SyncData()
	}
	if err == nil {
		_, err = f.ReadAt(content, 0)
	}
	return errors.Join(err, f.Close())
}

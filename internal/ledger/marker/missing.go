package marker

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// RestoreIfMissing writes the marker again if its file has been deleted or replaced, and says whether it has done so.
// Until then the node is writing to a file that no later process can find. A running process knows what it has
// written, so the new marker says no more than the old one would have.
//
// An error means that the next start may find no marker.
func (w *Marker) RestoreIfMissing() (restored bool, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	held, err := w.file.Stat()
	if err != nil {
		return false, err
	}
	named, err := w.fs.Stat(w.fs.PathJoin(w.dir, markerFile))
	if err == nil && identify(named) == identify(held) {
		return false, nil
	}
	if err != nil && !errors.Is(err, iofs.ErrNotExist) {
		return false, err
	}
	if err := w.checkStillOn(identify(held).device); err != nil {
		return false, err
	}
	file, err := openMarker(w.fs, w.dir)
	if err != nil {
		return false, err
	}
	old := w.file
	w.file = file
	if err := w.testify(); err != nil {
		w.file = old
		return false, errors.Join(err, file.Close())
	}
	_ = old.Close() // nothing reads it any more
	return true, nil
}

// checkStillOn keeps a marker from being written under the mount point of a device that has been unmounted.
// A backup might cover it there, and the marker on the device would fall behind.
func (w *Marker) checkStillOn(device uint64) error {
	dir := w.dir
	info, err := w.fs.Stat(dir)
	for errors.Is(err, iofs.ErrNotExist) && dir != w.fs.PathDir(dir) {
		dir = w.fs.PathDir(dir)
		info, err = w.fs.Stat(dir)
	}
	if err == nil && identify(info).device != device {
		return fmt.Errorf("%s is no longer on the device that it was on when the node started", w.dir)
	}
	return err
}

// identity is zero on a file system that has no inodes, where only a deletion is noticed.
type identity struct{ device, inode uint64 }

func identify(info vfs.FileInfo) identity {
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return identity{}
	}
	return identity{device: uint64(stat.Dev), inode: stat.Ino}
}

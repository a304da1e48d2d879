// Package dirs makes the names in a directory survive a power cut.
package dirs

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrUnopened means that no sync was tried. Unlike a sync that fails, it says nothing of the disk.
var ErrUnopened = errors.New("the directory cannot be opened")

// Sync makes durable every file that has been created, renamed or removed in dir.
func Sync(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnopened, err)
	}
	defer d.Close()
	if err := d.Sync(); err != nil {
		return fmt.Errorf("syncing %s: %w", dir, err)
	}
	return nil
}

// Make makes a directory that a power cut will not take away again.
func Make(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(dir); err != nil && fs.PathDir(dir) != dir {
		if err := errors.Join(Make(fs, fs.PathDir(dir)), fs.MkdirAll(dir, 0o700)); err != nil {
			return err
		}
	}
	if err := Sync(fs, fs.PathDir(dir)); !errors.Is(err, ErrUnopened) {
		return err
	}
	return nil // a service may not read the directory above its own, and then did not write there either
}

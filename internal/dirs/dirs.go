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

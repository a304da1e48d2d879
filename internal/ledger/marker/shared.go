package marker

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sharedMemory is where the marker's directory is by default. Every user of the machine can make names there.
const sharedMemory = "/dev/shm"

// openMarker refuses a directory in sharedMemory that is not this user's alone. Whoever made it could have planted a link
// to any of the node's files, or forged the marker.
func openMarker(fs vfs.FS, dir string) (vfs.File, error) {
	if filepath.Dir(dir) == sharedMemory {
		if err := claim(dir); err != nil {
			return nil, err
		}
	}
	return open(fs, dir, markerFile)
}

// claim makes the directory before it looks, so that nobody can make it in between. Only its owner can then delete it.
func claim(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, iofs.ErrExist) {
		return err
	}
	info, err := os.Lstat(dir)
	if err != nil {
		return err
	}
	if !info.IsDir() || info.Mode().Perm()&0o022 != 0 || int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return fmt.Errorf("%s is a link, belongs to another user, or can be written by others; find out who made it, and delete it", dir)
	}
	return nil
}

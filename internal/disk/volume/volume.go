// Package volume finds out what kind of storage a directory is on.
package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Volume is a mounted file system.
type Volume struct {
	// ID is the same for every directory of one file system.
	ID uint64
	// InMemory is true of a file system that a reboot empties.
	InMemory bool
	// Disk names the disk that holds the file system, such as "sda" for any of its partitions.
	// It is empty if that is not known. A logical volume counts as a disk of its own.
	Disk string
}

// Of returns the volume that holds dir, or that will hold it once it has been made.
func Of(dir string) (Volume, error) {
	var stat unix.Stat_t
	err := unix.Stat(dir, &stat)
	parent := filepath.Dir(dir)
	if errors.Is(err, fs.ErrNotExist) && parent != dir {
		return Of(parent)
	}
	if err != nil {
		return Volume{}, fmt.Errorf("looking at %s: %w", dir, err)
	}
	id := uint64(stat.Dev)
	memory, err := inMemory(dir)
	if err != nil {
		return Volume{}, fmt.Errorf("looking at the file system of %s: %w", dir, err)
	}
	return Volume{ID: id, InMemory: memory, Disk: diskOf("/sys", id)}, nil
}

package marker

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"os"
	"path/filepath"
	"strings"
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
	if !info.IsDir() || info.Mode().Perm()&0o022 != 0 || owner(info) != os.Geteuid() {
		return fmt.Errorf("%s is a link, belongs to another user, or can be written by others; find out who made it, and delete it", dir)
	}
	return nil
}

func owner(info iofs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

// Place gives the directory for a marker that belongs in dir. If a stranger has taken that name in sharedMemory,
// it is a substitute with a random ending, which later starts find again by its owner.
func Place(dir, dataDir string) (string, error) {
	if filepath.Dir(dir) != sharedMemory {
		return dir, nil
	}
	substitutes, err := ownSubstitutes(dir)
	if err != nil {
		return "", err
	}
	info, err := os.Lstat(dir)
	switch {
	case err == nil && !isStrangers(info, dataDir):
		// A marker that is left behind would vouch for an old image of the disk.
		for _, substitute := range substitutes {
			err = errors.Join(err, os.RemoveAll(substitute))
		}
		return dir, err
	case len(substitutes) > 1:
		return "", fmt.Errorf("any of %s may have the rollback marker; delete them all", strings.Join(substitutes, ", "))
	case len(substitutes) == 1:
		return substitutes[0], nil
	case err == nil:
		return os.MkdirTemp(sharedMemory, filepath.Base(dir)+substituteMark)
	}
	return dir, nil
}

// Claim makes the directory that Place gives, for other files than the marker. It fails unless that is this user's alone.
func Claim(dir, dataDir string) (string, error) {
	dir, err := Place(dir, dataDir)
	if err != nil {
		return "", err
	}
	return dir, claim(dir)
}

// substituteMark is in no node's name.
const substituteMark = "+"

// isStrangers is false for what an earlier run of the node may have made under another user. It may hold the true marker.
func isStrangers(info iofs.FileInfo, dataDir string) bool {
	data, err := os.Stat(dataDir)
	isOperators := owner(info) == os.Geteuid() || owner(info) == 0 || err == nil && owner(info) == owner(data)
	return !isOperators || info.Mode().IsRegular() // anybody may link to another's file
}

func ownSubstitutes(dir string) (paths []string, _ error) {
	entries, err := os.ReadDir(sharedMemory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), filepath.Base(dir)+substituteMark) {
			continue
		}
		if info, err := entry.Info(); err == nil && info.IsDir() && owner(info) == os.Geteuid() {
			paths = append(paths, filepath.Join(sharedMemory, entry.Name()))
		}
	}
	return paths, err
}

package integrity

import (
	"errors"
	"fmt"
	iofs "io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
)

// DamagedDir is the directory, beside those of the stores, that holds what they have set aside. A node reads that
// only to salvage an archive, and deletes from it only the payloads, after an erasure.
const DamagedDir = "damaged"

// SetAside moves the file or directory called name out of a store's directory and into DamagedDir, durably, and
// returns its new path. If it has gone already, the error is fs.ErrNotExist.
func SetAside(fs vfs.FS, storeDir, name string) (string, error) {
	dataDir := fs.PathDir(storeDir)
	aside := fs.PathJoin(dataDir, DamagedDir)
	// A store may use a name again, so the time keeps one from replacing another.
	now := time.Now().UTC().Format("20060102T150405.000000Z")
	path := fs.PathJoin(aside, fmt.Sprintf("%s-%s-%s", now, fs.PathBase(storeDir), name))
	err := fs.MkdirAll(aside, 0o700)
	if err == nil {
		err = dirs.Sync(fs, dataDir)
	}
	if err == nil {
		err = fs.Rename(fs.PathJoin(storeDir, name), path)
	}
	if err == nil {
		err = errors.Join(dirs.Sync(fs, aside), dirs.Sync(fs, storeDir))
	}
	if err != nil {
		return "", fmt.Errorf("setting %s aside: %w", fs.PathJoin(storeDir, name), err)
	}
	return path, nil
}

// DeleteSetAside deletes all that one store has set aside, durably, and returns the paths.
func DeleteSetAside(fs vfs.FS, storeDir string) (deleted []string, _ error) {
	aside := fs.PathJoin(fs.PathDir(storeDir), DamagedDir)
	names, err := fs.List(aside)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if _, rest, _ := strings.Cut(name, "-"); !strings.HasPrefix(rest, fs.PathBase(storeDir)+"-") {
			continue
		}
		path := fs.PathJoin(aside, name)
		if failure := fs.RemoveAll(path); failure != nil {
			err = errors.Join(err, failure)
		} else {
			deleted = append(deleted, path)
		}
	}
	if len(deleted) > 0 {
		err = errors.Join(err, dirs.Sync(fs, aside))
	}
	return deleted, err
}

// SetAsideBytes returns the size of all that has been set aside in a data directory.
func SetAsideBytes(fs vfs.FS, dataDir string) (int64, error) {
	return treeBytes(fs, fs.PathJoin(dataDir, DamagedDir))
}

func treeBytes(fs vfs.FS, path string) (int64, error) {
	info, err := fs.Stat(path)
	if errors.Is(err, iofs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	if !info.IsDir() {
		return info.Size(), nil
	}
	names, err := fs.List(path)
	if err != nil {
		return 0, err
	}
	var total int64
	for _, name := range names {
		bytes, err := treeBytes(fs, fs.PathJoin(path, name))
		if err != nil {
			return 0, err
		}
		total += bytes
	}
	return total, nil
}

package state

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
)

// fullDiskPause is the wait between two tries at a write that needs only a few bytes.
const fullDiskPause = 100 * time.Millisecond

// manifestFS has Pebble's writes to its manifest wait for room on a full disk. Pebble would end the process instead,
// whether the write is for a flush, a compaction or an ingestion. A sync that fails still does, since nobody knows what it has left.
type manifestFS struct {
	vfs.FS
	log       *slog.Logger
	abandoned context.Context
	// waits is set once the database is open. Until then, nothing could abandon the wait.
	waits atomic.Bool
}

func isFull(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }

func (fs *manifestFS) Unwrap() vfs.FS { return fs.FS }

func (fs *manifestFS) Create(path string, category vfs.DiskWriteCategory) (f vfs.File, err error) {
	if !strings.Contains(fs.PathBase(path), "MANIFEST-") { // that is also in the name of the file which points to it
		return fs.FS.Create(path, category)
	}
	err = fs.awaitRoom(func() (err error) {
		f, err = fs.FS.Create(path, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return manifestFile{f, fs}, nil
}

func (fs *manifestFS) awaitRoom(try func() error) error {
	err := try()
	if !isFull(err) || !fs.waits.Load() {
		return err
	}
	fs.log.Warn("the state cannot be saved until the disk has room", "error", err)
	for isFull(err) && pace.Sleep(fs.abandoned, fullDiskPause) {
		err = try()
	}
	return err
}

type manifestFile struct {
	vfs.File
	fs *manifestFS
}

func (f manifestFile) Write(b []byte) (written int, err error) {
	err = f.fs.awaitRoom(func() error {
		n, err := f.File.Write(slices.Clone(b[written:])) // a vfs.File may change what it is given
		written += n
		return err
	})
	return written, err
}

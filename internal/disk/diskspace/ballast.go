package diskspace

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/disk/dirs"
)

// BallastFile is the ballast's name in the data directory.
const BallastFile = "ballast"

const (
	lookEvery = 250 * time.Millisecond
	// lowLooks in a row must find the disk nearly empty of space before the ballast goes. A copy that is filling
	// the disk has failed by then, and so does not take the ballast's space as well.
	lowLooks = 4
	// retryAfter spaces out the tries on a file system that cannot set space aside.
	retryAfter = time.Hour
)

// Ballast is a file that holds nothing but space. Without it, a disk that something else has filled would
// take no more of the log, so nothing could expire or be withdrawn, and the node could not even start.
type Ballast struct {
	fs        vfs.FS
	dir, path string
	log       *slog.Logger
	// retryAt is when to try again to make it, after a failure.
	retryAt time.Time
}

// OpenBallast makes the ballast in dir, or gives it up at once if the disk has no room for a node to start.
func OpenBallast(fs vfs.FS, dir string, log *slog.Logger) *Ballast {
	b := &Ballast{fs: fs, dir: dir, path: fs.PathJoin(dir, BallastFile), log: log}
	if b.look() {
		b.release()
	}
	return b
}

// Keep makes the ballast whenever there is room for it, and gives it up whenever there is none, until ctx ends.
func (b *Ballast) Keep(ctx context.Context) {
	low := 0
	for pace.Sleep(ctx, lookEvery) {
		if b.look() {
			low++
		} else {
			low = 0
		}
		if low >= lowLooks {
			b.release()
		}
	}
}

// look makes the ballast if that takes no room from uploads, and says whether its space is needed.
func (b *Ballast) look() (needed bool) {
	usage, err := b.fs.GetDiskUsage(b.dir)
	if err != nil || usage.TotalBytes == 0 {
		return false
	}
	budget := For(usage.TotalBytes)
	free := int64(usage.AvailBytes)
	if free >= budget.UploadFloor+budget.BallastBytes && time.Now().After(b.retryAt) {
		if err := b.ensure(budget.BallastBytes); err != nil {
			b.log.Warn("no space can be set aside for when the disk is full", "file", b.path, "error", err)
			b.retryAt = time.Now().Add(retryAfter)
		}
	}
	return free < budget.BallastBytes
}

func (b *Ballast) release() {
	if b.fs.Remove(b.path) == nil {
		b.log.Warn("the disk has no space left, so this node gives up its ballast to keep the ledger going")
	}
}

// ensure allocates the space beyond the end of an empty file. So whoever copies the data directory,
// perhaps to a smaller disk, copies none of it, and the node makes a new ballast there.
func (b *Ballast) ensure(bytes int64) error {
	if b.heldBytes() >= bytes {
		return nil
	}
	f, err := b.fs.Create(b.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	err = f.Preallocate(0, bytes)
	if err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = dirs.Sync(b.fs, b.dir)
	}
	if err == nil && b.heldBytes() < bytes {
		err = errors.New("the file system does not allocate space in advance")
	}
	return errors.Join(err, f.Close())
}

func (b *Ballast) heldBytes() int64 {
	info, err := b.fs.Stat(b.path)
	if err != nil {
		return 0
	}
	return AllocatedBytes(info)
}

// AllocatedBytes is the space that a file takes on its disk, or 0 if that is unknown.
func AllocatedBytes(info fs.FileInfo) int64 {
	const blockBytes = 512 // the unit of st_blocks, whatever the file system's own
	stat, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return 0
	}
	return stat.Blocks * blockBytes
}

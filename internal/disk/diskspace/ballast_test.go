package diskspace

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gauged is the real file system, with the free space that a test says.
type gauged struct {
	vfs.FS
	free atomic.Int64
}

const testDiskBytes = 100 << 20

func (g *gauged) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: testDiskBytes, AvailBytes: uint64(g.free.Load())}, nil
}

func TestTheBallastGoesWhenTheDiskIsFullAndReturnsWithTheRoom(t *testing.T) {
	dir := t.TempDir()
	disk := &gauged{FS: vfs.Default}
	disk.free.Store(testDiskBytes)
	b := OpenBallast(disk, dir, slog.New(slog.DiscardHandler))
	want := For(testDiskBytes).BallastBytes
	info, err := os.Stat(filepath.Join(dir, BallastFile))
	if err != nil {
		t.Fatal(err)
	}
	if AllocatedBytes(info) < want || info.Size() != 0 {
		t.Fatalf("the ballast holds %d bytes of %d, and a copy of it would take %d", AllocatedBytes(info), want, info.Size())
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var keeping sync.WaitGroup
	defer keeping.Wait()
	defer cancel()
	keeping.Go(func() { b.Keep(ctx) })
	for _, free := range []int64{0, testDiskBytes} {
		disk.free.Store(free)
		for (b.heldBytes() >= want) != (free > 0) {
			if ctx.Err() != nil {
				t.Fatalf("with %d bytes free, the ballast holds %d", free, b.heldBytes())
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

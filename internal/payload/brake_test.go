package payload

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/diskspace"
)

const largeDiskBytes = 100 << 30

// leaveFree gives a disk this many times its reserve as free space.
func leaveFree(s *Store, fs *vfs.MemFS, reserves float64) {
	reserve := diskspace.For(largeDiskBytes).UploadFloor
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: largeDiskBytes, AvailBytes: uint64(reserves * float64(reserve))})
	s.measureSpace()
}

func timeOf(t *testing.T, write func() error) time.Duration {
	began := time.Now()
	must(t, write())
	return time.Since(began)
}

func TestUploadsAreBrakedNearTheReserveOnlyIfSpaceCanBeFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := openStill(t, fs)
		items := newItems(200, 4096-headerBytes)
		for batch := range slices.Chunk(items, 10) {
			must(t, s.Put(batch, 1))
		}
		s.quiesce()
		recount(s, 0, items...)
		leaveFree(s, fs, 1.1)
		s.reclaim()
		if s.Backlog() != 0 {
			t.Fatalf("a disk with only live payloads is braked by %v", s.Backlog())
		}

		for i := 0; i < len(items); i += 10 {
			s.Release(items[i].Digest, 1)
		}
		s.reclaim()
		upload := func() error { return s.Put(newItems(1, 10), 1) }
		var waits []time.Duration
		for _, reserves := range []float64{3, 1.5, 1.3, 1.1} {
			leaveFree(s, fs, reserves)
			waits = append(waits, s.Backlog())
			if took := timeOf(t, upload); took > 0 {
				t.Errorf("an upload waits %v", took)
			}
		}
		if !slices.IsSorted(waits) || waits[0] != 0 || waits[3] < maxBrake/2 || waits[3] > maxBrake {
			t.Errorf("as the disk fills, it reports %v", waits)
		}
		repair := func() error {
			return wait(func(done func(error)) error { return s.AppendRepair(t.Context(), newItems(1, 10), 1, done) })
		}
		if took := timeOf(t, repair); took > 0 {
			t.Errorf("a repair waits %v", took)
		}

		// A tenth of each segment is too little for a disk that is merely tight, and no upload has been refused.
		before := s.Stats().Bytes
		s.Collect(2)
		for range 30 {
			s.reclaim()
			s.quiesce()
		}
		if after := s.Stats(); after.Bytes > before*95/100 || after.LatelyFull {
			t.Errorf("of %d bytes, the brake has left %+v", before, after)
		}
	})
}

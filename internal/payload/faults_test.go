package payload

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/test/memdisk"
)

// script takes a store through every kind of write: new and reused segments, indexes, compaction, removal.
// It tells saved of each held payload once Put has confirmed it.
func script(s *Store, saved func(Item)) {
	recount(s, 0)
	for round := range uint64(9) {
		items := newItems(20, 700)
		if s.Put(items, round) == nil && round%3 == 0 {
			s.Hold(items[0].Digest, 0, 1)
			saved(items[0])
		}
		if round%3 == 2 {
			s.Collect(round + 1)
			s.settle()
		}
	}
}

func TestACrashBeforeAnyWriteLosesNothingConfirmed(t *testing.T) {
	type moment struct {
		disk  *vfs.MemFS
		saved []Item
	}
	var mu sync.Mutex
	var moments []moment
	var saved []Item
	disk, kinds := vfs.NewCrashableMem(), map[errorfs.OpKind]bool{}
	s := openStill(t, errorfs.Wrap(memdisk.Clonable{MemFS: disk}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			kinds[op.Kind] = true
			for _, percent := range []int{0, 50, 100} {
				moments = append(moments, moment{crash(disk, percent, uint64(len(moments))), slices.Clone(saved)})
			}
		}
		return nil
	})))
	script(s, func(item Item) {
		mu.Lock()
		defer mu.Unlock()
		saved = append(saved, item)
	})
	must(t, s.Close())
	if s.Stats().CompactedBytes == 0 || !kinds[errorfs.OpReuseForWrite] {
		t.Fatal("the script no longer reaches compaction and reuse")
	}
	for _, m := range moments {
		after := openStill(t, m.disk)
		requireHas(t, after, true, m.saved...)
		must(t, after.Close())
	}
}

// Each write is failed in turn, and the crash that follows either loses or keeps what was not synced.
func TestAnyFailedWriteLosesNothingConfirmed(t *testing.T) {
	for _, failure := range []error{syscall.EIO, syscall.ENOSPC} {
		t.Run(failure.Error(), func(t *testing.T) {
			t.Parallel()
			for n := 0; failNth(t, n, failure); n++ {
			}
		})
	}
}

func failNth(t *testing.T, n int, failure error) (reached bool) {
	var mu sync.Mutex
	var failed errorfs.Op
	disk := vfs.NewCrashableMem()
	s, err := open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			if n--; n == -1 {
				failed = op
				return failure
			}
		}
		return nil
	})), testDir, testOptions())
	if err != nil {
		return true
	}
	defer s.Close()
	var saved []Item
	script(s, func(item Item) { saved = append(saved, item) })
	if s.quiesce(); n >= 0 {
		return false
	}
	last := newItem(10)
	err = s.Put([]Item{last}, 100)
	switch {
	case failed.Kind == errorfs.OpFileSync || failed.Kind == errorfs.OpFileSyncData:
		if !errors.Is(err, failure) {
			t.Fatalf("after a failed sync of %s, Put gave %v", failed.Path, err)
		}
	case err == nil:
		saved = append(saved, last)
	case failure == syscall.ENOSPC:
		t.Fatalf("no recovery from a full disk at %v: %v", failed, err)
	}
	requireHas(t, s, true, saved...)
	requireHas(t, openStill(t, crash(disk, 0, 0)), true, saved...)
	requireHas(t, openStill(t, crash(disk, 100, 0)), true, saved...)
	return true
}

func TestWhatAKilledProcessLeftIsSyncedBeforeItCounts(t *testing.T) {
	disk, item := vfs.NewCrashableMem(), newItem(100)
	killed := openStill(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})))
	_ = killed.Put([]Item{item}, 1)
	requireHas(t, killed, false, item)
	requireHas(t, openStill(t, disk), true, item)
	requireHas(t, openStill(t, crash(disk, 0, 0)), true, item)
}

func TestAFailedWitnessStopsTheStore(t *testing.T) {
	options, failures := testOptions(), 0
	options.Fail = func(error) { failures++ }
	s, err := Open(vfs.NewMem(), testDir, options)
	must(t, err)
	s.SetMarkerUpdater(func() error { return syscall.EIO })
	first := s.Put(newItems(1, 1), 1)
	s.SetMarkerUpdater(nil)
	if first == nil || s.Put(newItems(1, 1), 1) == nil || s.Close() == nil || failures != 1 {
		t.Fatalf("%v, and %d failures reported", first, failures)
	}
}

func TestANearlyFullDiskRefusesWritesAndMakesRoom(t *testing.T) {
	disk := vfs.NewMem()
	s, items := openStill(t, disk), newItems(40, 1000)
	must(t, s.Put(items, 1))
	recount(s, 0, items[:25]...)
	s.Collect(2)
	s.settle()
	before := s.Stats()

	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 20, AvailBytes: 9 << 20})
	s.measureSpace()
	if err := s.Put(newItems(1, 1), 1); !errors.Is(err, ErrDiskFull) || !s.Stats().Full {
		t.Fatalf("inside the reserve: %v", err)
	}
	s.settle()
	requireHas(t, s, true, items[:25]...)
	if after := s.Stats(); before.CompactedBytes != 0 || after.Bytes >= before.Bytes {
		t.Fatalf("with space %+v; without %+v", before, after)
	}

	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 20, AvailBytes: 11 << 20})
	s.measureSpace()
	must(t, s.Put(newItems(1, 1), 1))
}

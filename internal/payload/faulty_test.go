package payload

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

const damagedDir = "data/" + integrity.DamagedDir

// failReads fails the reads of every file whose path has the suffix, for as long as failing is set.
func failReads(disk vfs.FS, suffix string, failing *atomic.Bool) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) {
			return syscall.EIO
		}
		return nil
	}))
}

func requireUnreadable(t *testing.T, s *Store, item Item) {
	t.Helper()
	err := s.View(item.Digest, func([]byte) { t.Error("it was read") })
	if !errors.Is(err, ErrUnreadable) || errors.Is(err, ErrMissing) {
		t.Fatalf("View gave %v", err)
	}
	if s.Has(item.Digest) || s.Lacks(item.Digest) {
		t.Fatal("a copy that cannot be read counts as held, or as lacking")
	}
}

func TestAPassingReadErrorCostsNoPayload(t *testing.T) {
	var failing atomic.Bool
	disk, items := vfs.NewCrashableMem(), newItems(40, 1000)
	s := openStill(t, failReads(disk, "", &failing))
	must(t, s.Put(items, 1))
	// So little is needed that the segment is worth compacting, which reads it.
	items = items[:2]
	recount(s, 0, items...)
	s.Collect(2)
	failing.Store(true)
	requireUnreadable(t, s, items[0])
	s.scrub()
	s.settle()
	s.retryFaulty()
	requireHas(t, openStill(t, crash(disk, 100, 0)), true, items...)

	failing.Store(false)
	s.retryFaulty()
	if stats := s.Stats(); stats.Missing+stats.Unreadable != 0 || stats.Damaged != 0 || stats.ReadErrors == 0 {
		t.Fatalf("after the error has passed: %+v", stats)
	}
	s.settle()
	requireHas(t, s, true, items...)
	if names, _ := disk.List(damagedDir); len(names) > 0 {
		t.Errorf("%v were set aside, with no damage", names)
	}
}

func TestACompactionThatCannotReadKeepsItsSegment(t *testing.T) {
	var failing atomic.Bool
	disk, items := vfs.NewCrashableMem(), newItems(40, 1000)
	s := openStill(t, failReads(disk, "", &failing))
	must(t, s.Put(items, 1))
	recount(s, 0, items[:2]...)
	s.Collect(2)
	failing.Store(true)
	s.settle()
	if s.Stats().ReadErrors == 0 {
		t.Fatal("no compaction was tried")
	}
	requireHas(t, openStill(t, crash(disk, 100, 0)), true, items[:2]...)
	// A crash brings back a file whose removal was not synced, and a clean stop does not.
	must(t, s.Close())
	requireHas(t, openStill(t, disk), true, items[:2]...)
}

func TestACopyThatNeverReadsAgainIsKeptUntilItIsReplaced(t *testing.T) {
	var failing atomic.Bool
	items := newItems(1, 100)
	disk, segment, _ := sealedDisk(t, items)
	s := openStill(t, failReads(disk, segment, &failing))
	failing.Store(true)
	requireUnreadable(t, s, items[0])
	for range 2 { // a recount must not forget the faulty copy
		recount(s, 0, items...)
		s.retryFaulty()
		s.settle()
		if len(s.Missing(0)) != 1 || !s.IsMissing(items[0].Digest) || s.Whole(1) {
			t.Fatalf("no other copy is asked for: %+v", s.Stats())
		}
		if _, err := disk.Stat(segment); err != nil {
			t.Fatal(err)
		}
	}
	// The repair's stamp may be behind that of the bad copy, which must not win at the next start.
	must(t, s.Put(items, 0))
	s.settle()
	if stats := s.Stats(); stats.Missing+stats.Unreadable != 0 || !s.Whole(1) {
		t.Fatalf("after the repair: %+v", stats)
	}
	must(t, s.Close())
	requireHas(t, openStill(t, failReads(disk, segment, &failing)), true, items...)
}

func TestAnUnreadableCopyThatNothingNeedsIsForgotten(t *testing.T) {
	var failing atomic.Bool
	items := newItems(1, 100)
	disk, segment, _ := sealedDisk(t, items)
	s := openStill(t, failReads(disk, segment, &failing))
	recount(s, 0, items...)
	failing.Store(true)
	requireUnreadable(t, s, items[0])
	s.Release(items[0].Digest, 0)
	if s.Stats().Missing != 0 {
		t.Fatal("a payload that is not needed is missing")
	}
	s.Collect(2)
	s.settle()
	if stats := s.Stats(); stats.Unreadable+stats.Segments != 0 {
		t.Fatalf("%+v", stats)
	}
}

// A segment without an index is one that was open at a crash, and nothing else says what it holds.
func TestAnyFailedReadAtTheStartCostsNoPayload(t *testing.T) {
	items := newItems(3, 100)
	intact, _, index := sealedDisk(t, items)
	for _, indexed := range []bool{true, false} {
		for nth, reached := int32(1), true; reached; nth++ {
			disk := crash(intact, 0, 0)
			if !indexed {
				must(t, disk.Remove(index))
			}
			var reads atomic.Int32
			s, err := open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() != errorfs.OpIsRead {
					return nil
				}
				if n := reads.Add(1); nth <= n && n < nth+integrity.Tries {
					return syscall.EIO
				}
				return nil
			})), testDir, testOptions())
			reached = reads.Load() >= nth
			if err == nil {
				recount(s, 0, items...)
				s.settle()
				must(t, s.Close())
			}
			requireHas(t, openStill(t, disk), true, items...)
		}
	}
}

func TestADamagedFileIsSetAside(t *testing.T) {
	items := newItems(3, 100)
	disk, segment, _ := sealedDisk(t, items)
	contents(t, disk, segment)[headerBytes] ^= 1
	damaged := slices.Clone(contents(t, disk, segment))
	s := openStill(t, disk)
	recount(s, 0, items...)
	requireHas(t, s, false, items[0])
	s.settle()
	requireHas(t, s, true, items[1:]...)
	after := crash(disk, 0, 0)
	names, err := after.List(damagedDir)
	must(t, err)
	if len(names) != 1 || !bytes.Equal(contents(t, disk, disk.PathJoin(damagedDir, names[0])), damaged) {
		t.Fatalf("set aside: %v", names)
	}
}

// rottenUnderCache returns a flipped bit to files that are opened once rotten is set. The store's own descriptor,
// which is older, plays the page cache.
type rottenUnderCache struct {
	vfs.FS
	path   string
	rotten atomic.Bool
}

type rottenFile struct{ vfs.File }

func (r *rottenUnderCache) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := r.FS.Open(name, options...)
	if err == nil && name == r.path && r.rotten.Load() {
		return rottenFile{f}, nil
	}
	return f, err
}

func (f rottenFile) ReadAt(b []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(b, offset)
	if offset == 0 {
		b[headerBytes] ^= 1
	}
	return n, err
}

func TestDamageUnderTheCacheIsMendedFromTheCache(t *testing.T) {
	items := newItems(3, 100)
	disk, segment, _ := sealedDisk(t, items)
	fs := &rottenUnderCache{FS: disk, path: segment}
	s := openStill(t, fs)
	recount(s, 0, items...)
	fs.rotten.Store(true)
	s.scrub()
	if stats := s.Stats(); stats.Damaged != 1 || stats.Missing != 1 {
		t.Fatalf("after the scrub: %+v", stats)
	}
	s.retryFaulty()
	s.settle()
	if _, err := disk.Stat(segment); err == nil || s.Stats().Missing != 0 {
		t.Fatalf("the damaged file is still in use: %+v", s.Stats())
	}
	requireHas(t, openStill(t, crash(disk, 0, 0)), true, items...)
}

// The scrub also reads the dead records of a segment that is too full of live ones to be swept for its space.
// No peer is asked for those, so nothing else would ever end the fault.
func TestAnUnreadableCopyThatNothingNeedsIsForgottenAmongLiveOnes(t *testing.T) {
	var failing atomic.Bool
	items := newItems(40, 1000)
	disk, segment, _ := sealedDisk(t, items)
	s := openStill(t, failReads(disk, segment, &failing))
	recount(s, 0, items[1:]...)
	failing.Store(true)
	requireUnreadable(t, s, items[0])
	s.retryFaulty()
	if s.Lacks(items[0].Digest) {
		t.Fatal("it was forgotten while a record could still name it")
	}
	s.Collect(2)
	s.retryFaulty()
	s.settle()
	if stats := s.Stats(); stats.Unreadable != 0 {
		t.Fatalf("%+v", stats)
	}
	failing.Store(false)
	requireHas(t, s, true, items[1:]...)
}

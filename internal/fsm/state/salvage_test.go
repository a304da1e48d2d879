package state

import (
	"errors"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/sched"
)

// corruptArchive has harm done to the archive's largest file, and lets the store find that.
func (f *follower) corruptArchive(t *testing.T, harm func(fs vfs.FS, path string)) {
	check(f.Flush())
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	f.Store = open(t, f.fs) // with nothing in its cache
	_, _, err := f.Load()
	check(err)
	var largest pebble.SSTableInfo
	for _, table := range slices.Concat(must(f.db.SSTables())...) {
		if table.Smallest.UserKey[0] == kindArchived && table.Size > largest.Size {
			largest = table
		}
	}
	harm(f.fs, f.fs.PathJoin(f.db.dir, largest.BackingSSTNum.String()+tableSuffix))
	if <-f.VerifyArchive(t.Context(), sched.Unlimited); f.Damage() == nil {
		t.Fatal("the damage has not been found")
	}
}

func flipAtPercent(percent int) func(vfs.FS, string) {
	return func(fs vfs.FS, path string) {
		file := must(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
		defer file.Close()
		content := must(io.ReadAll(file))
		at := len(content) * percent / 100
		must(file.WriteAt([]byte{content[at] ^ 1}, int64(at)))
		check(file.Sync())
	}
}

func TestTwoDamagedStoresKeepTheArchiveThroughTheSnapshotOfOneThatLacksIt(t *testing.T) {
	a, b, empty, intact := newFollower(t), newFollower(t), newFollower(t), newFollower(t)
	volumeRows = 1 << 20 // so that neither has the whole volume
	for _, f := range []*follower{a, b, intact} {
		for range 3 { // files that overlap
			f.advance(3)
			check(f.Flush())
		}
	}
	empty.takeSnapshotOf(intact)
	a.corruptArchive(t, flipAtPercent(1))
	// The other has a row that changed on its way to the disk.
	var last []byte
	check(scan(b.db, kindArchived, func(k, _ []byte) error { last = slices.Clone(k); return nil }))
	check(b.db.Set(last, []byte("no row"), pebble.NoSync))
	b.condemnIfChanged(b.db, <-b.VerifyArchive(t.Context(), sched.Unlimited))

	all := len(archiveOf(intact.Store))
	for _, f := range []*follower{a, b} {
		f.takeSnapshotOf(empty)
		if kept := len(archiveOf(f.Store)); kept < all/2 || kept == all || len(f.LackedVolumes()) != 1 || f.Damage() != nil {
			t.Fatalf("it has kept %d rows of %d, and lacks the volumes %v: %v", kept, all, f.LackedVolumes(), f.Damage())
		}
	}
	check(a.fetchFrom(t, b))
	check(b.fetchFrom(t, a))
	requireWhole(t, a, intact)
	requireWhole(t, b, intact)
}

func TestADamagedStoreLacksOnlyItsBadVolume(t *testing.T) {
	damaged, intact := newFollower(t), newFollower(t)
	damaged.advance(8)
	intact.advance(8)
	damaged.corruptArchive(t, flipAtPercent(1))
	damaged.takeSnapshotOf(intact)
	if lacked := damaged.LackedVolumes(); len(lacked) != 1 {
		t.Errorf("it lacks the volumes %v", lacked)
	}
	check(damaged.fetchFrom(t, intact))
	requireWhole(t, damaged, intact)
}

// A node whose state had diverged may have rows that are intact, and that no other node has.
func TestAnArchiveThatDoesNotAddUpGivesWayOnlyToAWholeOne(t *testing.T) {
	for _, carried := range []bool{true, false} {
		odd, intact, empty := newFollower(t), newFollower(t), newFollower(t)
		odd.advance(8)
		intact.advance(8)
		empty.takeSnapshotOf(intact)
		var k, v []byte
		check(scan(odd.db, kindArchived, func(key, value []byte) error { k, v = slices.Clone(key), slices.Clone(value); return nil }))
		k[volumeKeyBytes-1] ^= 1
		check(odd.db.Set(k, v, pebble.NoSync))
		odd.takeSnapshotOf(intact)
		if err := odd.fetchFrom(t, intact); !errors.Is(err, ErrArchiveDiffers) || !odd.NeedsWholeArchive() {
			t.Fatalf("a row too many gives %v", err)
		}
		if carried {
			_, rows, err := intact.SnapshotForPeer(math.MaxInt64)
			check(err)
			_, _, err = odd.Restore(rows)
			check(err)
			requireWhole(t, odd, intact)
			continue
		}
		odd.takeSnapshotOf(intact)
		if kept := len(archiveOf(odd.Store)); kept < len(archiveOf(intact.Store)) || !slices.Equal(odd.LackedVolumes(), empty.LackedVolumes()) {
			t.Errorf("it has kept %d rows, and lacks the volumes %v", kept, odd.LackedVolumes())
		}
	}
}

func TestAStoreThatHasLostAFileOfItsArchiveKeepsTheOthers(t *testing.T) {
	damaged, intact := newFollower(t), newFollower(t)
	damaged.advance(8)
	intact.advance(8)
	damaged.corruptArchive(t, func(fs vfs.FS, path string) {
		flipAtPercent(1)(fs, path) // in case Pebble has it open
		check(fs.Remove(path))
	})
	damaged.takeSnapshotOf(intact)
	if lacked := damaged.LackedVolumes(); len(lacked) != 1 {
		t.Errorf("it lacks the volumes %v", lacked)
	}
}

func TestABadFileOfTheArchiveDoesNotKeepAStoreFromLoading(t *testing.T) {
	f := newFollower(t)
	f.advance(8)
	check(f.Flush())
	fs := f.fs.CrashClone(vfs.CrashCloneCfg{})
	for _, table := range slices.Concat(must(f.db.SSTables())...) {
		if table.Smallest.UserKey[0] == kindArchived {
			file := must(fs.OpenReadWrite(fs.PathJoin(f.db.dir, table.BackingSSTNum.String()+tableSuffix), vfs.WriteCategoryUnspecified))
			must(file.WriteAt(make([]byte, table.Size), 0))
			check(file.Close())
		}
	}
	s := open(t, fs)
	if _, _, err := s.Load(); err != nil {
		t.Fatal(err)
	}
	_, rows, err := s.Snapshot()
	check(err)
	if _, err := io.ReadAll(rows); err == nil || !errors.Is(s.Damage(), ErrDamaged) {
		t.Errorf("reading the archive gives %v, and the damage is %v", err, s.Damage())
	}
}

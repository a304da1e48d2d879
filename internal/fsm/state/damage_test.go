package state

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/disk/integrity"
)

const firstDB = "data/state/db-1/"

var quiet = slog.New(slog.DiscardHandler)

// flushedDisk has a closed store that was flushed at each index up to last.
func flushedDisk(last uint64) *vfs.MemFS {
	fs := newFS()
	s := must(Open(fs, "data/state", quiet))
	for index := range last {
		saveAt(s, index+1)
		check(s.Flush())
	}
	check(s.Close())
	return fs
}

// start does what a node's start does with its state, and returns the index that it goes on from.
func start(fs vfs.FS) (uint64, error) {
	s, err := Open(fs, "data/state", quiet)
	if s == nil {
		return 0, err
	}
	defer s.Close()
	var at Position
	if err == nil {
		_, at, err = s.Load()
	}
	if errors.Is(err, ErrDamaged) {
		check(s.SetAside())
	}
	return at.Index, err
}

func filesIn(fs vfs.FS, dir, part string) []string {
	names := must(fs.List(dir))
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, part) })
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never happened: %s", what)
		}
	}
}

func TestAFailedReadAtTheStartIsNotDamage(t *testing.T) {
	t.Parallel()
	intact := flushedDisk(1)
	for nth, reached := int32(1), true; reached; nth++ {
		disk := intact.CrashClone(vfs.CrashCloneCfg{})
		var reads atomic.Int32
		failure := []error{syscall.EIO, syscall.EMFILE, syscall.EACCES}[nth%3]
		_, err := start(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() != errorfs.OpIsRead {
				return nil
			}
			if n := reads.Add(1); nth <= n && n < nth+integrity.Tries {
				return failure
			}
			return nil
		})))
		reached = reads.Load() >= nth
		if errors.Is(err, ErrDamaged) {
			t.Fatalf("read %d: %v", nth, err)
		}
		if index, err := start(disk); err != nil || index != 1 {
			t.Fatalf("after read %d had failed, the next start is at %d: %v", nth, index, err)
		}
	}
}

func TestAStartGetsThroughOnADiskThatFailsEveryOtherRead(t *testing.T) {
	var failed sync.Map
	index, err := start(errorfs.Wrap(flushedDisk(3), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileReadAt {
			return nil
		}
		if _, again := failed.LoadAndDelete(op); again {
			return nil
		}
		failed.Store(op, true)
		return syscall.EIO
	})))
	if err != nil || index != 3 {
		t.Fatalf("at index %d: %v", index, err)
	}
}

// Pebble begins to read its tables in the background as soon as it is open, and hands an error that it met there to
// whoever next needs the same table.
func TestAReadThatFailedBeforeTheLoadIsStillAFailedRead(t *testing.T) {
	var reads atomic.Int32
	s := open(t, errorfs.Wrap(flushedDisk(1), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, tableSuffix) && reads.Add(1) <= integrity.Tries {
			return syscall.EIO
		}
		return nil
	})))
	// The load then begins during failedReadPause, before Pebble has seen the error.
	eventually(t, "Pebble reads the table", func() bool { return s.Counters.ReadErrors.Load() > integrity.Tries })
	if _, _, err := s.Load(); err != nil && !errors.Is(err, integrity.ErrUnreadable) {
		t.Fatalf("a start would not be tried again after %v", err)
	}
}

func TestANewerFormatOfPebbleIsRefusedAndLeftAlone(t *testing.T) {
	disk := flushedDisk(1)
	marker := firstDB + filesIn(disk, firstDB, "format-version")[0]
	// Changing this number is a change of the format on disk, which no older release can then open.
	if !strings.HasSuffix(marker, ".024") {
		t.Fatalf("the format is no longer the one that was pinned: %s", marker)
	}
	check(disk.Rename(marker, strings.TrimSuffix(marker, "024")+"099"))
	before := filesIn(disk, firstDB, "")
	_, err := start(disk)
	if err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "run the release that wrote it") {
		t.Fatalf("got %v", err)
	}
	if after := filesIn(disk, firstDB, ""); !slices.Equal(before, after) {
		t.Errorf("the files were %v, and are %v", before, after)
	}
}

// The exception is the manifest's last record, in which a flipped bit cannot be told from a torn write.
func TestAFlippedBitOrALostFileIsHarmlessOrDamage(t *testing.T) {
	t.Parallel()
	const last = 2
	intact := flushedDisk(last)
	tables := len(filesIn(intact, firstDB, tableSuffix))
	judge := func(disk *vfs.MemFS, what string, mayLookTorn bool) {
		t.Helper()
		index, err := start(disk)
		if err == nil && (index == last || index == last-1 && mayLookTorn) {
			return
		}
		if !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: at index %d, with error %v", what, index, err)
		}
		aside := "data/" + integrity.DamagedDir
		if kept := filesIn(disk, disk.PathJoin(aside, filesIn(disk, aside, "db-1")[0]), tableSuffix); len(kept) < tables-1 {
			t.Fatalf("%s: of %d tables, only %v were kept", what, tables, kept)
		}
	}
	for _, name := range filesIn(intact, firstDB, "") {
		disk := intact.CrashClone(vfs.CrashCloneCfg{})
		check(disk.Remove(firstDB + name))
		judge(disk, "without "+name, false)
		size := int(must(intact.Stat(firstDB + name)).Size())
		for at := 0; at < size; at += 1 + size/16 {
			disk := intact.CrashClone(vfs.CrashCloneCfg{})
			must(disk.UnsafeGetFileDataBuffer(firstDB + name))[at] ^= 1 << (at % 8)
			judge(disk, "a bit of "+name, strings.HasPrefix(name, "MANIFEST") && at > size/2)
		}
	}
}

func TestATornManifestIsNotDamage(t *testing.T) {
	intact := flushedDisk(2)
	manifest := must(intact.UnsafeGetFileDataBuffer(must(manifestPath(intact, firstDB))))
	for size := len(manifest) / 2; size <= len(manifest); size++ {
		zeroed := append(slices.Clone(manifest[:size]), make([]byte, len(manifest)-size)...)
		if err := errors.Join(checkManifest("cut", manifest[:size]), checkManifest("zeroed", zeroed)); err != nil {
			t.Fatalf("at %d bytes: %v", size, err)
		}
	}
}

func TestADatabaseThatHasLostItsMarkerIsKept(t *testing.T) {
	disk := flushedDisk(1)
	check(disk.Remove("data/state/" + filesIn(disk, "data/state", "marker")[0]))
	must(start(disk))
	if must(integrity.SetAsideBytes(disk, "data")) == 0 {
		t.Fatal("the database was deleted")
	}
}

func snapshotAt(t *testing.T, index uint64) []byte {
	from := open(t, newFS())
	saveAt(from, index)
	_, rows, err := from.Snapshot()
	check(err)
	return must(io.ReadAll(rows))
}

func TestARestoreChangesTheStateIfAndOnlyIfItSucceeds(t *testing.T) {
	t.Parallel()
	snapshot, intact := snapshotAt(t, 9), flushedDisk(2)
	for nth, reached := int32(1), true; reached; nth++ {
		disk := intact.CrashClone(vfs.CrashCloneCfg{})
		var restoring atomic.Bool
		var operations atomic.Int32
		s := must(Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			// A failed sync ends the process, as does a failed write of Pebble's own records.
			fatal := op.Kind == errorfs.OpFileSync || strings.Contains(op.Path, "db-2/") && op.Kind.ReadOrWrite() == errorfs.OpIsWrite
			if restoring.Load() && !fatal && operations.Add(1) == nth {
				return syscall.EIO
			}
			return nil
		})), "data/state", quiet))
		restoring.Store(true)
		err := restore(s, bytes.NewReader(snapshot))
		restoring.Store(false)
		reached = operations.Load() >= nth
		want := uint64(9)
		if err != nil {
			want = 2
		}
		wantAt(t, s, want)
		_ = s.Close()
		if index, startErr := start(disk); index != want || startErr != nil {
			t.Fatalf("with operation %d failed, Restore gave %v, and the next start is at %d: %v", nth, err, index, startErr)
		}
	}
}

func TestTheScrubFindsDamageThatNobodyReads(t *testing.T) {
	for _, part := range []string{tableSuffix, "MANIFEST"} {
		disk := newFS()
		s := open(t, disk)
		saveAt(s, 1)
		check(s.Flush())
		wantAt(t, s, 1) // from now on, readers have Pebble's cache
		names := filesIn(disk, firstDB, part)
		must(disk.UnsafeGetFileDataBuffer(firstDB + names[0]))[10] ^= 1
		s.StartScrub(time.Millisecond)
		eventually(t, "damage is found in "+part, func() bool { return errors.Is(s.Damage(), ErrDamaged) })

		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 20})
		if restore(s, bytes.NewReader(snapshotAt(t, 9))) == nil {
			t.Fatal("the repair took the last of the disk")
		}
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 50 << 30})
		check(restore(s, bytes.NewReader(snapshotAt(t, 9))))
		if s.Damage() != nil || must(integrity.SetAsideBytes(disk, "data")) == 0 {
			t.Fatalf("after a restore, the damage is %v, or its files have not been kept", s.Damage())
		}
	}
}

func TestOnlyAnErrorOfTheDiskThatLastsCondemnsTheState(t *testing.T) {
	var failure atomic.Pointer[error]
	s := open(t, errorfs.Wrap(flushedDisk(1), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if err := failure.Load(); err != nil && op.Kind == errorfs.OpFileReadAt {
			return *err
		}
		return nil
	})))
	failure.Store(new(error(syscall.ENOMEM)))
	s.StartScrub(time.Millisecond)
	eventually(t, "the scrub tries many times", func() bool { return s.Counters.ReadErrors.Load() > 50 })
	if err := s.Damage(); err != nil || !s.Counters.Failing.Load() {
		t.Fatalf("the damage is %v, or the state does not count as failing", err)
	}
	failure.Store(new(error(syscall.EIO)))
	eventually(t, "the state is to be replaced", func() bool { return s.Damage() != nil })
	if errors.Is(s.Damage(), ErrDamaged) || s.Counters.Damaged.Load() != 0 {
		t.Fatal("an error was taken for damage")
	}
	failure.Store(nil)
}

func TestADamagedStateIsKeptThroughACrashAtAnyMomentOfItsReplacement(t *testing.T) {
	t.Parallel()
	disk := flushedDisk(1)
	var mu sync.Mutex
	var replacing bool
	var crashes []*vfs.MemFS
	s := must(Open(errorfs.Wrap(lockAloneFS{disk, &mu}, errorfs.InjectorFunc(func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if replacing {
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})), "data/state", quiet))
	s.condemn(s.db, ErrDamaged)
	snapshot := snapshotAt(t, 7)
	mu.Lock()
	replacing = true
	mu.Unlock()
	check(restore(s, bytes.NewReader(snapshot)))
	check(s.Close())

	for i, crashed := range append(crashes, disk) {
		replaced := must(start(crashed)) == 7
		if replaced && must(integrity.SetAsideBytes(crashed, "data")) == 0 {
			t.Fatalf("after a crash at operation %d of %d, the damaged state has gone", i, len(crashes))
		}
		if left := filesIn(crashed, "data/state", "db-1"); replaced && len(left) > 0 {
			t.Fatalf("after a crash at operation %d of %d, these are left: %v", i, len(crashes), left)
		}
	}
}

// lockAloneFS keeps a MemFS from being cloned while it locks a file. It takes its read lock twice for that, so a clone
// for one of Pebble's reads in the background would wait for ever, and so would the lock.
type lockAloneFS struct {
	vfs.FS
	cloning *sync.Mutex
}

func (fs lockAloneFS) Lock(name string) (io.Closer, error) {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.Lock(name)
}

package payload

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/memdisk"
)

// afterFailedSync gives a disk that is well again, with one payload whose sync succeeded and one whose sync failed.
func afterFailedSync(t *testing.T) (fs *memdisk.PageCache, synced, failed Item) {
	return afterFailedSyncWith(t, testOptions())
}

func afterFailedSyncWith(t *testing.T, options Options) (fs *memdisk.PageCache, synced, failed Item) {
	fs = memdisk.NewPageCache()
	synced = newItem(100)
	failed = newItem(3 * pageBytes)
	s, err := open(fs, testDir, options)
	must(t, err)
	must(t, s.Put([]Item{synced}, 1))
	fs.FailSyncs(testDir, syscall.ENOSPC)
	if s.Put([]Item{failed}, 1) == nil {
		t.Fatal("the sync did not fail")
	}
	_ = s.Close()
	fs.FailSyncs("", nil)
	return fs, synced, failed
}

func TestAStoreOpensAfterAFailedSyncAndKeepsWhatItThenHas(t *testing.T) {
	fs, synced, failed := afterFailedSync(t)
	s := openStill(t, fs)
	requireHas(t, s, true, synced)
	hasFailed := has(t, s, failed)
	must(t, s.Close())
	must(t, fs.Reboot())
	s = openStill(t, fs)
	requireHas(t, s, true, synced)
	requireHas(t, s, hasFailed, failed)
}

// Another file's failure can end the process at any moment of a start.
func TestAStartThatCannotWriteLeavesTheBytesOfAFailedSyncInTheCache(t *testing.T) {
	fs, synced, _ := afterFailedSync(t)
	noWrites := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWriteAt {
			return syscall.EIO
		}
		return nil
	})
	if _, err := open(errorfs.Wrap(fs, noWrites), testDir, testOptions()); err == nil {
		t.Fatal("the store has opened without writing anything again")
	}
	requireHas(t, openStill(t, fs), true, synced)
}

func TestAStoreOpensOnceTheBytesOfAFailedSyncHaveLeftTheCache(t *testing.T) {
	fs, synced, failed := afterFailedSync(t)
	fs.Evict()
	for range 2 {
		s := openStill(t, fs)
		requireHas(t, s, true, synced)
		requireHas(t, s, false, failed)
		must(t, s.Close())
	}
	if names, _ := fs.List(testDir); slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, "synced") }) {
		t.Errorf("a note is left among %v", names)
	}
}

// A process that is killed before it sees the error leaves no note on the disk.
func TestAStoreThatWasKilledOpensOnceTheBytesOfAFailedSyncHaveLeftTheCache(t *testing.T) {
	options := testOptions()
	options.MemoryFS, options.MemoryDir = vfs.NewMem(), "/"
	fs, synced, _ := afterFailedSyncWith(t, options)
	evictAfterAKill(t, fs)
	if _, err := open(errorfs.Wrap(fs, badStart), testDir, options); !errors.Is(err, integrity.ErrUnreadable) {
		t.Fatalf("with synced bytes that cannot be read, it gave %v", err)
	}
	s, err := open(fs, testDir, options)
	must(t, err)
	defer s.Close()
	requireHas(t, s, true, synced)
	if left, _ := options.MemoryFS.List("/"); len(left) > 0 {
		t.Errorf("%v are left in memory", left)
	}
}

func evictAfterAKill(t *testing.T, fs *memdisk.PageCache) {
	names, _ := fs.List(testDir)
	for _, name := range names {
		if strings.Contains(name, "synced") {
			must(t, fs.Remove(fs.PathJoin(testDir, name)))
		}
	}
	fs.Evict()
}

var badStart = errorfs.InjectorFunc(func(op errorfs.Op) error {
	if op.Kind == errorfs.OpFileReadAt && op.Offset == 0 {
		return syscall.EIO
	}
	return nil
})

// The note excuses only what follows the last sync.
func TestAStoreDoesNotOpenWithoutBytesThatWereSyncedBeforeAFailure(t *testing.T) {
	fs, _, _ := afterFailedSync(t)
	fs.Evict()
	if _, err := open(errorfs.Wrap(fs, badStart), testDir, testOptions()); !errors.Is(err, integrity.ErrUnreadable) {
		t.Fatalf("got %v", err)
	}
}

// The log's sync fails first, and the process ends while a write of payloads is under way.
func TestAStoreOpensAfterAWriteHasFailedThatItWasAbandonedIn(t *testing.T) {
	fs, synced := memdisk.NewPageCache(), newItem(100)
	s := openStill(t, fs)
	must(t, s.Put([]Item{synced}, 1))
	s.Abandon(errors.New("the log has failed"))
	if s.Put([]Item{newItem(100)}, 1) == nil {
		t.Fatal("an abandoned store has acknowledged a write")
	}
	g := s.segments.all()[0]
	f, err := fs.OpenReadWrite(s.path(g.mark, segmentKind), writeCategory)
	must(t, err)
	fs.FailSyncs(testDir, nil)
	_, err = f.WriteAt(make([]byte, 2*pageBytes), *g.syncedBytes.Load())
	must(t, errors.Join(err, f.Sync(), f.Close()))
	_ = s.Close()
	fs.FailSyncs("", nil)
	fs.Evict()
	requireHas(t, openStill(t, fs), true, synced)
}

func TestARebootCuresTheBytesOfAFailedSyncThatHaveLeftTheCache(t *testing.T) {
	fs, synced, _ := afterFailedSync(t)
	fs.Evict()
	must(t, fs.Reboot())
	requireHas(t, openStill(t, fs), true, synced)
}

func TestAStoreWithNoDirectoryInMemoryOpensAfterSuchAKill(t *testing.T) {
	if knownbug.Expect(t, "LEDGER-20", "a file cannot be read") {
		return
	}
	fs, synced, _ := afterFailedSync(t)
	evictAfterAKill(t, fs)
	requireHas(t, openStill(t, fs), true, synced)
}

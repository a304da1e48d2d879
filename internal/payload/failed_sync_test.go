package payload

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/test/knownbug"
	"github.com/lanternway/logitx/test/memdisk"
)

// afterFailedSync gives a disk that is well again, with one payload whose sync succeeded and one whose sync failed.
func afterFailedSync(t *testing.T) (fs *memdisk.PageCache, synced, failed Item) {
	fs = memdisk.NewPageCache()
	synced = newItem(100)
	failed = newItem(3 * pageBytes)
	s := openStill(t, fs)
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
	if knownbug.Expect(t, "LEDGER-20", "a file cannot be read") {
		return
	}
	fs, synced, _ := afterFailedSync(t)
	fs.Evict()
	requireHas(t, openStill(t, fs), true, synced)
}

func TestARebootCuresTheBytesOfAFailedSyncThatHaveLeftTheCache(t *testing.T) {
	fs, synced, _ := afterFailedSync(t)
	fs.Evict()
	must(t, fs.Reboot())
	requireHas(t, openStill(t, fs), true, synced)
}

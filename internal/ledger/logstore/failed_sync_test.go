package logstore

import (
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// pageCache does what Linux does: the bytes of a failed sync can still be read, and no later sync writes them.
type pageCache struct {
	vfs.FS
	failing bool
	// unwritten has the offsets of such bytes, by file.
	unwritten map[string]map[int64]bool
}

type cachedFile struct {
	vfs.File
	cache *pageCache
	name  string
}

func (c *pageCache) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.OpenReadWrite(name, category, options...)
	if c.unwritten[name] == nil {
		c.unwritten[name] = map[int64]bool{}
	}
	return cachedFile{f, c, name}, err
}

func (f cachedFile) WriteAt(data []byte, offset int64) (int, error) {
	for i := range data {
		f.cache.unwritten[f.name][offset+int64(i)] = f.cache.failing
	}
	return f.File.WriteAt(data, offset)
}

func (f cachedFile) SyncData() error {
	if f.cache.failing {
		return syscall.EIO
	}
	return f.File.SyncData()
}

func (c *pageCache) reboot() {
	for name, offsets := range c.unwritten {
		f, _ := c.FS.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		for offset, lost := range offsets {
			if lost {
				_, _ = f.WriteAt([]byte{0}, offset)
			}
		}
	}
}

func TestARecordWhoseSyncFailedLeavesNoHoleAfterARestartAndAReboot(t *testing.T) {
	for failedStarts := range 2 {
		d, fs := &twin{rand: rand.New(rand.NewPCG(3, 0))}, &pageCache{FS: vfs.NewMem(), unwritten: map[string]map[int64]bool{}}
		save := func(s *Store, entries int) {
			t.Helper()
			if err := s.Save([]replica.Write{{Entries: d.append(entries)}}, marker.Stamps{}); (err != nil) != fs.failing {
				t.Fatal("saving:", err)
			}
			if err := s.Close(); err != nil {
				t.Fatal(err)
			}
		}
		s, _ := open(t, fs, "/log")
		if err := s.Save([]replica.Write{{Entries: d.append(1)}}, marker.Stamps{}); err != nil {
			t.Fatal(err)
		}
		fs.failing = true
		save(s, 1)
		for range failedStarts {
			fs.failing = false
			s, _ = open(t, fs, "/log")
			fs.failing = true
			save(s, 0)
		}
		fs.failing = false
		s, _ = open(t, fs, "/log")
		save(s, 1)
		fs.reboot()
		if _, found := open(t, fs.FS, "/log"); !same(found.Disk, d.Disk) {
			t.Errorf("%d of %d entries are left, and damaged is %v", len(found.Entries), len(d.Entries), found.Damaged)
		}
	}
}

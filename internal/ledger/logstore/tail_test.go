package logstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

// badTail fails the reads of one file from an offset on, as ext4 does those of blocks whose first write has failed.
type badTail struct {
	vfs.FS
	path string
	from int64
}

type fileWithBadTail struct {
	vfs.File
	from int64
}

func (b badTail) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := b.FS.OpenReadWrite(path, category, options...)
	if err == nil && path == b.path {
		return fileWithBadTail{f, b.from}, nil
	}
	return f, err
}

func (f fileWithBadTail) Read(b []byte) (int, error) { return f.ReadAt(b, 0) }

func (f fileWithBadTail) ReadAt(b []byte, at int64) (int, error) {
	if at+int64(len(b)) > f.from {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, at)
}

func TestALogOpensWithoutATailThatWasNeverAcknowledged(t *testing.T) {
	for _, inNewSegment := range []bool{false, true} {
		disk, d := vfs.NewCrashableMem(), &twin{rand: rand.New(rand.NewPCG(5, 0))}
		must(t, dirs.Make(disk, testDir))
		s, _ := open(t, disk, testDir)
		must(t, s.Save([]replica.Write{{Entries: d.append(3)}}, marker.Stamps{Now: 1}))
		firstBad := (s.offset/pageBytes + 1) * pageBytes
		if inNewSegment {
			s.segmentBytes, firstBad = 1, 0
		}
		failed := d.append(1)
		d.Entries = d.Entries[:3:3]
		failed[0].Data = bytes.Repeat([]byte{1}, 3*maxHoles*pageBytes)
		must(t, s.Save([]replica.Write{{Entries: failed}}, marker.Stamps{Now: 2, Before: 1}))
		must(t, s.Close())
		bad := badTail{disk, s.path(s.segments[len(s.segments)-1]), firstBad}

		for _, marked := range []uint64{0, 2} { // without a marker, or if it has seen that write, the bytes may be needed
			if _, _, err := OpenWith(bad, testDir, "test", 0, quiet, Unreadable{Marked: marked}); !errors.Is(err, integrity.ErrUnreadable) {
				t.Fatalf("with the stamp %d: %v", marked, err)
			}
		}
		s, found, err := OpenWith(bad, testDir, "test", 0, quiet, Unreadable{Marked: 1})
		if err != nil || found.Lost || !same(found.Disk, d.Disk) {
			t.Fatalf("got %d entries, lost %v, and the error %v", len(found.Entries), found.Lost, err)
		}
		must(t, s.Save([]replica.Write{{Entries: d.append(2)}}, marker.Stamps{Now: 3, Before: 1}))
		must(t, s.Close())
		for _, fs := range []vfs.FS{bad, disk} { // the tail may stay bad, or read again
			s, found := open(t, fs, testDir)
			if found.Lost || !same(found.Disk, d.Disk) {
				t.Errorf("%d of %d entries are left, and lost is %v", len(found.Entries), len(d.Entries), found.Lost)
			}
			must(t, s.Close())
		}
	}
}

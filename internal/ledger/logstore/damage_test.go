package logstore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/disk/dirs"
	"github.com/lanternway/logitx/internal/disk/integrity"
	"github.com/lanternway/logitx/internal/ledger/marker"
	"github.com/lanternway/logitx/internal/ledger/replica"
)

const testDir = "/data/ledger"

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// filled returns an open log of several segments, all of which are needed.
func filled(t *testing.T, fs vfs.FS) (*Store, *twin) {
	d := &twin{rand: rand.New(rand.NewPCG(3, 0))}
	must(t, dirs.Make(fs, testDir))
	s, _ := open(t, fs, testDir)
	for len(s.segments) < 4 {
		must(t, s.Save([]replica.Write{{Entries: d.append(1)}}, marker.Stamps{}))
	}
	return s, d
}

func requireLog(t *testing.T, disk *vfs.MemFS, want *twin) {
	t.Helper()
	_, found := open(t, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: want.rand}), testDir)
	if found.Damaged || !same(found.Disk, want.Disk) {
		t.Fatalf("the next start finds %d of %d entries", len(found.Entries), len(want.Entries))
	}
}

func setAsideNames(disk vfs.FS) []string {
	names, _ := disk.List("/data/" + integrity.DamagedDir)
	return names
}

func flipBit(t *testing.T, disk *vfs.MemFS, path string, offset int) {
	data, err := disk.UnsafeGetFileDataBuffer(path)
	must(t, err)
	data[offset] ^= 1
}

func TestAnyFailedReadAtTheStartLeavesTheLogAsItWas(t *testing.T) {
	intact := vfs.NewCrashableMem()
	s, d := filled(t, intact)
	must(t, s.Close())
	for nth, reached := int32(1), true; reached; nth++ {
		disk := intact.CrashClone(vfs.CrashCloneCfg{})
		var reads atomic.Int32
		_, found, err := Open(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead && reads.Add(1) == nth {
				return syscall.EIO
			}
			return nil
		})), testDir, "test", 0, quiet)
		reached = reads.Load() >= nth
		if err == nil && !same(found.Disk, d.Disk) {
			t.Fatalf("with read %d failed, the start went on with %d of %d entries", nth, len(found.Entries), len(d.Entries))
		}
		requireLog(t, disk, d)
	}
}

// badSector fails every read of a file that takes in the page at offset.
type badSector struct {
	vfs.FS
	path   string
	offset int64
}

type fileWithBadSector struct {
	vfs.File
	offset int64
}

func (b badSector) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := b.FS.OpenReadWrite(path, category, options...)
	if err == nil && path == b.path {
		return fileWithBadSector{f, b.offset}, nil
	}
	return f, err
}

func (fileWithBadSector) Read([]byte) (int, error) { return 0, syscall.EIO }

func (f fileWithBadSector) ReadAt(b []byte, offset int64) (int, error) {
	if offset < f.offset+pageBytes && f.offset < offset+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestAStartGoesOnPastABadSectorOnlyIfNothingInItIsNeeded(t *testing.T) {
	intact, d := vfs.NewCrashableMem(), &twin{rand: rand.New(rand.NewPCG(5, 0))}
	must(t, dirs.Make(intact, testDir))
	s, _ := open(t, intact, testDir)
	s.segmentBytes = 4 * pageBytes
	for len(s.segments) < 3 || s.offset < 2*pageBytes+pageBytes/2 {
		must(t, s.Save([]replica.Write{{Entries: d.append(1)}}, marker.Stamps{}))
	}
	last := uint64(len(d.Entries))
	for i, seg := range s.segments {
		for offset := int64(0); offset < seg.end; offset += pageBytes {
			for _, applied := range []uint64{0, last} {
				disk := intact.CrashClone(vfs.CrashCloneCfg{})
				_, found, err := Open(badSector{disk, s.path(seg), offset}, testDir, "test", applied, quiet)
				hidesTheEnd := i == len(s.segments)-1 && offset+pageBytes >= seg.end
				if applied == 0 || hidesTheEnd {
					if !errors.Is(err, integrity.ErrUnreadable) {
						t.Fatalf("segment %d at %d is needed, and Open gave %v", i, offset, err)
					}
					requireLog(t, disk, d)
				} else if err != nil || found.Lost || found.Base.Index+uint64(len(found.Entries)) != last {
					t.Fatalf("segment %d at %d is not needed: %v, %+v", i, offset, err, found.State)
				}
			}
		}
	}
}

func TestALogOfAnotherFormatIsRefused(t *testing.T) {
	disk := vfs.NewMem()
	s, _ := filled(t, disk)
	must(t, s.Close())
	path := s.path(s.segments[0])
	must(t, disk.Rename(path, strings.TrimSuffix(path, format)+"1"))
	if _, _, err := Open(disk, testDir, "test", 0, quiet); err == nil || !strings.Contains(err.Error(), "has format 1") {
		t.Fatalf("got %v", err)
	}
}

func TestRunningOutOfDescriptorsOnlyDelaysASave(t *testing.T) {
	disk, d := vfs.NewCrashableMem(), &twin{rand: rand.New(rand.NewPCG(4, 0))}
	exhausted := false
	s, _ := open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		opens := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpReuseForWrite}
		if exhausted && slices.Contains(opens, op.Kind) {
			return syscall.EMFILE
		}
		return nil
	})), testDir)
	delays := 0
	for range 300 {
		writes := []replica.Write{d.write()}
		exhausted = true
		err := s.Save(writes, marker.Stamps{})
		exhausted = false
		if MayRetry(err) {
			delays++
			err = s.Save(writes, marker.Stamps{})
		}
		must(t, err)
		requireLog(t, disk, d)
	}
	if delays == 0 {
		t.Fatal("no save needed a descriptor")
	}
}

func TestALogThatHasLostEntriesIsSetAside(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s, _ := filled(t, disk)
	must(t, s.Close())
	flipBit(t, disk, s.path(s.segments[1]), headerBytes)
	mended, found := open(t, disk, testDir)
	must(t, mended.Save([]replica.Write{{State: found.State}}, marker.Stamps{}))
	if names := setAsideNames(disk); !found.Damaged || len(names) != len(s.segments) {
		t.Fatalf("damaged: %v; set aside: %v", found.Damaged, names)
	}
}

func rewrite(t *testing.T, s *Store, d *twin) {
	t.Helper()
	must(t, s.Save([]replica.Write{{State: d.State, Replace: true, Entries: d.Entries}}, marker.Stamps{}))
}

func TestTheScrubHasADamagedLogWrittenAgain(t *testing.T) {
	for i := range 4 { // the last is the segment that is being written
		disk := vfs.NewCrashableMem()
		s, d := filled(t, disk)
		if result := s.Scrub(t.Context(), 0); result != (ScrubResult{}) {
			t.Fatalf("of an intact log: %+v", result)
		}
		damaged := s.segments[i]
		flipBit(t, disk, s.path(damaged), int(damaged.end)-1)
		if !s.Scrub(t.Context(), 0).Rewrite {
			t.Fatalf("damage in segment %d was not found", i)
		}
		rewrite(t, s, d)
		requireLog(t, disk, d)
		names := setAsideNames(disk)
		if len(names) != 1 || !strings.HasSuffix(names[0], damaged.name()) || s.Scrub(t.Context(), 0).Rewrite {
			t.Fatalf("segment %d: set aside %v", i, names)
		}
	}
}

func TestTheScrubGivesUpOnASegmentOnlyIfTheDiskKeepsFailing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var failure error
	var badPath string
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead && op.Path == badPath {
			return failure
		}
		return nil
	}))
	s, d := filled(t, fs)
	badPath = s.path(s.segments[0])
	expect := func(err error, lastingAfter time.Duration, want ScrubResult) {
		t.Helper()
		failure = err
		if got := s.Scrub(t.Context(), lastingAfter); got != want {
			t.Fatalf("with %v: %+v", err, got)
		}
		if s.Counters.Failing.Load() != want.Failed {
			t.Fatalf("with %v, status would be wrong", err)
		}
	}
	expect(syscall.EIO, time.Hour, ScrubResult{Failed: true})
	expect(syscall.EIO, time.Hour, ScrubResult{Failed: true})
	expect(nil, 0, ScrubResult{})
	expect(syscall.EMFILE, 0, ScrubResult{Failed: true})
	expect(syscall.EMFILE, 0, ScrubResult{Failed: true})
	expect(syscall.EIO, 0, ScrubResult{Rewrite: true, Failed: true})
	if _, _, err := Open(errorfs.Wrap(disk.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt) && op.Path == badPath {
			return syscall.EIO
		}
		return nil
	})), testDir, "test", 0, quiet); !errors.Is(err, integrity.ErrUnreadable) {
		t.Fatalf("a start before the rewrite gave %v", err)
	}
	rewrite(t, s, d)
	if s.Counters.Failing.Load() {
		t.Error("the log still counts as failing")
	}
	must(t, s.Close())
	if _, found := open(t, fs, testDir); !same(found.Disk, d.Disk) || len(setAsideNames(disk)) != 1 {
		t.Fatalf("after the rewrite, %d of %d entries", len(found.Entries), len(d.Entries))
	}
}

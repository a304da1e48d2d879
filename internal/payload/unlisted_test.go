package payload

import (
	"bytes"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func overwrite(t *testing.T, disk *vfs.MemFS, path string, content []byte) {
	f, err := disk.OpenReadWrite(path, writeCategory)
	must(t, err)
	_, err = f.WriteAt(content, 0)
	must(t, err)
	must(t, f.Close())
}

func TestAnErasureReachesWhatAnIndexMightLeaveOut(t *testing.T) {
	// The first upload has died. One that ends its file leaves no gap that padding could not explain.
	for _, dead := range []int{0, 7, 18} {
		items := newItems(19, 1000)
		live := slices.Delete(slices.Clone(items), dead, dead+1)
		erased := items[dead]
		erased.Data = erased.Data[100:] // what damage leaves of it
		damage := func(disk *vfs.MemFS, segment string) {
			content := contents(t, disk, segment)
			content[bytes.Index(content, items[dead].Data)] ^= 1
			overwrite(t, disk, segment, content)
		}
		rebuild := func(disk *vfs.MemFS, index string, meanwhile func()) {
			s := openStill(t, disk)
			recount(s, 0, live...)
			s.Collect(2)
			for _, g := range s.segments.all() {
				s.sweep(g)
			}
			meanwhile()
			overwrite(t, disk, index, []byte("not an index"))
			for _, g := range s.segments.all() {
				s.recordsOf(g)
				s.writeIndex(g)
			}
			must(t, s.Close())
		}
		scenes := map[string]func(disk *vfs.MemFS, segment, index string){
			"an index that was rebuilt": func(disk *vfs.MemFS, _, index string) { rebuild(disk, index, func() {}) },
			"an index that was rebuilt from a damaged file": func(disk *vfs.MemFS, segment, index string) {
				rebuild(disk, index, func() { damage(disk, segment) })
			},
			"a damaged file with no index": func(disk *vfs.MemFS, segment, index string) {
				damage(disk, segment)
				must(t, disk.Remove(index))
				must(t, openStill(t, disk).Close())
			},
		}
		if dead < len(live) {
			scenes["an index of an earlier release"] = func(disk *vfs.MemFS, segment, index string) {
				mark, _, _ := parseName(disk.PathBase(segment))
				records, _ := parseIndex(contents(t, disk, index), mark)
				must(t, disk.Remove(index))
				overwrite(t, disk, index, encodeIndex(slices.Delete(records, dead, dead+1), mark))
			}
		}
		for name, scene := range scenes {
			disk, segment, index := sealedDisk(t, items)
			scene(disk, segment, index)
			s := openStill(t, disk)
			recount(s, 0, live...)
			s.Erase(5)
			s.Collect(6)
			s.finishErasure()
			requireHas(t, s, true, live...)
			if isInAFile(t, disk, erased) {
				t.Errorf("%s: payload %d is still there", name, dead)
			}
		}
	}
}

func TestAPauseDoesNotPutOffTheRestOfAnErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hangs atomic.Bool
		s := openStill(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && hangs.Swap(false) {
				time.Sleep(10 * time.Minute)
			}
			return nil
		})))
		items := newItems(40, 1000)
		must(t, s.Put(items, 1))
		s.quiesce()
		recount(s, 0, items[1:]...)
		s.Erase(5)
		s.Collect(6)
		hangs.Store(true)
		s.eraseSome(6)
		if rest := time.Until(s.nextEraseAt); hangs.Load() || rest > 10*time.Second {
			t.Errorf("the erasure rests for %v", rest)
		}
	})
}

// countedReads counts the bytes that are asked of segments.
type countedReads struct {
	vfs.FS
	bytes *atomic.Int64
}

type countedFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (fs countedReads) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, segmentKind+format) {
		return f, err
	}
	return countedFile{f, fs.bytes}, nil
}

func (f countedFile) ReadAt(b []byte, at int64) (int, error) {
	f.bytes.Add(int64(len(b)))
	return f.File.ReadAt(b, at)
}

func TestARewriteReadsEachLargePayloadOnce(t *testing.T) {
	const count, size = 20, 200_000
	var read atomic.Int64
	options := testOptions()
	options.SegmentBytes = 32 << 20
	s, err := open(countedReads{vfs.NewMem(), &read}, testDir, options)
	must(t, err)
	defer s.Close()
	items := newItems(count, size)
	must(t, s.Put(items, 1))
	recount(s, 0, items[1:]...)
	s.Erase(5)
	s.Collect(6)
	s.finishErasure()
	if copied := s.Stats().CompactedBytes; copied == 0 || read.Load() > 2*copied {
		t.Errorf("%d bytes were read to rewrite %d", read.Load(), copied)
	}
}

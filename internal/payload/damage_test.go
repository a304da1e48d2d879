package payload

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// sealedDisk has the items in one sealed segment, whose files it names.
func sealedDisk(t *testing.T, items []Item) (disk *vfs.MemFS, segment, index string) {
	disk = vfs.NewCrashableMem()
	s := openStill(t, disk)
	must(t, s.Put(items, 1))
	must(t, s.Close())
	mark := s.segments.all()[0].mark
	return disk, s.path(mark, segmentKind), s.path(mark, indexKind)
}

func contents(t *testing.T, disk *vfs.MemFS, path string) []byte {
	b, err := disk.UnsafeGetFileDataBuffer(path)
	must(t, err)
	return b
}

func TestAFlippedBitCostsOnlyItsOwnRecord(t *testing.T) {
	const size = 20
	items := newItems(3, size)
	intact, segment, index := sealedDisk(t, items)
	for _, indexed := range []bool{true, false} {
		for at := range 3 * (headerBytes + size) {
			disk := crash(intact, 0, 0)
			contents(t, disk, segment)[at] ^= 1 << (at % 8)
			if !indexed {
				must(t, disk.Remove(index))
			}
			s := openStill(t, disk)
			recount(s, 0, items...)
			for i, item := range items {
				// With an index, nothing needs the mark.
				hit := i == at/(headerBytes+size) && (!indexed || at%(headerBytes+size) >= markBytes)
				if has(t, s, item) == hit || s.IsMissing(item.Digest) != hit {
					t.Fatalf("byte %d, indexed %v: item %d is wrongly present or missing", at, indexed, i)
				}
			}
			must(t, s.Close())
		}
	}
}

func TestADamagedIndexCostsNothing(t *testing.T) {
	items := newItems(40, 20)
	intact, _, index := sealedDisk(t, items)
	want := contents(t, intact, index)
	for at := 0; at < len(want); at += 7 {
		disk := crash(intact, 0, 0)
		contents(t, disk, index)[at] ^= 1
		s := openStill(t, disk)
		requireHas(t, s, true, items...)
		if !bytes.Equal(contents(t, disk, index), want) {
			t.Fatalf("byte %d: the index was not written again", at)
		}
		// And while running: the dead are still found, and the living kept.
		contents(t, disk, index)[at] ^= 1
		recount(s, 0, items[0])
		s.Collect(2)
		s.settle()
		requireHas(t, s, true, items[0])
		requireHas(t, s, false, items[1:]...)
		must(t, s.Close())
	}
}

func TestACutOrRemovedSegmentIsMissing(t *testing.T) {
	items := newItems(4, 100)
	intact, segment, index := sealedDisk(t, items)
	for _, indexed := range []bool{true, false} {
		for size := 0; size < 4*(headerBytes+100); size += 13 {
			disk := crash(intact, 0, 0)
			must(t, disk.Remove(segment))
			if size > 0 {
				f, err := disk.Create(segment, "")
				must(t, err)
				_, err = f.Write(slices.Clone(contents(t, intact, segment)[:size]))
				must(t, err)
			}
			if !indexed {
				must(t, disk.Remove(index))
			}
			s, whole := openStill(t, disk), size/(headerBytes+100)
			recount(s, 0, items...)
			if s.Stats().Missing != len(items)-whole {
				t.Fatalf("%d bytes: %+v", size, s.Stats())
			}
			requireHas(t, s, true, items[:whole]...)
			must(t, s.Put(items[whole:], 2))
			requireHas(t, s, true, items...)
			must(t, s.Close())
		}
	}
}

func TestTheScrubFindsWhatNobodyReads(t *testing.T) {
	items := newItems(3, 100)
	disk, segment, _ := sealedDisk(t, items)
	contents(t, disk, segment)[headerBytes] ^= 1
	s := openStill(t, disk)
	recount(s, 0, items...)
	s.scrub()
	if missing := s.Missing(0); len(missing) != 1 || missing[0].Digest != items[0].Digest || missing[0].Group != items[0].Group {
		t.Fatalf("missing %v", missing)
	}
	// The repair's stamp may be behind the damaged copy's, which must not win at the next start.
	must(t, s.Put(items[:1], 0))
	s.settle()
	must(t, s.Close())
	requireHas(t, openStill(t, disk), true, items...)
}

func FuzzScanRecords(f *testing.F) {
	item := newItem(5)
	recordOf := func(item Item, stamp uint64) []byte {
		d := describeItem(&item, stamp)
		b := d.appendRecord(nil)
		le.PutUint64(b, 7)
		return b
	}
	f.Add(append(recordOf(item, 1), recordOf(item, 2)...))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, r := range scanRecords(b, 7) {
			again := recordOf(Item{Digest: r.digest, Group: r.group, Data: b[r.offset:][headerBytes:r.bytes()]}, r.stamp)
			if !bytes.HasPrefix(b[r.offset:], again) {
				t.Fatalf("%+v is not what the bytes say", r)
			}
		}
	})
}

func FuzzParseIndex(f *testing.F) {
	f.Add(encodeIndex([]record{{stamp: 1, size: 2}, {offset: 62}}, 7))
	f.Fuzz(func(t *testing.T, b []byte) {
		if records, ok := parseIndex(b, 7); ok && !bytes.Equal(encodeIndex(records, 7), b) {
			t.Fatal("not what the bytes say")
		}
	})
}

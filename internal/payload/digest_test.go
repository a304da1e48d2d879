package payload

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

// miscopied is an item with one bit flipped, as bad memory would leave it before its checksum is made.
func miscopied(item Item) Item {
	item.Data = bytes.Clone(item.Data)
	item.Data[0] ^= 1
	return item
}

func TestCompareEachNamesExactlyThePayloadsThatMatch(t *testing.T) {
	items := append(newItems(40, 300), newItems(5, 17)...)
	var want, got []int
	for i := range items {
		switch i % 7 {
		case 2:
			items[i] = miscopied(items[i])
		case 4: // it is passed over
		case 5:
			items[i].Data = make([]byte, 20) // it begins as a packed payload does
		default:
			want = append(want, i)
		}
	}
	CompareEach(len(items), func(i int) (*wire.Digest, []byte) {
		if i%7 == 4 {
			return nil, nil
		}
		return &items[i].Digest, items[i].Data
	}, func(i int, checksum uint32) {
		if contentSum(checksum) == sumOf(items[i].Data) {
			got = append(got, i)
		}
	})
	if !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestACopyThatDoesNotMatchItsDigestIsFoundByWhateverReadsItFirst(t *testing.T) {
	for name, read := range map[string]func(*testing.T, *Store, Item){
		"a reader":     func(t *testing.T, s *Store, item Item) { has(t, s, item) },
		"the scrub":    func(_ *testing.T, s *Store, _ Item) { s.scrubSegment(s.segments.all()[0]) },
		"a compaction": func(_ *testing.T, s *Store, _ Item) { s.compact(s.segments.all()[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			items := newItems(2, 100)
			disk, _, _ := sealedDisk(t, []Item{miscopied(items[0]), items[1]})
			s := openStill(t, disk)
			recount(s, 0, items...)
			read(t, s, items[0])
			if !s.IsMissing(items[0].Digest) || !s.Lacks(items[0].Digest) || s.Stats().Damaged != 1 {
				t.Fatalf("the copy has not been found damaged: %+v", s.Stats())
			}
			must(t, s.Put(items[:1], 1))
			requireHas(t, s, true, items...)
		})
	}
}

func TestACheckOfOneCopyDoesNotVouchForTheNext(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	item := newItem(100)
	must(t, s.Put([]Item{item}, 1))
	requireHas(t, s, true, item)
	must(t, s.Put([]Item{miscopied(item)}, 2))
	requireHas(t, s, false, item)
}

func TestACheckedItemThatDoesNotMatchIsRefusedAndDisplacesNothing(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := openStill(t, disk)
	items := newItems(3, 100)
	must(t, s.Put(items[1:2], 1))
	pushed := []Item{items[0], miscopied(items[1]), items[2]}
	err := wait(func(done func(error)) error { return s.AppendChecked(t.Context(), pushed, 2, done) })
	if !errors.Is(err, ErrWrongContent) {
		t.Fatalf("the outcome is %v", err)
	}
	if !s.table.get(&items[2].Digest).matchesDigest {
		t.Error("a copy that has been checked would be hashed again")
	}
	requireHas(t, s, true, items...)
	requireHas(t, openStill(t, crash(disk, 0, 0)), true, items...) // by a scan of the file
	must(t, s.Close())
	requireHas(t, openStill(t, disk), true, items...) // by its index
}

package wire

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func testReceipt(place uint32, version uint64) Listed {
	return Listed{Site: fmt.Sprint("site-", place), Version: version, Revision: 7, Generation: 1, Positives: []byte{1, 2}, Quality: []byte{3, 4}}
}

func testVersion(list *SharedList) *Version {
	return &Version{Number: list.Number(), Shape: Shape{Items: 1, Classes: 2}, Present: []byte{1, 1}, Receipts: list.Len(), HasList: true}
}

// sentSince gives a version as a reader that has an earlier one receives it.
func sentSince(t *testing.T, list *SharedList, base uint64) *Version {
	t.Helper()
	v := testVersion(list)
	v.Changes = list.Since(base)
	encoded := AppendVersion(nil, v)
	received, err := ParseVersion(encoded)
	if err != nil || len(encoded) != v.EncodedBytes() {
		t.Fatalf("%d bytes where %d were expected, and error %v", len(encoded), v.EncodedBytes(), err)
	}
	return received
}

func TestAnyEarlierListAndItsChangesGiveTheWholeList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	live := map[uint32]Listed{}
	atNode := new(SharedList)
	atReader := []*SharedList{new(SharedList)}
	for number := uint64(1); number <= 2000; number++ {
		change := Change{Place: random.Uint32N(300) << random.IntN(2), Version: number}
		delete(live, change.Place)
		if random.IntN(3) != 0 {
			receipt := testReceipt(change.Place, number)
			live[change.Place] = receipt
			change.Line = receipt.AppendLine(nil)
		}
		atNode = atNode.Apply(number, []Change{change})

		held := atReader[random.IntN(len(atReader))]
		rebuilt, err := held.RebuildBeside(atReader[random.IntN(len(atReader))], sentSince(t, atNode, held.Number()))
		if err != nil {
			t.Fatalf("from version %d to %d: %v", held.Number(), number, err)
		}
		atReader = append(atReader, rebuilt)

		want := testVersion(atNode)
		for _, place := range slices.Sorted(maps.Keys(live)) {
			want.List = append(want.List, live[place])
		}
		want.Receipts = len(live)
		got := testVersion(rebuilt)
		got.Shared = rebuilt
		if !bytes.Equal(AppendVersion(nil, got), AppendVersion(nil, want)) {
			t.Fatalf("version %d was rebuilt wrongly from version %d", number, held.Number())
		}
		if got.Lists(number) != want.Lists(number) || got.Lists(number/2) != want.Lists(number/2) {
			t.Fatalf("version %d does not know what it lists", number)
		}
	}
}

func TestChangesToAnotherListAreFoundOut(t *testing.T) {
	listOf := func(number uint64, base *SharedList, place uint32, receipt Listed) *SharedList {
		return base.Apply(number, []Change{{Place: place, Version: number, Line: receipt.AppendLine(nil)}})
	}
	empty := new(SharedList)
	first := listOf(1, empty, 0, testReceipt(0, 1))
	sent := sentSince(t, listOf(2, first, 5, testReceipt(5, 2)), 1)
	for name, held := range map[string]*SharedList{
		"another receipt": listOf(1, empty, 0, testReceipt(9, 1)),
		"another place":   listOf(1, empty, 9, testReceipt(0, 1)),
		"another number":  first.Apply(3, nil),
		"nothing":         empty.Apply(1, nil),
	} {
		if _, err := held.Rebuild(sent); !errors.Is(err, ErrWrongBase) {
			t.Errorf("a base with %s gave %v", name, err)
		}
	}
}

func TestReadsThatOverlapShareTheWorkOfRebuilding(t *testing.T) {
	atNode := []*SharedList{new(SharedList)}
	for number := uint64(1); number <= 100; number++ {
		place := uint32(number) * blockPlaces
		receipt := testReceipt(place, number)
		atNode = append(atNode, atNode[number-1].Apply(number, []Change{{Place: place, Version: number, Line: receipt.AppendLine(nil)}}))
	}
	rebuild := func(number int, latest *SharedList) *SharedList {
		rebuilt, err := atNode[1].RebuildBeside(latest, sentSince(t, atNode[number], 1))
		if err != nil {
			t.Fatal(err)
		}
		return rebuilt
	}
	latest := rebuild(90, new(SharedList))
	for _, number := range []int{90, 100} {
		common := min(number, 90)
		if !slices.Equal(rebuild(number, latest).blocks[:common], latest.blocks[:common]) {
			t.Errorf("version %d has blocks of its own for changes that the reader had applied already", number)
		}
	}

	// After a restore, the reader's latest list may have receipts that the node no longer knows.
	undone := testReceipt(2*blockPlaces+1, 2)
	other := atNode[1].Apply(2, []Change{{Place: 2*blockPlaces + 1, Version: 2, Line: undone.AppendLine(nil)}})
	if got := rebuild(3, other); got.Len() != 3 {
		t.Errorf("beside a list of another history, the list has %d receipts", got.Len())
	}
}

func TestChangesThatAreCutShortOrOutOfOrderAreRefused(t *testing.T) {
	receipt := testReceipt(1, 1)
	v := testVersion(new(SharedList))
	v.Changes = &ListChanges{Changes: []Change{{Place: 1, Line: receipt.AppendLine(nil)}, {Place: 2}}}
	encoded := AppendVersion(nil, v)
	for length := range encoded {
		if _, err := ParseVersion(encoded[:length]); err == nil {
			t.Errorf("%d of %d bytes were accepted", length, len(encoded))
		}
	}
	slices.Reverse(v.Changes.Changes)
	if _, err := ParseVersion(AppendVersion(nil, v)); err == nil {
		t.Error("changes out of order were accepted")
	}
}

func BenchmarkEncodingAList(b *testing.B) {
	changes := make([]Change, 634)
	for i := range changes {
		receipt := testReceipt(uint32(i), uint64(i+1))
		receipt.Positives, receipt.Quality = make([]byte, 14), make([]byte, 14)
		changes[i] = Change{Place: uint32(i), Version: receipt.Version, Line: receipt.AppendLine(nil)}
	}
	list := NewServedList().Apply(634, changes)
	for name, p := range map[string]*Participant{"whole": nil, "withheld": {Site: "site-7", Place: 7}} {
		v := Version{Shape: Shape{Classes: 14}, HasList: true, Shared: list, For: p}
		var encoded []byte
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				encoded = AppendVersion(encoded[:0], &v)
			}
		})
		b.Run(name+", ten changes", func(b *testing.B) {
			for b.Loop() {
				v.Changes = list.SinceFor(p, 624)
				encoded = AppendVersion(encoded[:0], &v)
			}
		})
	}
}

func TestABitThatFlipsInABlockIsFoundByWhoeverUsesItOrACopyOfIt(t *testing.T) {
	list := NewServedList()
	add := func(place uint32) {
		number := list.Number() + 1
		receipt := testReceipt(place, number)
		list = list.Apply(number, []Change{{Place: place, Version: number, Line: receipt.AppendLine(nil)}})
	}
	add(0)
	add(blockPlaces)
	if !list.IntactSince(0) {
		t.Fatal("a new list is not intact")
	}
	list.blocks[0].lines[9] ^= 1
	if list.IntactSince(0) || !list.IntactSince(1) {
		t.Error("the flip must be found by just those who need the first block")
	}
	add(1)
	if list.IntactSince(2) {
		t.Error("the flip was sealed with the next change to its block")
	}
}

func BenchmarkApplyToAnEmptyList(b *testing.B) {
	var changes []Change
	for place := range uint32(340) {
		line := Listed{Site: fmt.Sprint("site-", place), Version: uint64(place + 1), Positives: make([]byte, 14), Quality: make([]byte, 14)}
		changes = append(changes, Change{Place: place, Version: line.Version, Line: line.AppendLine(nil)})
	}
	for b.Loop() {
		NewServedList().Apply(340, changes)
	}
}

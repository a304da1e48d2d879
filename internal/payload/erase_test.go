package payload

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// finishErasure is settle, as if a long time passed between the segments too.
func (s *Store) finishErasure() {
	for range 4 * (s.Stats().Segments + 1) {
		s.nextEraseAt = time.Time{}
		for _, g := range s.segments.all() {
			g.eraseTriedAt = time.Time{}
		}
		s.settle()
	}
}

func isInAFile(t *testing.T, fs vfs.FS, item Item) bool {
	names, err := fs.List(testDir)
	must(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		f, err := fs.Open(fs.PathJoin(testDir, name))
		must(t, err)
		defer f.Close()
		content, err := io.ReadAll(f)
		must(t, err)
		return bytes.Contains(content, item.Data)
	})
}

func TestAnErasedPayloadThatWasPinnedLeavesTheFileToWhichItWasCopied(t *testing.T) {
	fs := vfs.NewMem()
	s := openStill(t, fs)
	items := newItems(20, 1000)
	must(t, s.Put(items, 1))
	recount(s, 0, items[2:]...)
	unpin := s.Pin(digests(items[:1]), Firm)
	s.Erase(5)
	s.Collect(6)
	s.finishErasure()
	requireHas(t, s, true, items[0])
	if isInAFile(t, fs, items[1]) {
		t.Error("a pin has held up the erasure of another payload")
	}
	unpin()
	s.finishErasure()
	requireHas(t, s, true, items[2:]...)
	if isInAFile(t, fs, items[0]) {
		t.Error("the payload has outlasted its pin")
	}

	copied := s.Stats().CompactedBytes
	s.Release(items[2].Digest, 7)
	s.Collect(8)
	s.finishErasure()
	if s.Stats().CompactedBytes != copied {
		t.Error("a payload that ended after the erasure had its file rewritten")
	}
}

func TestAnErasedPayloadLeavesTheEndOfAReusedFile(t *testing.T) {
	fs := vfs.NewMem()
	s := openStill(t, fs)
	recount(s, 0)
	erased, fresh := newItems(40, 1000), newItem(1000)
	must(t, s.Put(erased, 1))
	s.Collect(2)
	s.settle()
	must(t, s.Put([]Item{fresh}, 9))
	s.Hold(fresh.Digest, 0, 1)
	if s.Stats().Payloads != 1 || !isInAFile(t, fs, erased[39]) {
		t.Fatal("no file has been reused")
	}
	s.Erase(5)
	s.Collect(6)
	s.finishErasure()
	requireHas(t, s, true, fresh)
	if isInAFile(t, fs, erased[39]) {
		t.Error("it is still there")
	}
}

func TestAnErasedFileThatCouldNotBeRemovedIsTriedAgain(t *testing.T) {
	var failing atomic.Bool
	fs := vfs.NewMem()
	s := openStill(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && failing.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})))
	items := newItems(20, 1000)
	must(t, s.Put(items, 1))
	recount(s, 0, items[1:]...)
	s.Erase(5)
	s.Collect(6)
	for _, fails := range []bool{true, false} {
		failing.Store(fails)
		s.finishErasure()
		if isInAFile(t, fs, items[0]) != fails {
			t.Errorf("whether removals fail is %t, and the opposite holds of the erased payload being in a file", fails)
		}
	}
}

func TestAnErasedPayloadIsNotCopiedWithItsLoweredStamp(t *testing.T) {
	fs := vfs.NewMem()
	s := openStill(t, fs)
	items := newItems(20, 1000)
	s.newestAtOpen = 1000
	must(t, s.Put(items, s.newestAtOpen))
	s.LowerStamps(20)
	recount(s, 10, items[1:]...)
	s.Erase(5)
	for _, cutoff := range []uint64{15, 25} {
		s.Collect(cutoff)
		s.finishErasure()
	}
	requireHas(t, s, true, items[1:]...)
	if isInAFile(t, fs, items[0]) {
		t.Error("the erased payload is still in a file")
	}
}

func TestAnErasureReachesWhatAnEarlierIncarnationStampedThoughTheStoreRestarts(t *testing.T) {
	for _, joinedAtMs := range []uint64{30, 50} {
		fs, items := vfs.NewMem(), newItems(20, 1000)
		s := openStill(t, fs)
		must(t, s.Put(items, 40))
		s = restartInIncarnation(t, restartInIncarnation(t, s, 40, joinedAtMs), 40, 100)
		eraseAllBut(s, items[1:])
		requireHas(t, s, true, items[1:]...)
		if isInAFile(t, fs, items[0]) {
			t.Errorf("a store that joined at %d still has the erased payload", joinedAtMs)
		}
	}
}

func TestARestartRewritesNoFileThatThePresentIncarnationStampedAfterAnErasure(t *testing.T) {
	s, items := restartInIncarnation(t, openStill(t, vfs.NewMem()), 0, 10), newItems(20, 1000)
	must(t, s.Put(items, 40))
	s = restartInIncarnation(t, s, 40, 100)
	eraseAllBut(s, items[1:])
	if s.Stats().CompactedBytes != 0 {
		t.Error("the file was rewritten")
	}
}

func restartInIncarnation(t *testing.T, s *Store, newestStamp, nowMs uint64) *Store {
	must(t, s.Close())
	s = openStill(t, s.fs)
	s.newestAtOpen = newestStamp
	s.NoteIncarnation(5, nowMs)
	s.LowerStamps(nowMs)
	return s
}

func eraseAllBut(s *Store, kept []Item) {
	recount(s, 100, kept...)
	s.Erase(5)
	s.Collect(200)
	s.finishErasure()
}

func TestAnErasureDeletesTheDamagedFilesOnceTheirRepairHasEnded(t *testing.T) {
	for _, erasesFirst := range []bool{false, true} {
		items := newItems(3, 100)
		disk, segment, _ := sealedDisk(t, items)
		contents(t, disk, segment)[headerBytes] ^= 1
		const ofTheLog = "20270101T000000.000000Z-ledger-0.log"
		must(t, disk.MkdirAll(disk.PathJoin(damagedDir, ofTheLog), 0o700))
		s := openStill(t, disk)
		recount(s, 0, items[:2]...)
		wantAside := func(when string, want int) {
			t.Helper()
			s.finishErasure()
			if names, _ := disk.List(damagedDir); len(names) != want || !slices.Contains(names, ofTheLog) {
				t.Errorf("%s, these are set aside: %v", when, names)
			}
		}
		erase := func() {
			s.Erase(5)
			s.Collect(6)
		}
		requireHas(t, s, false, items[0])
		if erasesFirst {
			erase()
		}
		wantAside("while the damaged payload is missing", 2)
		must(t, s.Put(items[:1], 7))
		if !erasesFirst {
			wantAside("with no erasure", 2)
			erase()
		}
		wantAside("after the erasure and the repair", 1)
		requireHas(t, s, true, items[:2]...)
	}
}

package payload

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

const testDir = "data/payloads"

func testOptions() Options {
	return Options{Log: slog.New(slog.DiscardHandler), Fail: func(error) {}, SegmentBytes: 32 << 10}
}

// openStill opens a store that reclaims and scrubs only when the test says so.
func openStill(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := open(fs, testDir, testOptions())
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

// settle reclaims until nothing more happens, as if a long time passed on the local clock.
func (s *Store) settle() {
	for before := (Stats{Segments: -1}); before != s.Stats(); {
		before = s.Stats()
		s.quiesce()
		s.measureSpace()
		for _, g := range s.segments.all() {
			g.sweptAt = time.Time{}
		}
		s.reclaim()
	}
}

// scrub checks every sealed segment once.
func (s *Store) scrub() { s.newScrub().CheckDue(s.ctx) }

// quiesce waits for the sealing that follows a commit's answer.
func (s *Store) quiesce() {
	for range maxCommits {
		s.commits <- struct{}{}
	}
	for range maxCommits {
		<-s.commits
	}
}

func newItem(size int) Item {
	var seed [32]byte
	le.PutUint64(seed[:], rand.Uint64())
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return Item{Digest: sha256.Sum256(data), Group: uint32(size), Data: data}
}

func newItems(count, size int) []Item {
	items := make([]Item, count)
	for i := range items {
		items[i] = newItem(size)
	}
	return items
}

// recount holds each item, at the index of its place in the list, from 1.
func recount(s *Store, keepUntil uint64, items ...Item) {
	s.Recount(keepUntil, func(hold func(wire.Digest, uint32, uint64)) {
		for i, item := range items {
			hold(item.Digest, item.Group, uint64(i+1))
		}
	})
}

// has fails the test if the store gives wrong bytes.
func has(t testing.TB, s *Store, item Item) bool {
	t.Helper()
	err := s.View(item.Digest, func(data []byte) {
		if !bytes.Equal(data, item.Data) {
			t.Errorf("wrong bytes for %x", item.Digest[:4])
		}
	})
	if err != nil && !errors.Is(err, ErrMissing) {
		t.Error(err)
	}
	return err == nil
}

func requireHas(t testing.TB, s *Store, want bool, items ...Item) {
	t.Helper()
	for i, item := range items {
		if has(t, s, item) != want {
			t.Fatalf("item %d of %d: present is %v", i, len(items), !want)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func crash(fs *vfs.MemFS, unsyncedPercent int, seed uint64) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func TestItemsOfAnySizeSurviveACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := openStill(t, fs)
	items := []Item{newItem(0), newItem(1), newItem(pageBytes - headerBytes), newItem(chunkBytes - headerBytes), newItem(4 << 20)}
	must(t, s.Put(nil, 1))
	must(t, s.Put(append(items, items[1]), 1))
	for _, item := range items {
		must(t, s.Put([]Item{item}, 1))
	}
	requireHas(t, s, true, items...)
	requireHas(t, openStill(t, crash(fs, 0, 0)), true, items...)
	if s.Put([]Item{{Data: make([]byte, MaxItemBytes+1)}}, 1) == nil {
		t.Error("an item over the limit was taken")
	}
	must(t, s.Close())
	if err := s.Put(items, 1); !errors.Is(err, ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestAnUnknownFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	must(t, openStill(t, fs).Close())
	_, err := fs.Create(testDir+"/0123456789abcdef.seg3", "")
	must(t, err)
	if _, err := Open(fs, testDir, testOptions()); err == nil || !strings.Contains(err.Error(), "has format 3") {
		t.Fatal(err)
	}
}

func TestWholeAndMissing(t *testing.T) {
	s, items := openStill(t, vfs.NewMem()), newItems(4, 10)
	if s.Whole(0) {
		t.Fatal("whole before the references are known")
	}
	must(t, s.Put(items[:1], 1))
	recount(s, 0, items...)
	missing := s.Missing(0)
	if !s.Whole(1) || s.Whole(2) || len(missing) != 3 || missing[0].Digest != items[1].Digest || missing[2].Digest != items[3].Digest {
		t.Fatalf("missing %v", missing)
	}
	if len(s.Missing(time.Hour)) != 0 || s.LongestMissing() <= 0 {
		t.Fatal("ages are wrong")
	}
	must(t, s.Put(items[1:2], 1))
	s.Release(items[2].Digest, 5)
	if !s.Whole(3) || s.Whole(4) {
		t.Fatal("arrival and release do not close gaps")
	}
	if stats := s.Stats(); stats.Missing != 1 || stats.Payloads != 2 {
		t.Fatalf("%+v", stats)
	}
}

func TestNothingIsCollectedOnOldReferences(t *testing.T) {
	s, items := openStill(t, vfs.NewMem()), newItems(40, 1000)
	must(t, s.Put(items, 1))
	s.Collect(100)
	s.settle()
	requireHas(t, s, true, items...)
	s.Recount(0, func(func(wire.Digest, uint32, uint64)) {
		s.Collect(100)
		s.settle()
		requireHas(t, s, true, items...)
	})
	s.settle()
	requireHas(t, s, false, items...)
}

// Writers, readers, the apply loop and the real background all run at once, on small segments.
func TestHeldPayloadsAreReadableThroughout(t *testing.T) {
	s, err := Open(vfs.Default, t.TempDir(), testOptions())
	must(t, err)
	defer s.Close()
	recount(s, 0)
	var ledger sync.Mutex
	var clock uint64
	var workers sync.WaitGroup
	for range 8 {
		workers.Go(func() {
			var kept []Item
			for round := 0; round < 50 || s.Stats().CompactedBytes == 0 && !t.Failed(); round++ {
				items := newItems(30, 500)
				unpin := s.Pin(digests(items), Firm)
				if err := s.Put(items, 0); err != nil {
					t.Error(err)
				}
				ledger.Lock()
				clock += sweepIntervalMs
				s.Hold(items[0].Digest, 0, clock)
				if kept = append(kept, items[0]); len(kept) > 40 {
					s.Release(kept[0].Digest, 0)
					kept = kept[1:]
				}
				s.Collect(clock)
				ledger.Unlock()
				for _, item := range append(items, kept...) {
					if !has(t, s, item) {
						t.Error("a held or pinned payload is missing")
					}
				}
				unpin()
			}
		})
	}
	workers.Wait()
	if stats := s.Stats(); stats.Damaged != 0 || stats.Missing != 0 {
		t.Errorf("%+v", stats)
	}
}

func digests(items []Item) (ds []wire.Digest) {
	for _, item := range items {
		ds = append(ds, item.Digest)
	}
	return ds
}

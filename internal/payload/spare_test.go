package payload

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A busyStore is on a disk that takes 10 ms for a MiB, and has a queue that the test sets.
func busyStore(t *testing.T, fs vfs.FS, inStorm bool, queue time.Duration) *Store {
	s := openStill(t, fs)
	s.speed.perMiB.Add(10 * time.Millisecond)
	s.space.promisedBytes.Store(int64(queue / (10 * time.Millisecond) << 20))
	if inStorm {
		s.storm.uploadsSeenAt.Store(new(time.Now().Add(time.Hour)))
	}
	return s
}

func TestARepairWaitsForAStormsSpareTimeButNeverStops(t *testing.T) {
	for name, c := range map[string]struct {
		inStorm           bool
		queue, ends, want time.Duration
	}{
		"no storm":             {false, time.Second, time.Hour, 0},
		"a short queue":        {true, 10 * time.Millisecond, time.Hour, 20 * time.Millisecond},
		"a queue that ends":    {true, time.Second, 298 * time.Millisecond, 300 * time.Millisecond},
		"a queue without ends": {true, time.Second, time.Hour, longestWaitForSpareTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, began := busyStore(t, vfs.NewMem(), c.inStorm, c.queue), time.Now()
			defer time.AfterFunc(c.ends, func() { s.space.promisedBytes.Store(0) }).Stop()
			if s.AwaitSpareTime(t.Context(), 2<<20); time.Since(began) != c.want {
				t.Errorf("%s: it waited %v", name, time.Since(began))
			}
		})
	}
}

func TestOnlyUploadsMakeARepairWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStill(t, vfs.NewMem())
		s.watchForStorm()
		for i, write := range []func([]Item, func(error)) error{
			func(items []Item, done func(error)) error { return s.AppendRepair(t.Context(), items, 1, done) },
			func(items []Item, done func(error)) error { return s.Append(t.Context(), items, 1, done) },
		} {
			must(t, wait(func(done func(error)) error { return write(newItems(3, 1<<20), done) }))
			time.Sleep(stormWindow)
			if s.watchForStorm(); !s.IsInStorm() || s.isInStormOfUploads() != (i == 1) {
				t.Errorf("after write %d, it is in a storm of uploads: %v", i, s.isInStormOfUploads())
			}
		}
	})
}

func TestAFileThatGivesWayKeepsItsShareOfADiskThatHasNoSpareTime(t *testing.T) {
	const pieces, uploadsPerMs = 8, 128 << 10
	full := (pieces - 1) * uploadsPerPiece * pieceBytes / uploadsPerMs * time.Millisecond
	for name, c := range map[string]struct {
		category    vfs.DiskWriteCategory
		inStorm     bool
		queue, want time.Duration
		syncs       int64
	}{
		"another category": {"other", true, time.Second, 0, 0},
		"no storm":         {"flush", false, time.Second, 0, 0},
		"spare time":       {"flush", true, 0, 0, pieces - 1},
		"none":             {"flush", true, time.Second, full, pieces - 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			var syncs atomic.Int64
			disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData {
					syncs.Add(1)
				}
				return nil
			}))
			s := busyStore(t, vfs.NewMem(), c.inStorm, c.queue)
			var uploading sync.WaitGroup
			defer uploading.Wait()
			uploading.Go(func() {
				for range 1000 {
					time.Sleep(time.Millisecond)
					s.storm.uploadBytes.Add(uploadsPerMs)
				}
			})
			f, err := s.GivingWay(disk, "flush").Create("file", c.category)
			must(t, err)
			defer f.Close()
			began := time.Now()
			for range 4 * pieces {
				_, err := f.Write(make([]byte, pieceBytes/4))
				must(t, err)
			}
			if took := time.Since(began); took < c.want || took > c.want*5/4 || syncs.Load() != c.syncs {
				t.Errorf("%s: it took %v and %d syncs", name, took, syncs.Load())
			}
		})
	}
}

func TestSortingWaitsWhileAPeerCatchesUpInTheOrderOfArrival(t *testing.T) {
	r := newSortingRig(t)
	if r.ReadInTurn(digests(r.everyNth(sortedGroups, 0))); r.IsInStorm() {
		t.Fatal("a peer's reader has been taken for a repair")
	}
	r.ReadInTurn(digests(r.items))
	if r.sortAll(); r.Stats().CompactedBytes != 0 {
		t.Error("it has sorted what the peer is fetching")
	}
}

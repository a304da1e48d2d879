package payload

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

// Each workload runs for long on the ledger's clock. Space is measured against what is referenced, and bytes
// written against those put.
func TestDiskAndMemoryLevelOff(t *testing.T) {
	for _, w := range []struct {
		name                 string
		stepMs               uint64
		batch                int
		lifeSteps            func(*rand.Rand) int
		maxSpace, maxWritten float64
	}{
		// Half live for 15 s on average and half not at all, and the last must stay for 34 s: 4.5 is the least.
		{"expiry within seconds", 500, 30, func(r *rand.Rand) int { return r.IntN(2) * (18 + r.IntN(24)) }, 6, 1.0},
		{"a few outlive the rest", 1000, 30, func(r *rand.Rand) int { return 10 + 1000*(r.IntN(30)/29) }, 4, 1.1},
		{"replacement at random", 10_000, 30, func(r *rand.Rand) int { return int(30 * r.ExpFloat64()) }, 3.5, 1.2},
		{"a trickle", 5000, 1, func(*rand.Rand) int { return 4 }, 5, 1.0},
	} {
		t.Run(w.name, func(t *testing.T) {
			t.Parallel()
			const steps, size = 400, 4096 - headerBytes
			options := testOptions()
			options.SegmentBytes = 400 << 10
			s, err := open(vfs.Default, t.TempDir(), options)
			must(t, err)
			defer s.Close()
			recount(s, 0)
			random, dying := rand.New(rand.NewPCG(1, 1)), map[int][]Item{}
			var worstSpace, worstTable float64
			for step := range steps {
				clock := 10_000 + uint64(step)*w.stepMs
				items := newItems(w.batch, size)
				must(t, s.Put(items, clock))
				for _, item := range items {
					s.Hold(item.Digest, 0, 1)
					at := step + w.lifeSteps(random)
					dying[at] = append(dying[at], item)
				}
				for _, item := range dying[step] {
					requireHas(t, s, true, item)
					s.Release(item.Digest, clock+3000)
				}
				delete(dying, step)
				s.Collect(clock - 10_000)
				s.settle()
				if stats := s.Stats(); step > steps/2 {
					worstSpace = max(worstSpace, float64(stats.Bytes)/float64(stats.LiveBytes))
					worstTable = max(worstTable, float64(stats.Payloads*4096)/float64(stats.LiveBytes))
				}
			}
			written := 1 + float64(s.Stats().CompactedBytes)/float64(steps*w.batch*4096)
			t.Logf("disk %.2f and table %.2f times what is live; each byte written %.3f times", worstSpace, worstTable, written)
			if worstSpace > w.maxSpace || worstTable > w.maxSpace || written > w.maxWritten {
				t.Fail()
			}
		})
	}
}

// A sweep while a recount still keeps everything frees nothing, and must not put off the next.
func TestSpaceReturnsAsSoonAsARecountLetsGo(t *testing.T) {
	s, items := openStill(t, vfs.NewMem()), newItems(40, 1000)
	must(t, s.Put(items, 1))
	recount(s, 50_000, items[:2]...)
	s.Release(items[0].Digest, 100_000)
	for _, cutoff := range []uint64{49_000, 51_000} {
		s.Collect(cutoff)
		s.settle()
	}
	requireHas(t, s, true, items[:2]...)
	requireHas(t, s, false, items[2:]...)
}

// Another program has taken most of the reserve, and one of ten sites, whose uploads lie among the others', is withdrawn.
func TestAFullDiskGivesBackASmallShareOfEachSegment(t *testing.T) {
	fs := vfs.NewMem()
	s := openStill(t, fs)
	recount(s, 0)
	items := newItems(100, 4096-headerBytes)
	for batch := range slices.Chunk(items, 10) {
		must(t, s.Put(batch, 1))
	}
	for i, item := range items {
		s.Hold(item.Digest, 0, 1)
		if i%10 == 0 {
			s.Release(item.Digest, 1)
		}
	}
	before := s.Stats().Bytes
	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 60 << 20})
	s.measureSpace()
	s.Collect(2)
	for range 20 {
		s.reclaim()
	}
	if after := s.Stats().Bytes; after > before*93/100 {
		t.Errorf("%d bytes on disk, of %d before a tenth was released", after, before)
	}
	for i, item := range items {
		requireHas(t, s, i%10 != 0, item)
	}
}

func TestDiscardedSpaceComesBackFromSharedSegments(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	recount(s, 0)
	var staying, leaving []Item
	for range 20 {
		items := newItems(6, 1000)
		must(t, s.Put(items, 1))
		for _, item := range items {
			s.Hold(item.Digest, 0, 1)
		}
		staying, leaving = append(staying, items[:3]...), append(leaving, items[3:]...)
	}
	s.settle()
	before := s.Stats().Bytes
	for _, item := range leaving {
		s.Discard(item.Digest, 10)
	}
	s.Collect(10)
	s.settle()
	requireHas(t, s, true, leaving...)

	s.Collect(11)
	s.settle()
	requireHas(t, s, true, staying...)
	requireHas(t, s, false, leaving...)
	if after := s.Stats(); after.CompactedBytes == 0 || after.Bytes > before*3/4 {
		t.Errorf("half of %d bytes were discarded, and %d remain", before, after.Bytes)
	}
}

func TestAQuietStoreDoesNotCopySurvivorsIntoALargeDeadFile(t *testing.T) {
	s := openStill(t, vfs.NewMem())
	recount(s, 0)
	survivor := newItem(100)
	must(t, s.Put(append(newItems(40, 1000), survivor), 1))
	must(t, s.Put(newItems(40, 1000), 1))
	s.Hold(survivor.Digest, 0, 1)
	s.settle()
	s.filledAt = time.Now().Add(-spareLife)

	s.Collect(2)
	s.settle()
	requireHas(t, s, true, survivor)
	if bytes := s.Stats().Bytes; bytes > pageBytes {
		t.Errorf("one small payload takes %d bytes", bytes)
	}
}

// Under a light load each upload has a sync of its own, and so a page of its own.
func TestAFullDiskGivesBackThePaddingAfterSmallUploads(t *testing.T) {
	const (
		uploads      = 400
		contentBytes = 4 + 3 + 3*100      // 100 items of 3 classes
		chargedBytes = contentBytes + 160 // as in a site's quota
	)
	fs := vfs.NewMem()
	s := openStill(t, fs)
	recount(s, 0)
	items := newItems(uploads, contentBytes)
	for _, item := range items {
		must(t, s.Put([]Item{item}, 1))
		s.Hold(item.Digest, item.Group, 1)
	}
	s.quiesce()

	fs.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1500 << 20}) // below the reserve
	s.measureSpace()
	s.Collect(1 << 30)
	for range 2 * uploads {
		s.reclaim()
		s.quiesce()
	}
	if stats := s.Stats(); !stats.Full || stats.Bytes > 2*uploads*chargedBytes {
		t.Errorf("full is %v, and the files take %d bytes for uploads that are charged %d", stats.Full, stats.Bytes, uploads*chargedBytes)
	}
	requireHas(t, s, true, items...)
}

// Nothing would list the copy as missing, and on a cluster of one node it is the only one.
func TestABitThatFlipsInTheTableFreesNoPayloadThatIsNeeded(t *testing.T) {
	for name, flip := range map[string]func(*Store, *wire.Digest){
		"its references": func(s *Store, d *wire.Digest) { s.table.parts[d[0]].entries.find(d).references ^= 1 },
		"its segment's total": func(s *Store, d *wire.Digest) {
			s.settle()
			g := s.segments.get(s.table.get(d).segment)
			g.placedBytes.Store(g.placedBytes.Load() ^ 4096)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, items := openStill(t, vfs.NewMem()), newItems(8, 4096-headerBytes)
			must(t, s.Put(items, 1))
			recount(s, 0, items[0])
			s.Collect(2)
			flip(s, &items[0].Digest)
			s.settle()
			if e := s.table.get(&items[0].Digest); s.segments.get(e.segment) == nil {
				t.Error("the payload has been freed")
			}
		})
	}
}

package payload

import (
	"crypto/sha256"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/wire"
)

func nthDigest(n int) wire.Digest { return sha256.Sum256(le.AppendUint64(nil, uint64(n))) }

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// The guide allows about 100 bytes for a payload that a node holds, and a node with an empty disk must make do with little more.
func TestAMissingPayloadTakesLittleMoreMemoryThanOneThatIsHere(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	synctest.Test(t, func(t *testing.T) { // since gaps are also counted by their age
		const count, most = 350_000, 4096
		s := openStill(t, vfs.NewMem())
		before := liveHeap()
		for n := range count {
			s.Hold(nthDigest(n), uint32(n%1000), 0)
		}
		pages := 0
		for page := range s.MissingInPages(0, most) {
			if pages++; pages > 1 {
				break
			}
			if each := (liveHeap() - before) / count; each > 140 {
				t.Errorf("while a page of %d is repaired, each missing payload takes %d bytes", len(page), each)
			}
		}
		if pages == 0 {
			t.Error("nothing is missing")
		}
	})
}

func TestPagesHaveEveryMissingPayloadOnceAndInOrder(t *testing.T) {
	const count, most = 20_000, 1500
	for name, rankOf := range map[string]func(n int) (group uint32, index uint64){
		"a snapshot": func(n int) (uint32, uint64) { return uint32(n % 37), 0 },
		"one shard":  func(int) (uint32, uint64) { return 5, 0 },
		"a replay":   func(n int) (uint32, uint64) { return uint32(n % 7), uint64(1 + n/3) },
	} {
		s := openStill(t, vfs.NewMem())
		for n := range count {
			group, index := rankOf(n)
			s.Hold(nthDigest(n), group, index)
		}
		var all []Item
		for page := range s.MissingInPages(0, most) {
			if len(page) > most {
				t.Errorf("%s: a page has %d", name, len(page))
			}
			all = append(all, page...)
		}
		if len(all) != count || !slices.Equal(digests(all), digests(s.Missing(0))) {
			t.Errorf("%s: the pages have %d of %d, or have them in another order", name, len(all), count)
		}
	}
}

// Rows move within the table when others are removed.
func TestAGapStaysWithItsPayloadWhileOthersComeAndGo(t *testing.T) {
	s, random := openStill(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	recount(s, 0)
	type wanted struct {
		index      uint64
		outOfReach bool
	}
	digestOf := func(n int) wire.Digest {
		d := nthDigest(n)
		d[0] = 0
		return d
	}
	want := map[int]wanted{}
	for step := range uint64(20_000) {
		n := random.IntN(300)
		switch w, missing := want[n]; {
		case !missing:
			s.Hold(digestOf(n), 0, step+1)
			want[n] = wanted{index: step + 1}
		case !w.outOfReach && random.IntN(2) == 0:
			s.NoteOutOfReach([]wire.Digest{digestOf(n)})
			want[n] = wanted{w.index, true}
		default:
			s.Release(digestOf(n), 0)
			delete(want, n)
		}
	}
	p := &s.table.parts[0]
	for n := range 300 {
		var got wanted
		if g, row := p.gapOf(new(digestOf(n))); g != nil {
			got = wanted{g.index, p.entries.gaps.isOutOfReach(row)}
		}
		if got != want[n] {
			t.Errorf("payload %d has the gap %v, want %v", n, got, want[n])
		}
	}
	if s.Stats().Missing != len(want) || s.CountOverdue(-cohortSpan) != len(want) {
		t.Errorf("%d are counted as missing, want %d", s.Stats().Missing, len(want))
	}
}

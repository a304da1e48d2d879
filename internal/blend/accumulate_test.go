package blend

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func TestAccumulateAgreesWithItsPortableTwin(t *testing.T) {
	w := newWorld(1, wire.Shape{}, 0)
	got, want := make([]uint64, 600), make([]uint64, 600)
	for count := range 550 {
		values, weight, at := w.bytes(count, 256), w.rand.Uint64(), count%9
		accumulate(got[at:][:count], values, weight)
		accumulatePortably(want[at:][:count], values, weight)
		if !slices.Equal(got, want) {
			t.Fatalf("they differ on %d values", count)
		}
	}
}

var headlineShape = wire.Shape{Classes: 14, Items: 500}

// BenchmarkAccumulate adds one upload.
func BenchmarkAccumulate(b *testing.B) {
	values, totals := newWorld(1, headlineShape, 4).bytes(7000, 256), make([]uint64, 7000)
	for name, add := range map[string]func([]uint64, []byte, uint64){"fastest": accumulate, "portable": accumulatePortably} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for at := 0; at < len(values); at += 500 {
					add(totals[at:][:500], values[at:][:500], 12345)
				}
			}
		})
	}
}

// BenchmarkHotShard reads a shard of 634 voices, of which 20 have been replaced since the last read.
func BenchmarkHotShard(b *testing.B) {
	w := newWorld(1, headlineShape, 4)
	var versions [2][]Voice
	for range 634 {
		versions[0] = append(versions[0], w.voice(1))
	}
	versions[1] = slices.Clone(versions[0])
	for i := range 20 {
		versions[1][31*i] = w.voice(2)
	}
	for name, cache := range map[string]*Cache{"by difference": NewCache(1 << 20), "from nothing": NewCache(0)} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for n := uint64(0); b.Loop(); n++ {
				if _, err := cache.Blend(1, n, w.shape, w.halfLife, versions[n%2], w.fetch); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkLabels(b *testing.B) {
	w, s := newWorld(1, headlineShape, 4), newSums(headlineShape, 4, 0)
	if err := s.mix([]Voice{w.voice(1), w.voice(1), w.voice(1)}, add, w.fetch); err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		s.labels()
	}
}

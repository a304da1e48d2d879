package blend

import (
	"runtime"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestABlendTakesNoMoreMemoryThanItsListSays(t *testing.T) {
	shape := wire.Shape{Classes: 4, Items: 8192}
	for name, c := range map[string]struct {
		hospitals, clinics, pools int
		// anew is the most that Twice may take for each value.
		anew int64
	}{
		"sixteen regions":    {0, 48, 16, 100},
		"one region":         {0, 12, 1, 130},
		"grouped hospitals":  {2 * wire.HospitalGroups, 0, 1, 160},
		"the usual exchange": {14, 24, 8, 100},
	} {
		w := newWorld(1, shape, 0)
		var list []Upload
		for i := range c.hospitals + c.clinics {
			u := w.uploadOf(1, w.bytes(shape.Values(), 256))
			u.Site, u.Group = uint32(i), uint8(i%wire.HospitalGroups)
			u.Positives = []byte{9, 9, 9, 9}
			if i >= c.hospitals {
				u.Pool = uint8(1 + i%c.pools)
			}
			list = append(list, u)
		}
		// peakOf gives the payloads one at a time, as large ones come.
		peakOf := func(blend func(Fetch) (*Labels, error)) (peak int64) {
			before := liveHeap()
			_, err := blend(func(ds []wire.Digest, use func(int, ...wire.Content)) error {
				for i, d := range ds {
					use(i, w.payloads[d])
					if i >= len(ds)-2 {
						peak = max(peak, liveHeap()-before)
					}
				}
				return nil
			})
			if err != nil {
				t.Fatal(err)
			}
			return peak
		}
		size := SizeOf(shape, w.rule, list)
		anew := peakOf(func(fetch Fetch) (*Labels, error) { return Twice(shape, 0, w.rule, list, fetch) })
		kept := peakOf(func(fetch Fetch) (*Labels, error) { return NewTwins(shape, 0, w.rule).Become(list, fetch) })
		if anew > size.Anew || kept > size.Kept || size.Kept > 2*kept || size.Anew > c.anew*int64(shape.Values()) {
			t.Errorf("%s: the blends took %d and %d bytes, and were said to take %+v", name, anew, kept, size)
		}
	}
}

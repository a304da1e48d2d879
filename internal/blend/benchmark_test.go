package blend

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/wire"
)

// BenchmarkRead reads a shard of 500 items and 14 classes. A read "by difference" finds that one in thirty uploads has been replaced.
func BenchmarkRead(b *testing.B) {
	for _, network := range []struct{ hospitals, clinics, pools int }{
		{0, 10, 1}, {0, 10, 10}, {0, 50, 1}, {0, 50, 12}, {14, 20, 12}, {0, 634, 1}, {0, 634, 12}, {14, 620, 12},
	} {
		w := newWorld(1, wire.Shape{Classes: 14, Items: 500}, 4)
		upload := func(site int) Upload {
			u := w.uploadOf(1, w.bytes(w.shape.Values(), 64))
			u.Positives = bytes.Repeat([]byte{4}, w.shape.Classes)
			if site >= network.hospitals {
				u.Pool = uint8(1 + site%network.pools)
			}
			return u
		}
		var versions [2][]Upload
		for site := range network.hospitals + network.clinics {
			versions[0] = append(versions[0], upload(site))
		}
		versions[1] = slices.Clone(versions[0])
		for site := 0; site < len(versions[1]); site += 31 {
			versions[1][site] = upload(site)
		}

		name := fmt.Sprintf("%d hospitals and %d clinics in %d pools", network.hospitals, network.clinics, network.pools)
		read := func(how string, cacheBytes int64, changes uint64) {
			b.Run(name+"/"+how, func(b *testing.B) {
				cache := NewCache(cacheBytes)
				b.ReportAllocs()
				for n := uint64(0); b.Loop(); n += changes {
					if _, err := cache.Blend(1, w.versions+n, w.shape, w.halfLife, versions[n%2], w.fetch); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		read("from nothing", 0, 1)
		read("by difference", 16<<20, 1)
		read("unchanged", 16<<20, 0)
	}
}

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
			u.Site = uint32(site)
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
		read := func(how string, blend func([]Upload) (*Labels, error)) {
			b.Run(name+"/"+how, func(b *testing.B) {
				b.ReportAllocs()
				for n := 0; b.Loop(); n++ {
					if _, err := blend(versions[n%2]); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
		// A node gives them in batches too.
		fetch := func(digests []wire.Digest, use func(int, ...wire.Content)) error {
			const batch = 74
			var contents []wire.Content
			for first := 0; first < len(digests); first += batch {
				contents = contents[:0]
				for _, d := range digests[first:min(first+batch, len(digests))] {
					contents = append(contents, w.payloads[d])
				}
				use(first, contents...)
			}
			return nil
		}
		running := NewRunning(w.shape, w.halfLife, w.rule)
		read("from nothing", func(uploads []Upload) (*Labels, error) { return Blend(w.shape, w.halfLife, w.rule, uploads, fetch) })
		read("by difference", func(uploads []Upload) (*Labels, error) { return running.Become(uploads, fetch) })
	}
}

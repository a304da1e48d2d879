package delegate

import (
	"fmt"
	"testing"

	"github.com/lanternway/logitx/internal/blend"
	"github.com/lanternway/logitx/internal/peer"
	"github.com/lanternway/logitx/internal/peer/peertest"
	"github.com/lanternway/logitx/internal/wire"
)

// BenchmarkAsk times the way of a job to a peer and of its labels back, with no blending. Use -cpu 1 for the
// processor time of both ends.
func BenchmarkAsk(b *testing.B) {
	const classes, items = 14, 500
	labels := &blend.Labels{Present: make([]byte, classes), Exact: make([]byte, 2*classes*items)}
	authority := peertest.NewAuthority(b)
	start := func(name string) (*Delegates, string) {
		network, err := peer.Listen(name, "127.0.0.1:0", authority.TLS(name), nil)
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { network.Close() })
		return New(network, func(*Job) (*blend.Labels, error) { return labels, nil }), network.Addr()
	}
	asker, _ := start("asker")
	_, holder := start("holder")
	for _, uploads := range []int{30, 300} {
		job := &Job{Head: Head{Classes: classes, Items: items}}
		for range uploads {
			job.Uploads = append(job.Uploads, blend.Upload{
				Positives: make([]byte, classes), Quality: make([]byte, classes),
				Calibration: &wire.Calibration{Scale: make([]uint8, classes), Offset: make([]int8, classes)},
			})
		}
		b.Run(fmt.Sprint(uploads, "-uploads"), func(b *testing.B) {
			b.SetParallelism(4)
			b.RunParallel(func(pb *testing.PB) {
				for pb.Next() {
					if _, err := asker.Ask(b.Context(), "holder", holder, job); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}

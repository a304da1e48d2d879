package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternway/logitx/test/knownbug"
)

// With a zone dead, some shards need a slow owner for every receipt. The node has one in-flight limit for those and for all others.
func TestSlowOwnersOfSomeShardsDoNotThrottleTheUploadsToOthers(t *testing.T) {
	if knownbug.Expect(t, "NAT-201", "the quick owners were throttled") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		const sites, length = 20, time.Minute
		quick := &model{bytesPerS: 50e6, latency: 20 * time.Millisecond}
		slow := &model{bytesPerS: 2e6, latency: 20 * time.Millisecond}
		alone := quick.flood(newNodeGate(), sites, length)

		g := newNodeGate()
		var hasEnded atomic.Bool
		var toSlowOwners sync.WaitGroup
		for site := range uint32(sites) {
			toSlowOwners.Go(func() {
				stream, _ := g.Open(Holder{ID: sites + site})
				defer stream.Close()
				for !hasEnded.Load() {
					taken := stream.Take(uploadBytes)
					toSlowOwners.Go(func() { slow.answer(stream, taken) })
				}
			})
		}
		beside := quick.flood(g, sites, length)
		hasEnded.Store(true)
		toSlowOwners.Wait()
		if beside.bytesPerS < alone.bytesPerS/2 {
			t.Errorf("the quick owners were throttled from %.0f to %.0f bytes a second", alone.bytesPerS, beside.bytesPerS)
		}
	})
}

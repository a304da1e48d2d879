package readpath

import (
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/wire"
)

func TestTheCacheStaysBoundedUnderConcurrentReaders(t *testing.T) {
	const shards = 7
	// Four of these fit, and the sums of two.
	labels := &blend.Labels{Exact: make([]byte, cachedLabelBytes/7)}
	newSums := func() *blend.Twins {
		shape := wire.Shape{Classes: 1, Items: 70}
		content := wire.NewContent(1, []byte{1}, make([]byte, shape.Values()))
		sums := blend.NewTwins(shape, 0, wire.NewestRule)
		_, err := sums.Become([]blend.Upload{{Version: 1, Generation: 1, Positives: []byte{1}, Quality: []byte{1}}},
			func(_ []wire.Digest, use func(int, ...wire.Content)) error {
				use(0, content)
				return nil
			})
		if err != nil {
			t.Error(err)
		}
		return sums
	}
	c := newCaches(2 * newSums().Bytes())
	var readers sync.WaitGroup
	for r := range 8 {
		readers.Go(func() {
			for n := range 300 {
				s := c.find(cacheKey{shard: uint32((r + n/50) % shards)})
				s.turn <- struct{}{}
				_, sums := c.take(s)
				if sums == nil {
					sums = newSums()
				}
				c.store(s, &sharedVersion{labels: labels}, sums)
				s.endTurn()
			}
		})
	}
	readers.Wait()

	var labelBytes, sumBytes int64
	for _, s := range c.labels.byKey {
		labelBytes += s.inLabels.bytes
		if s.sums != nil {
			sumBytes += s.sums.Bytes()
		}
	}
	if len(c.labels.byKey) == 0 || len(c.labels.byKey) == shards || labelBytes != c.labels.bytes || labelBytes > cachedLabelBytes {
		t.Errorf("the labels of %d shards take %d bytes, and are counted as %d", len(c.labels.byKey), labelBytes, c.labels.bytes)
	}
	if sumBytes == 0 || sumBytes != c.sums.bytes || sumBytes > c.sums.mostBytes {
		t.Errorf("the sums take %d bytes and are counted as %d, of %d allowed", sumBytes, c.sums.bytes, c.sums.mostBytes)
	}
}

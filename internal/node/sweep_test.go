package node_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/virtual"
)

const sweptSites = 70

// sweptCrowd is on a node whose store is cold, and other is the same crowd on a warm one. No two sites send the same values.
// Nothing is blended ahead, so only a sweep or a reader reads the disk.
func sweptCrowd(t *testing.T) (cold, other *crowd) {
	const never = 1 << 60
	shape := wire.Shape{Classes: 2, Items: 70}
	cold = newCrowd(startNodes(t, 1, node.ListThresholds{AheadEvery: never})[0], sweptSites, coldShards, shape)
	other = newCrowd(startNodes(t, 1, node.ListThresholds{})[0], sweptSites, coldShards, shape)
	for _, c := range []*crowd{cold, other} {
		for i := range c.sites {
			c.upload(c.sites[i:i+1], 1, byte(i))
		}
	}
	cold.TakeStoreForCold()
	return cold, other
}

func TestVirtualASweepLeavesSumsFromWhichOnlyTheChangesAreRead(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		cold, other := sweptCrowd(t)
		if swept, err := cold.Sweep(t.Context(), crowdExchange); swept != coldShards || err != nil {
			t.Fatalf("it has left the sums of %d shards: %v", swept, err)
		}
		for _, c := range []*crowd{cold, other} {
			c.upload(c.sites[:1], 2, 100)
		}
		var reads atomic.Int64
		cold.onRead.Store(new(func() { reads.Add(1) }))
		for shard := range uint32(coldShards) {
			cold.expectLabelsOf(other, shard)
		}
		if reads.Load() > coldShards*sweptSites/8 {
			t.Errorf("the readers took %d reads of the disk", reads.Load())
		}
	})
}

func TestVirtualASweepThatIsCutShortLeavesNoSums(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		cold, other := sweptCrowd(t)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cold.onRead.Store(new(func() { cancel() }))
		if swept, err := cold.Sweep(ctx, crowdExchange); swept != 0 || err == nil {
			t.Fatalf("it has left the sums of %d shards: %v", swept, err)
		}
		for shard := range uint32(coldShards) {
			cold.expectLabelsOf(other, shard)
		}
	})
}

func TestVirtualAShardWhosePayloadIsOnNoNodeKeepsNoOtherFromBeingSwept(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		cold, other := sweptCrowd(t)
		cold.recordWithoutPayload(cold.sites[:1], 2, 200)
		if swept, err := cold.Sweep(t.Context(), crowdExchange); swept != coldShards-1 || err != nil {
			t.Fatalf("it has left the sums of %d shards: %v", swept, err)
		}
		cold.expectLabelsOf(other, 1)
	})
}

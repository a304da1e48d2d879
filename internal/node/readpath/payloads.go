package readpath

import (
	"context"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// A batch of payloads is read, added up by both twins and tested while it is in a core's own cache.
	blendBatchBytes = 512 << 10
	// Large payloads may take up to largestBatchBytes for fewestBatched, since a voice that spans two batches needs totals of eight times their size.
	largestBatchBytes = 2 << 20
	fewestBatched     = 32
	// blendBatchPayloads bounds the time of a permit where payloads are tiny.
	blendBatchPayloads = 1024
)

// batchSizes says how many payloads are used in each batch, and how many are preloaded together.
// The payloads of one batch lie all over the disk, and those of the whole shard may lie in few places.
func batchSizes(shape wire.Shape) (each, together int) {
	each = min(blendBatchBytes/shape.ContentBytes(), blendBatchPayloads)
	each = max(each, min(largestBatchBytes/shape.ContentBytes(), fewestBatched), 1)
	return each, each * max(payload.MostReadTogetherBytes/(each*shape.ContentBytes()), 1)
}

// fetcher reads the payloads of one shard for the blend. It lets other reads in between two batches.
func (r *reader) fetcher(shard uint32, shape wire.Shape) blend.Fetch {
	each, together := batchSizes(shape)
	return func(digests []wire.Digest, use func(int, ...wire.Content)) (err error) {
		var preloaded payload.Preloaded
		preloadedFrom := -together
		for first := 0; first < len(digests); first += each {
			if first > 0 {
				r.lease.yield()
				if err := r.host.Ready(); err != nil { // the permits can take longer than a node that is cut off may
					return err
				}
			}
			if first >= preloadedFrom+together && r.cold.on.Load() { // which it may have become during this blend
				preloadedFrom = first
				if preloaded, err = r.preload(digests[first:min(first+together, len(digests))]); err != nil {
					return err
				}
			}
			some := digests[first:min(first+each, len(digests))]
			if err := r.useBatch(shard, some, preloaded.Take(first-preloadedFrom, each), func(contents []wire.Content) { use(first, contents...) }); err != nil {
				return err
			}
		}
		return nil
	}
}

// useBatch obtains some payloads, has them used under a permit, and then tests that they have not changed.
func (r *reader) useBatch(shard uint32, digests []wire.Digest, preloaded payload.Preloaded, use func([]wire.Content)) error {
	if err := r.lease.hold(); err != nil {
		return err
	}
	batch, lacking := r.store.ReadBatch(digests, preloaded)
	defer batch.Release()
	r.cold.noteReads(len(digests), preloaded.Seeks+batch.Seeks)
	if len(lacking) > 0 {
		err := r.lease.without(func() error {
			ctx, cancel := context.WithTimeout(r.host.Contact(), r.timeout)
			defer cancel()
			return r.copies.ViewFromPeers(ctx, ItemsOf(shard, digests), lacking, batch.Set)
		})
		if err != nil {
			return err
		}
	}
	if !batch.Use(use) {
		return blend.ErrChanged
	}
	return nil
}

// preload waits for the disk of a cold store, without a permit.
func (r *reader) preload(digests []wire.Digest) (preloaded payload.Preloaded, err error) {
	ctx, cancel := r.waitContext()
	defer cancel()
	preloaded = r.store.Preload(ctx, digests, r.lease.yield)
	return preloaded, ctx.Err()
}

// ItemsOf names payloads of one shard as the store and the copies want them.
func ItemsOf(shard uint32, digests []wire.Digest) []payload.Item {
	items := make([]payload.Item, len(digests))
	for i, d := range digests {
		items[i] = payload.Item{Digest: d, Group: shard}
	}
	return items
}

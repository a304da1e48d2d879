package readpath

import (
	"cmp"
	"context"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/delegate"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// sweepBytesPerUpload are needed beside the sums while a sweep lasts, for the upload's digest and its place on the disk.
const sweepBytesPerUpload = 64

// A waitingBlend has been begun, and waits for its payloads.
type waitingBlend struct {
	head    delegate.Head
	uploads int
	sums    *blend.Twins
	work    *blend.Work
}

func beginBlend(job *delegate.Job) *waitingBlend {
	sums := blend.NewTwins(job.Shape(), job.HalfLife, job.Rule())
	return &waitingBlend{head: job.Head, uploads: len(job.Uploads), sums: sums, work: sums.Begin(job.Uploads)}
}

// bytes is the most that it adds to the process while it waits. The allocator rounds sizes up by as much as a quarter.
func (b *waitingBlend) bytes() int64 {
	return (b.sums.Bytes()+b.sums.WorkingBytes())*5/4 + sweepBytesPerUpload*int64(b.uploads)
}

// sweep adds up the newest versions of some shards in one pass over the disk, which is ten times as quick as seeking
// each payload, and leaves their sums in the cache. It takes as many of the first as the memory allows.
func (r *reader) sweep(ctx context.Context, shards []shardKey, bytes int64) error {
	var blends []*waitingBlend
	var lists [][]wire.Digest
	var memory reading
	for _, key := range shards {
		var b *waitingBlend
		if err := cmp.Or(r.withPermit(func() { b = r.beginNewest(key, &memory) }), ctx.Err()); err != nil {
			return err
		}
		if b == nil {
			continue
		}
		if bytes -= b.bytes(); bytes < 0 {
			break
		}
		blends, lists = append(blends, b), append(lists, b.work.Wanted())
	}
	r.cold.sweeping.Store(true)
	defer r.cold.sweeping.Store(false)
	err := r.store.Sweep(ctx, payload.Sweep{
		Lists: lists, Work: r.withPermit,
		Use: func(list int, indices []int, contents []wire.Content) { blends[list].work.Use(indices, contents) },
	})
	for i := 0; err == nil && i < len(blends); i++ {
		err = cmp.Or(r.withPermit(func() { r.finish(blends[i]) }), ctx.Err())
		blends[i] = nil
	}
	return err
}

// beginNewest returns nil unless the shard has a long list.
func (r *reader) beginNewest(key shardKey, memory *reading) *waitingBlend {
	var config *exchange.Config
	err := r.viewOf(key.exchange)(func(e *exchange.Exchange) error {
		config = &e.Config
		if refusal := e.Newest(key.shard, &memory.version); refusal != nil {
			return refusal
		}
		return asError(e.FindCalibrations(&memory.version))
	})
	if err != nil {
		return nil
	}
	if len(memory.version.List) < fewestSwept {
		r.cache.offer(key.forGivenLists(), memory.version.Number, len(memory.version.List), nil)
		return nil
	}
	return beginBlend(memory.jobOf(config, &memory.version))
}

// finish fetches the payloads that a sweep has missed in the ordinary way.
func (r *reader) finish(b *waitingBlend) {
	key := shardKey{b.head.Exchange, b.head.Shard}
	if _, err := b.work.Finish(r.fetcher(key.shard, b.head.Shape())); err != nil {
		b.sums = nil // its reader will find out why
	}
	r.cache.offer(key.forGivenLists(), b.head.Number, b.uploads, b.sums)
}

// withPermit runs one piece of a sweep.
func (r *reader) withPermit(work func()) error {
	return r.lease.runHeld(func() error {
		work()
		return nil
	})
}

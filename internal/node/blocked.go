package node

import (
	"context"
	"errors"
	"slices"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/payload/replicate"
	"github.com/lanternway/logitx/internal/wire"
)

// save is Copies.Save, but fails with replicate.ErrStalled rather than let one ownerGroup hold up the others.
func (b *batch) save(ctx context.Context, members *ledger.Membership, items []payload.Item, stampMs uint64) ([]uint64, error) {
	switch {
	case b.group.alone:
		return b.n.Copies.Save(ctx, members, items, stampMs)
	case b.detached:
		hadStalled := false
		holders, err := b.n.Copies.SaveWatching(ctx, members, items, stampMs, func() (giveUp bool) {
			hadStalled = true
			b.group.detachedStalled()
			return false
		})
		_, noRoom := errors.AsType[*replicate.NoRoom](err)
		b.group.detachedEnded(hadStalled, noRoom || errors.Is(err, replicate.ErrBeyondReach))
		return holders, err
	case b.group.blocked():
		return nil, replicate.ErrStalled
	}
	return b.n.Copies.SaveWatching(ctx, members, items, stampMs, func() (giveUp bool) {
		b.group.block()
		return true
	})
}

// detach refuses uploads whose owners are blocked, and goes on with copies of as many as there is room for.
func (b *batch) detach(uploads []*Upload) {
	var copied []*Upload
	for _, u := range uploads {
		if size := len(u.stored); b.group.reserve(size) {
			copied = append(copied, u.copyFor(detachedSink{b.group, size}))
		}
		b.refuseShard(u, "node %s cannot get shard %d stored in a majority of the zones in time")
	}
	if len(copied) == 0 {
		return
	}
	rest := &batch{n: b.n, group: b.group, uploads: copied, archive: b.archive, detached: true}
	b.running.Go(rest.run)
}

// copyFor gives an upload that may outlive this one's content. The rules must judge the two alike.
func (u *Upload) copyFor(sink Sink) *Upload {
	c := &Upload{record: u.record, origin: u.origin, stored: slices.Clone(u.stored), contentBytes: u.contentBytes, sink: sink}
	c.record.Positives = slices.Clone(u.record.Positives) // it points into the content
	return c
}

// refuseShard refuses an upload for a reason that other shards do not share. Naming the shard among the
// numbers tells a client to go on with those. The format takes this node's name and the shard.
func (b *batch) refuseShard(u *Upload, format string) {
	shard := u.record.Shard
	u.sink.Answered(0, wire.Refuse(wire.NoQuorum, format, b.n.Self.Name, shard).With("shard", uint64(shard)))
}

// detachedSink tells nobody: the site has had its answer.
type detachedSink struct {
	group *ownerGroup
	bytes int
}

func (s detachedSink) Answered(uint64, *wire.Refusal) { s.group.release(s.bytes) }

package node

import (
	"context"
	"sync"

	"github.com/lanternway/logitx/internal/blend"
	"github.com/lanternway/logitx/internal/delegate"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// Query asks for a version of a shard.
type Query struct {
	Shard uint32
	// Number is 0 for the newest.
	Number uint64
	Labels wire.LabelForm
	List   bool
	// Has, if set, says whether the caller already has a version, which is then given with its number alone.
	Has func(number uint64) bool
	// Reserve, if set, is told how large the version may be before any of it is copied, and can refuse the read.
	// It is called under the terms of Machine.View.
	Reserve func(shape wire.Shape, receipts int) error
}

// reading is the memory of one read. A hot shard's list is large, and read hundreds of times a second.
type reading struct {
	version exchange.Version
	uploads []blend.Upload
}

var readings = sync.Pool{New: func() any { return new(reading) }}

// Version passes the version asked for to use, which must not keep it.
func (n *Node) Version(c Caller, q Query, use func(*wire.Version)) error {
	b, err := n.Barrier()
	if err != nil {
		return err
	}
	return n.VersionAfter(b, c, q, use)
}

// VersionAfter is Version for a request that has passed a barrier already.
func (n *Node) VersionAfter(b Barrier, c Caller, q Query, use func(*wire.Version)) error {
	archive := n.Machine.Archive()
	r := readings.Get().(*reading)
	defer readings.Put(r)
	var charter *exchange.Charter
	var past *exchange.Past
	var had uint64
	v := &r.version
	err := n.readAfter(b, c, func(e *exchange.Exchange) error {
		refusal := e.CheckShard(q.Shard)
		if refusal != nil {
			return refusal
		}
		charter = &e.Charter
		newest := e.NewestNumber(q.Shard)
		wantsPast := q.Number != 0 && q.Number != newest
		if !wantsPast && q.Has != nil && newest != 0 && q.Has(newest) {
			had = newest
			return nil
		}
		if q.Reserve != nil {
			if err := q.Reserve(charter.Shape(), e.MostReceipts(q.Shard, wantsPast)); err != nil {
				return err
			}
		}
		if wantsPast {
			past, refusal = e.Past(q.Shard)
			return asError(refusal)
		}
		refusal = e.Newest(q.Shard, v)
		if refusal == nil && q.Labels != wire.NoLabels {
			refusal = e.FindCalibrations(v)
		}
		return asError(refusal)
	})
	if err == nil && past != nil {
		v, err = past.Version(archive, q.Number)
		if err == nil && q.Labels != wire.NoLabels {
			err = n.findCalibrations(c, v)
		}
	}
	if err != nil {
		return n.refusal(err)
	}
	if had != 0 {
		use(&wire.Version{Shard: q.Shard, Number: had})
		return nil
	}

	out := &wire.Version{
		Shard: v.Shard, Number: v.Number, Generation: v.Generation, Shape: charter.Shape(),
		Receipts: len(v.List), Form: q.Labels, HasList: q.List,
	}
	if q.List {
		out.List = v.List
	}
	if q.Labels == wire.NoLabels {
		out.Present = present(v, len(charter.Classes))
	} else if labels, err := n.labels(charter, v, r, past == nil); err != nil {
		return n.refusal(err)
	} else if out.Present, out.Labels = labels.Present, labels.Exact; q.Labels == wire.CompactLabels {
		out.Labels = labels.Compact()
	}
	use(out)
	return nil
}

// present says which classes have weight, without the cost of blending.
func present(v *exchange.Version, classes int) []byte {
	p := make([]byte, classes)
	for _, r := range v.List {
		for c := range p {
			if r.Positives[c] != 0 {
				p[c] = 1
			}
		}
	}
	return p
}

// labels expects the version's calibrations to have been found.
func (n *Node) labels(charter *exchange.Charter, v *exchange.Version, r *reading, newest bool) (*blend.Labels, error) {
	if v.PastWindow {
		return nil, wire.Refuse(wire.TooOld, "the labels of version %d are past the window, or need an upload that is lost or of a site that was withdrawn; its list can still be had", v.Number)
	}
	r.uploads = r.uploads[:0]
	for i, l := range v.List {
		r.uploads = append(r.uploads, blend.Upload{
			Version: l.Version, Digest: v.Digests[i], Generation: l.Generation,
			Pool: l.Pool, Group: l.Group, Calibration: v.Calibrations[i], Positives: l.Positives, Quality: l.Quality,
		})
	}
	job := delegate.Job{Uploads: r.uploads, Head: delegate.Head{
		Exchange: charter.ID, Shard: v.Shard, Number: v.Number, Newest: newest,
		Classes: uint32(len(charter.Classes)), Items: charter.ItemsPerShard, HalfLife: *charter.HalfLife,
	}}
	if keeper := n.Copies.Keeper(v.Shard); keeper != nil {
		ctx, cancel := n.inContact()
		defer cancel()
		if labels, err := n.delegates.Ask(ctx, keeper.Name, keeper.Peer, &job); err == nil {
			return labels, nil
		}
	}
	return n.blendHere(&job)
}

func (n *Node) blendHere(j *delegate.Job) (*blend.Labels, error) {
	fetch := func(digests []wire.Digest, use func(int, wire.Content)) error {
		return n.contents(j.Shard, digests, use)
	}
	if !j.Newest { // an old version must not displace the sums that the next reader needs
		return blend.Blend(j.Shape(), j.HalfLife, j.Uploads, fetch)
	}
	return n.blends.Blend(uint64(j.Exchange)<<32|uint64(j.Shard), j.Number, j.Shape(), j.HalfLife, j.Uploads, fetch)
}

// contents reads payloads of one shard, from peers if need be.
func (n *Node) contents(shard uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	ctx, cancel := n.inContact()
	defer cancel()
	return n.contentsWithin(ctx, shard, digests, use)
}

// contentsWithin is contents for a caller that has a deadline of its own.
func (n *Node) contentsWithin(ctx context.Context, shard uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	items := make([]payload.Item, len(digests))
	for i, d := range digests {
		items[i] = payload.Item{Digest: d, Group: shard}
	}
	return n.Copies.View(ctx, items, func(i int, data []byte) { use(i, data) })
}

// Shards gives every shard's newest number, at one instant.
func (n *Node) Shards(c Caller) (shards wire.Shards, err error) {
	err = n.Read(c, func(e *exchange.Exchange) error {
		shards = wire.Shards{Generation: e.Clock(), Versions: make([]uint64, e.Shards)}
		for shard := range e.Shards {
			shards.Versions[shard] = e.NewestNumber(shard)
		}
		return nil
	})
	shards.Addresses = n.addresses()
	return shards, err
}

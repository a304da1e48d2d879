package node

import (
	"context"
	"iter"
	"slices"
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
	// AsChanges allows the list of the newest version to be given as its changes since version Since, or since the empty list.
	AsChanges bool
	Since     uint64
	// Has, if set, says whether the caller already has a version, which is then given with its number alone.
	Has func(number uint64) bool
	// Reserve, if set, is told how large the version may be before any of it is copied, and can refuse the read.
	// It is called under the terms of Machine.View, and not at all for a version that readers share.
	Reserve func(shape wire.Shape, receipts int) error
	// Lend, if set, runs the parts of the read in which it only waits: for a peer, or for another read of its shard.
	Lend func(wait func())
}

// keepTurn is the Lend of a read that has nothing to lend.
func keepTurn(wait func()) { wait() }

// reading is the memory of one read. A hot shard's list is large, and read hundreds of times a second.
type reading struct {
	version exchange.Version
	uploads []blend.Upload
	edits   []wire.Change
	lines   []byte
}

// fewestSentAsChanges is the length from which a list is larger than the usual labels. A shorter one is always sent whole.
const fewestSentAsChanges = 256

var readings = sync.Pool{New: func() any { return new(reading) }}

// Version passes the version asked for to use, which must not keep it. The request must have passed the barrier.
func (n *Node) Version(b Barrier, c Caller, q Query, use func(*wire.Version)) error {
	if q.Lend == nil {
		q.Lend = keepTurn
	}
	archive := n.Machine.Archive()
	keeper := n.Copies.Keeper(q.Shard)
	r := readings.Get().(*reading)
	defer readings.Put(r)
	var charter *exchange.Charter
	var past *exchange.Past
	var had, newest, base uint64
	var followed *follower
	var ended []wire.Change
	asChanges := false
	v := &r.version
	err := n.readAfter(b, c, func(e *exchange.Exchange) error {
		refusal := e.CheckShard(q.Shard)
		if refusal != nil {
			return refusal
		}
		charter = &e.Charter
		newest = e.NewestNumber(q.Shard)
		wantsPast := q.Number != 0 && q.Number != newest
		if !wantsPast && q.Has != nil && newest != 0 && q.Has(newest) {
			had = newest
			return nil
		}
		base = e.CommonBase(q.Shard, q.Since)
		// A node that does not hold the payloads has the labels made by one that does, which needs the whole list.
		if q.Number == 0 && (q.Labels == wire.NoLabels || keeper == nil) {
			followed = n.followers.find(e, q.Shard, q.Labels != wire.NoLabels)
		}
		if followed != nil {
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
		asChanges = refusal == nil && q.AsChanges && len(v.List) >= n.Lists.SentAsChanges
		if asChanges && base != 0 {
			ended = e.EndedSince(q.Shard, base)
		}
		return asError(refusal)
	})
	if err == nil && followed != nil {
		var shared *sharedVersion
		shared, err = n.follow(b, c, followed, newest)
		if err == nil {
			use(shared.answer(q, charter.Shape(), base))
		}
		return n.refusal(err)
	}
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
	if asChanges {
		out.Changes = new(wire.SharedList).Apply(v.Number, r.changes(ended)).Since(base)
	} else if q.List {
		out.List = v.List
	}
	if q.Labels == wire.NoLabels {
		out.Present = present(slices.Values(v.List), len(charter.Classes))
	} else {
		// The readers of a crowded shard's newest version have a follower, which leaves the blend's cache to earlier versions.
		usesCache := past == nil || len(v.List) >= n.Lists.Followed
		labels, err := n.labels(charter, v, r, usesCache, q.Lend)
		if err != nil {
			return n.refusal(err)
		}
		setLabels(out, labels)
	}
	use(out)
	return nil
}

// answer gives the parts of the version that a reader asked for. Its changes are those since base.
func (v *sharedVersion) answer(q Query, shape wire.Shape, base uint64) *wire.Version {
	out := &wire.Version{
		Shard: q.Shard, Number: v.list.Number(), Generation: v.generation, Shape: shape,
		Receipts: v.list.Len(), Form: q.Labels, HasList: q.List,
	}
	if q.Labels == wire.NoLabels {
		out.Present = present(v.list.Receipts(), shape.Classes)
	} else {
		setLabels(out, v.labels)
	}
	if q.AsChanges {
		out.Changes = v.list.Since(base)
	} else if q.List {
		out.Shared = v.list
	}
	return out
}

// setLabels gives a version its labels, in the form that it has been given.
func setLabels(v *wire.Version, labels *blend.Labels) {
	v.Present = labels.Present
	v.Labels = labels.Exact
	if v.Form == wire.CompactLabels {
		v.Labels = labels.Compact()
	}
}

// present says which classes have weight, without the cost of blending. It seldom needs more than the first receipts.
func present(list iter.Seq[wire.Listed], classes int) []byte {
	p := make([]byte, classes)
	for r := range list {
		for c := range p {
			if r.Positives[c] != 0 {
				p[c] = 1
			}
		}
		if !slices.Contains(p, 0) {
			break
		}
	}
	return p
}

// uploadsOf expects the version's calibrations to have been found. The result lasts as long as the reading.
func (r *reading) uploadsOf(v *exchange.Version) []blend.Upload {
	r.uploads = r.uploads[:0]
	for i, l := range v.List {
		r.uploads = append(r.uploads, blend.Upload{
			Version: l.Version, Digest: v.Digests[i], Generation: l.Generation,
			Pool: l.Pool, Group: l.Group, Calibration: v.Calibrations[i], Positives: l.Positives, Quality: l.Quality,
		})
	}
	return r.uploads
}

// labels expects the version's calibrations to have been found.
func (n *Node) labels(charter *exchange.Charter, v *exchange.Version, r *reading, usesCache bool, lend func(wait func())) (*blend.Labels, error) {
	if v.PastWindow {
		return nil, wire.Refuse(wire.TooOld, "the labels of version %d are past the window, or need an upload that is lost or of a site that was withdrawn; its list can still be had", v.Number)
	}
	job := delegate.Job{Uploads: r.uploadsOf(v), Head: delegate.Head{
		Exchange: charter.ID, Shard: v.Shard, Number: v.Number, Newest: usesCache,
		Classes: uint32(len(charter.Classes)), Items: charter.ItemsPerShard, HalfLife: *charter.HalfLife,
	}}
	if keeper := n.Copies.Keeper(v.Shard); keeper != nil {
		ctx, cancel := n.inContact()
		defer cancel()
		var labels *blend.Labels
		var err error
		lend(func() { labels, err = n.delegates.Ask(ctx, keeper.Name, keeper.Peer, &job) })
		if err == nil {
			return labels, nil
		}
	}
	return n.blendHere(&job, lend)
}

func (n *Node) blendHere(j *delegate.Job, lend func(wait func())) (*blend.Labels, error) {
	fetch := func(digests []wire.Digest, use func(int, wire.Content)) error {
		ctx, cancel := n.inContact()
		defer cancel()
		return n.Copies.ViewLending(ctx, itemsOf(j.Shard, digests), lend, func(i int, data []byte) { use(i, data) })
	}
	if !j.Newest { // an old version must not displace the sums that the next reader needs
		return blend.Blend(j.Shape(), j.HalfLife, j.Uploads, fetch)
	}
	return n.blends.BlendLending(uint64(j.Exchange)<<32|uint64(j.Shard), j.Number, j.Shape(), j.HalfLife, j.Uploads, fetch, lend)
}

// contents reads payloads of one shard, from peers if need be.
func (n *Node) contents(shard uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	ctx, cancel := n.inContact()
	defer cancel()
	return n.contentsWithin(ctx, shard, digests, use)
}

// contentsWithin is contents for a caller that has a deadline of its own.
func (n *Node) contentsWithin(ctx context.Context, shard uint32, digests []wire.Digest, use func(int, wire.Content)) error {
	return n.Copies.View(ctx, itemsOf(shard, digests), func(i int, data []byte) { use(i, data) })
}

func itemsOf(shard uint32, digests []wire.Digest) []payload.Item {
	items := make([]payload.Item, len(digests))
	for i, d := range digests {
		items[i] = payload.Item{Digest: d, Group: shard}
	}
	return items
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

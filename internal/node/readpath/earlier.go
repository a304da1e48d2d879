package readpath

import (
	"cmp"
	"errors"
	"slices"
	"weak"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A site whose upload has just been replaced asks for the version that listed it. Of a followed shard, such a recent version
// is made from the one that is kept, by changing only the places that differ. Its labels take the shard's own sums there,
// and the next read of the newest version moves them on again.

// These bound how long the readers of the newest version wait for that: at most one receipt in nearShare may have changed, or a few.
const nearShare, fewChanges = 16, 8

// errFar means that a version must be rebuilt whole.
var errFar = errors.New("the version is too far from the one that is kept")

// mayStepTo says whether a version is near to a kept one. It is called under the terms of State.View.
func mayStepTo(e *exchange.Exchange, q *Query, kept *sharedVersion) bool {
	if kept == nil || kept.list == nil {
		return false
	}
	earlier, newest := min(kept.number, q.Number), e.NewestNumber(q.Shard)
	return q.Number <= newest && newest-earlier <= uint64(max(kept.receipts/nearShare, fewChanges)) && e.CommonBase(q.Shard, earlier) == earlier
}

// keptNear gives the followed shard from which a query's version can be reached, or nil. It is called under the terms of State.View.
func (p *Path) keptNear(e *exchange.Exchange, q *Query) *cachedShard {
	for _, purpose := range []purpose{forLabels, forListAlone} {
		key := newestKey(e, q.Shard, purpose)
		if mayStepTo(e, q, p.cache.peek(key)) && (q.Labels == wire.NoLabels || p.cache.hasSums(key)) {
			return p.cache.find(key)
		}
	}
	return nil
}

// stepTo makes the version that a sighting asks for by its number. It may fail with errFar.
func (r *reader) stepTo(view View, s *sighting, memory *reading) (*sharedVersion, error) {
	kept := s.near.version.Load()
	// For labels this is a rehearsal. It brings the archive's rows into memory, so that the disk is not read under the shard's turn.
	if err := r.takeDifference(view, s, kept, memory); err != nil {
		return nil, err
	}
	if s.query.Labels == wire.NoLabels {
		return r.applyDifference(kept, memory, versionLayout.Of(0, &memory.version))
	}

	if err := r.awaitTurn(s.near); err != nil {
		return nil, err
	}
	defer s.near.endTurn()
	if err := r.lease.hold(); err != nil {
		return nil, err
	}
	from := r.takeIntact(s.near, withoutList)
	err := errFar
	if from.sums != nil {
		err = r.takeDifference(view, s, from.version, memory)
	}
	if err != nil {
		if from.version != nil {
			r.cache.store(s.near, from.version, from.sums)
		}
		return nil, err
	}
	v := &memory.version
	copied := versionLayout.Of(0, v)
	labels, err := r.advance(from.sums, s.config, memory)
	if errors.Is(err, blend.ErrChanged) {
		r.ReportBadMemory(v.Shard)
		return nil, errFar
	} else if err != nil {
		return nil, err
	}
	next, err := r.applyDifference(from.version, memory, copied)
	if err != nil {
		return nil, err
	}
	next.labels = labels
	r.cache.store(s.near, next.withChecksums(), r.shrink(v.Shard, from.sums, from.version))
	return next, nil
}

// takeDifference leaves in memory the receipts that the query's version has in place of a kept version's, and the sites that it lacks.
func (r *reader) takeDifference(view View, s *sighting, kept *sharedVersion, memory *reading) error {
	q := &s.query
	var past *exchange.Past
	var sites []uint32
	err := view(func(e *exchange.Exchange) error {
		if weak.Make(e) != s.near.key.state || !mayStepTo(e, q, kept) {
			return nil
		}
		past = e.PastSince(q.Shard, min(kept.number, q.Number-1))
		sites = past.Sites()
		if q.List {
			return q.Reserve(s.config.Shape(), kept.receipts)
		}
		return q.Reserve(s.config.Shape(), len(sites))
	})
	if err != nil || past == nil {
		return cmp.Or(err, errFar)
	}
	v, err := past.Version(cachedArchive{s.archive, &r.pastRows, s.near.key}, q.Number)
	if wire.IsFinal(err) {
		return errFar // only the whole past gives such a verdict
	} else if err != nil {
		return err
	}
	// Only of a version that an upload has made do these slots tell the generation and the rule.
	madeByUpload := slices.ContainsFunc(v.List, func(l wire.Listed) bool { return l.Version == q.Number })
	if !madeByUpload || v.PastPayloadRetention && q.Labels != wire.NoLabels ||
		v.Rule != kept.rule || v.Classes != kept.classes || s.config.HalfLifeOf(v) != s.config.HalfLifeOf(&exchange.Version{Generation: kept.generation}) {
		return errFar
	}
	r.ended = v.Ended
	memory.uploads = memory.uploads[:0]
	memory.ended = memory.ended[:0]
	for _, site := range sites {
		if _, listed := slices.BinarySearch(v.Sites, site); !listed {
			memory.ended = append(memory.ended, wire.Change{Place: site, Version: q.Number})
		}
	}
	memory.version = *v
	return view(func(e *exchange.Exchange) error { return asError(e.FindCalibrations(&memory.version)) })
}

// applyDifference gives the version, without labels, to which a difference leads. copied is the checksum that the difference had at first.
func (r *reader) applyDifference(kept *sharedVersion, memory *reading, copied checksum.Sum) (*sharedVersion, error) {
	v := &memory.version
	next := memory.described()
	next.list = kept.list.Apply(v.Number, memory.changes())
	next.receipts = next.list.Len()
	if err := r.checkCopy(memory, v, copied); err != nil {
		return nil, err
	}
	if !next.list.IntactSince(0) || !kept.intact(kept.number) {
		r.ReportBadMemory(v.Shard)
		return nil, errFar
	}
	return next, nil
}

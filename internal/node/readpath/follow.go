package readpath

import (
	"cmp"
	"errors"
	"slices"
	"weak"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// newestKey is called under the terms of State.View.
func newestKey(e *exchange.Exchange, shard uint32, p purpose) cacheKey {
	return cacheKey{state: weak.Make(e), exchange: e.ID, shard: shard, purpose: p}
}

// answering returns the shard's version if it has all that a reader wants, and has this number or a later one.
func (s *cachedShard) answering(q Query, number uint64) *sharedVersion {
	v := s.version.Load()
	if v == nil || v.list == nil && (q.List || v.labels == nil) {
		return nil
	}
	if v.number >= number && v.intact(q.usesListSince()) {
		return v
	}
	return nil
}

// awaitTurn returns once the caller holds the shard's turn, which it must then end.
func (n *reader) awaitTurn(s *cachedShard) error {
	select {
	case s.turn <- struct{}{}:
		return nil
	default:
	}
	n.releasePermit()
	ctx, cancel := n.waitContext()
	defer cancel()
	select {
	case s.turn <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *cachedShard) endTurn() { <-s.turn }

// newest returns a version no earlier than number, which was the newest at some moment after the reader's barrier.
// A later one is as good an answer: it was the newest at a later moment, before the read was over.
//
// If the result has no list and the reader wants one, the borrowed reading has it.
func (n *reader) newest(view View, q Query, s *cachedShard, number uint64, memory *loan) (*sharedVersion, error) {
	if v := s.answering(q, number); v != nil {
		return v, nil
	}
	if err := n.awaitTurn(s); err != nil {
		return nil, err
	}
	defer s.endTurn()
	if v := s.answering(q, number); v != nil {
		return v, nil
	}
	if err := n.takePermit(); err != nil {
		return nil, err
	}
	return n.move(view, q, s, memory.reading())
}

// move brings a shard, whose turn is held, to its newest version. It takes from the state only what has changed if
// it can, and otherwise the whole list. All the rest is done outside the state's lock.
func (n *reader) move(view View, q Query, s *cachedShard, r *reading) (*sharedVersion, error) {
	last, lastSums := n.takeIntact(s, q.usesListSince())
	withLabels := s.key.purpose == forLabels
	if n.copies.Owner(q.Shard) != nil || last != nil && n.divides(last.receipts) {
		lastSums = nil // they are kept for given lists, here or at a peer
	}
	followed := last != nil && last.list != nil && (lastSums != nil || !withLabels)

	var config *exchange.Config
	err := view(func(e *exchange.Exchange) error {
		if weak.Make(e) != s.key.state {
			return wire.Refuse(wire.Unavailable, "node %s has just replaced its state, or the exchange has just changed", n.self)
		}
		config = &e.Config
		followed = followed && e.NewestIsLike(q.Shard, last.generation, last.rule, last.classes) && last.isFollowable(e.NewestNumber(q.Shard))
		if followed {
			e.ListedSince(q.Shard, last.number, &r.version)
			r.ended = e.EndedSince(q.Shard, last.number, r.ended[:0])
		} else if err := n.copyNewest(e, q, r); err != nil {
			return err
		}
		return asError(e.FindCalibrations(&r.version))
	})
	if err != nil {
		if last != nil {
			n.cache.store(s, last, lastSums)
		}
		return nil, err
	}

	v := &r.version
	copied := versionLayout.Of(0, v) // it may have to wait for payloads before it is checksummed as a list, or sent
	r.uploads = r.uploads[:0]
	next := &sharedVersion{number: v.Number, generation: v.Generation, rule: v.Rule, classes: v.Classes, receipts: len(v.List)}
	var sums *blend.Twins // set only together with the labels that they gave, since the next read trusts them to be of that version
	switch {
	case !withLabels:
	case followed:
		sums = lastSums
		next.labels, err = sums.Advance(r.left(), r.uploadsOf(v), n.fetcher(q.Shard, config.ShapeWith(v.Classes)))
	case last != nil && last.number == v.Number && last.labels != nil:
		next.labels, sums = last.labels, lastSums
	case n.divides(len(v.List)):
		next.labels, err = n.labelsOf(cacheKey{}, r.jobOf(config, v))
	default:
		job := r.jobOf(config, v)
		next.labels, err = n.askPeer(job)
		if next.labels == nil && err == nil {
			next.labels, sums, err = n.blendList(job, last, lastSums)
		}
	}
	if followed && errors.Is(err, blend.ErrChanged) {
		n.ReportBadMemory(q.Shard)
		return n.move(view, q, s, r) // the sums have been taken, so this begins from nothing
	}
	if err != nil {
		return nil, err
	}
	if err := n.checkCopy(r, v, copied); err != nil {
		return nil, err
	}

	if followed {
		next.list = last.list.Apply(v.Number, r.changes())
		next.receipts = next.list.Len()
		if !next.list.IntactSince(last.number) || last.storedListChecksum != last.list.Checksum() {
			n.ReportBadMemory(q.Shard)
			n.cache.store(s, new(sharedVersion).withChecksums(), nil)
			return n.move(view, q, s, r)
		}
	} else if n.worthAList(len(v.List), sums) && (q.List || sums != nil || !withLabels) {
		next.list = wire.NewServedList().Apply(v.Number, r.changes())
	}
	n.cache.store(s, next.withChecksums(), sums)
	return next, nil
}

// worthAList says whether a list should be kept beside a shard's labels. Without sums it saves only its own copying.
func (n *Path) worthAList(receipts int, sums *blend.Twins) bool {
	return receipts >= n.lists.SentAsChanges && (sums != nil || receipts >= n.lists.Followed)
}

// copyNewest copies a shard's whole list into r, if the reader may have the memory. It is called under the terms of State.View.
func (n *Path) copyNewest(e *exchange.Exchange, q Query, r *reading) error {
	if err := q.Reserve(e.Shape(), e.MostReceipts(q.Shard, false)); err != nil {
		return err
	}
	if refusal := e.Newest(q.Shard, &r.version); refusal != nil {
		return refusal
	}
	r.ended = r.ended[:0]
	if len(r.version.List) >= n.lists.SentAsChanges {
		r.ended = e.EndedSince(q.Shard, 0, r.ended)
	}
	return nil
}

// left gives the sites whose receipts have ended.
func (r *reading) left() []uint32 {
	sites := make([]uint32, len(r.ended))
	for i := range r.ended {
		sites[i] = r.ended[i].Place
	}
	return sites
}

// changes joins the receipts of the reading's version to those that have ended, in the form that a SharedList applies.
// The result lasts as long as the reading.
func (r *reading) changes() []wire.Change {
	v := &r.version
	r.edits = append(r.edits[:0], r.ended...)
	r.lines = r.lines[:0]
	for i := range v.List {
		start := len(r.lines)
		r.lines = v.List[i].AppendLine(r.lines)
		r.edits = append(r.edits, wire.Change{Place: v.Sites[i], Version: v.ChangedIn[i], Line: r.lines[start:]})
	}
	slices.SortFunc(r.edits, func(a, b wire.Change) int { return cmp.Compare(a.Place, b.Place) })
	return r.edits
}

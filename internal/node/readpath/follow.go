package readpath

import (
	"cmp"
	"errors"
	"fmt"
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

// newest returns a version no earlier than number, which was the newest at some moment after the reader's barrier.
// A later one is as good an answer: it was the newest at a later moment, before the read was over.
//
// If the result has no list and the reader wants one, the borrowed reading has it.
func (r *reader) newest(view View, q Query, s *cachedShard, number uint64, borrowed *loan) (*sharedVersion, error) {
	if v := s.answering(q, number); v != nil {
		return v, nil
	}
	if err := r.awaitTurn(s); err != nil {
		return nil, err
	}
	defer s.endTurn()
	if v := s.answering(q, number); v != nil {
		return v, nil
	}
	if err := r.lease.hold(); err != nil {
		return nil, err
	}
	return r.move(view, q, s, borrowed.reading())
}

// errKeptChanged means that a bit has flipped in the sums or the list of a followed shard, and that they have been thrown away.
var errKeptChanged = fmt.Errorf("following a shard: %w", blend.ErrChanged)

// move brings a shard, whose turn is held, to its newest version.
func (r *reader) move(view View, q Query, s *cachedShard, memory *reading) (*sharedVersion, error) {
	v, err := r.moveOnce(view, q, s, memory)
	if err == errKeptChanged { // nothing is left to follow, so the second attempt takes the whole list
		v, err = r.moveOnce(view, q, s, memory)
	}
	return v, err
}

// A step leads from what was kept of a shard to its newest version.
type step struct {
	shard *cachedShard
	from  base
	// followed says that the reading has only what has changed since the base, and not the whole list.
	followed bool
	config   *exchange.Config
}

func (s *step) withLabels() bool { return s.shard.key.purpose == forLabels }

func (r *reader) moveOnce(view View, q Query, s *cachedShard, memory *reading) (*sharedVersion, error) {
	step, err := r.takeList(view, q, s, memory)
	if err != nil {
		return nil, err
	}
	v := &memory.version
	copied := versionLayout.Of(0, v) // it may have to wait for payloads before it is checksummed as a list, or sent
	memory.uploads = memory.uploads[:0]
	next := memory.described()
	var sums *blend.Twins
	if step.withLabels() {
		if next.labels, sums, err = r.newestLabels(&step, memory); err != nil {
			return nil, err
		}
		sums = r.shrink(q.Shard, sums, step.from.version)
	}
	if err := r.checkCopy(memory, v, copied); err != nil {
		return nil, err
	}

	if last := step.from.version; step.followed {
		next.list = last.list.Apply(v.Number, memory.changes())
		next.receipts = next.list.Len()
		if !next.list.IntactSince(last.number) || last.storedListChecksum != last.list.Checksum() {
			r.ReportBadMemory(q.Shard)
			r.cache.store(s, new(sharedVersion).withChecksums(), nil)
			return nil, errKeptChanged
		}
	} else if r.worthAList(len(v.List), sums, step.from.version) && (q.List || sums != nil || !step.withLabels()) {
		next.list = wire.NewServedList().Apply(v.Number, memory.changes())
	}
	r.cache.store(s, next.withChecksums(), sums)
	return next, nil
}

// takeList takes the shard's base from the cache. It then copies from the state only what has changed since, if it can,
// and otherwise the whole list. If it fails, the base is back in the cache.
func (p *Path) takeList(view View, q Query, s *cachedShard, memory *reading) (step, error) {
	st := step{shard: s, from: p.takeIntact(s, q.usesListSince())}
	last := st.from.version
	if last != nil && p.divides(last.receipts) {
		st.from.sums = nil // they are kept for given lists
	}
	st.followed = last != nil && last.list != nil && (st.from.sums != nil || !st.withLabels())
	err := view(func(e *exchange.Exchange) error {
		if weak.Make(e) != s.key.state {
			return wire.Refuse(wire.Unavailable, "node %s has just replaced its state, or the exchange has just changed", p.self)
		}
		st.config = &e.Config
		st.followed = st.followed && e.NewestIsLike(q.Shard, last.generation, last.rule, last.classes) && last.isFollowable(e.NewestNumber(q.Shard))
		if st.followed {
			e.ListedSince(q.Shard, last.number, &memory.version)
			memory.ended = e.EndedSince(q.Shard, last.number, memory.ended[:0])
		} else if err := p.copyNewest(e, q, memory); err != nil {
			return err
		}
		return asError(e.FindCalibrations(&memory.version))
	})
	if err != nil && last != nil {
		p.cache.store(s, last, st.from.sums)
	}
	return st, err
}

// newestLabels gives sums only together with the labels that they gave, since the next read trusts them to be of that version.
func (r *reader) newestLabels(step *step, memory *reading) (*blend.Labels, *blend.Twins, error) {
	v, last, sums := &memory.version, step.from.version, step.from.sums
	if step.followed {
		labels, err := r.advance(sums, step.config, memory)
		if errors.Is(err, blend.ErrChanged) {
			r.ReportBadMemory(step.shard.key.shard)
			return nil, nil, errKeptChanged
		}
		return labels, sums, err
	}
	if last != nil && last.number == v.Number && last.labels != nil { // the reader lacked only the list
		return last.labels, sums, nil
	}
	return r.labelsOf(memory.jobOf(step.config, v), &step.from)
}

// worthAList says whether a list should be kept beside a shard's labels. Without sums it saves only its own copying.
// Where memory is short, the sums of another shard save more than the list of one that is seldom read.
func (p *Path) worthAList(receipts int, sums *blend.Twins, last *sharedVersion) bool {
	if receipts < p.lists.SentAsChanges {
		return false
	}
	return receipts >= p.lists.Followed || sums != nil && (isReadOften(last) || p.cache.hasRoomForSums())
}

// copyNewest copies a shard's whole list into memory, if the reader may have the memory. It is called under the terms of State.View.
func (p *Path) copyNewest(e *exchange.Exchange, q Query, memory *reading) error {
	if err := q.Reserve(e.Shape(), e.MostReceipts(q.Shard, false)); err != nil {
		return err
	}
	if refusal := e.Newest(q.Shard, &memory.version); refusal != nil {
		return refusal
	}
	memory.ended = memory.ended[:0]
	if len(memory.version.List) >= p.lists.SentAsChanges {
		memory.ended = e.EndedSince(q.Shard, 0, memory.ended)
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

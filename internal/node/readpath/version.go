package readpath

import (
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/relay"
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
	// Reserve, if set, is told how large the version may be before its whole list is copied, and can refuse the read.
	// It may be called under the terms of State.View. It is not called for a version that is in the cache or made from its changes.
	Reserve func(shape wire.Shape, receipts int) error
	// Permit, if set, limits the read's use of processors. The caller must not hold one already.
	Permit Permit

	// The rest is for a read that is passed to a peer.

	// Request, if set, ends when the reader has left.
	Request context.Context
	// Relayed, if set, is given a peer's answer in its binary form, in place of the call of use. It may keep that.
	Relayed func(number uint64, version []byte)
	// Index is that of the last entry that this node had applied after the reader's barrier. Account is charged for the peer's work.
	Index   uint64
	Account sched.Caller
}

func (q Query) withDefaults() Query {
	if q.Reserve == nil {
		q.Reserve = func(wire.Shape, int) error { return nil }
	}
	return q
}

// usesListSince gives the version after which the changes to a kept list reach the answer.
func (q Query) usesListSince() uint64 {
	switch {
	case q.Labels == wire.NoLabels: // the list says which classes are present
		return 0
	case !q.List:
		return withoutList
	case q.AsChanges:
		return q.Since
	}
	return 0
}

// reading is the memory of one read. A hot shard's list is large, and read hundreds of times a second.
type reading struct {
	version exchange.Version
	// ended has the sites that have left the list. Beside a whole list, it is filled only if that can be sent as changes.
	ended   []wire.Change
	uploads []blend.Upload
	edits   []wire.Change
	lines   []byte
}

// fewestSentAsChanges is the length from which a list is larger than the usual labels. A shorter one is always sent whole.
const fewestSentAsChanges = 256

var readings = sync.Pool{New: func() any { return new(reading) }}

// A loan takes a reading only when one is needed. Thousands of reads may be waiting for their shards, and must not hold one each.
type loan struct{ taken *reading }

func (l *loan) reading() *reading {
	if l.taken == nil {
		l.taken = readings.Get().(*reading)
	}
	return l.taken
}

func (l *loan) giveBack() {
	if l.taken != nil {
		readings.Put(l.taken)
	}
}

// Version passes the version asked for to use, which must not keep it. It calls participant after view, for whom the list is meant.
// If it fails, it gives the receipts of the version that have ended since, whose payloads may be gone for good.
func (p *Path) Version(view View, q Query, participant func() *wire.Participant, use func(*wire.Version)) (ended []exchange.Ended, err error) {
	q = q.withDefaults()
	r := p.newReader(q.Permit)
	r.request = q.Request
	err = r.lease.runHeld(func() error {
		to, err := p.routeOf(view, q, participant)
		if err != nil {
			return err
		}
		relayed, err := r.follow(to, func() error { return r.answerHere(view, q, participant, use) })
		switch {
		case relayed == nil:
			return err
		case q.Relayed != nil:
			q.Relayed(relay.NumberOf(relayed), relayed)
			return nil
		}
		return r.useRelayed(relayed, use)
	})
	return r.ended, err
}

func (r *reader) useRelayed(relayed []byte, use func(*wire.Version)) error {
	arrived := checksum.Of(0, relayed)
	if err := r.lease.hold(); err != nil {
		return err
	}
	if arrived != checksum.Of(0, relayed) { // the permit may have taken long
		return relay.ErrChanged
	}
	v, err := wire.ParseVersion(relayed)
	if err == nil {
		use(v)
	}
	return err
}

// answerHere is Version for a read that is not passed to a peer.
func (r *reader) answerHere(view View, q Query, participant func() *wire.Participant, use func(*wire.Version)) error {
	if err := r.lease.hold(); err != nil {
		return err
	}
	var borrowed loan
	defer borrowed.giveBack()
	v, shape, err := r.version(view, &q, &borrowed)
	if err != nil {
		return err
	}
	if err := r.lease.hold(); err != nil {
		return err
	}
	if shape == (wire.Shape{}) {
		use(&wire.Version{Shard: q.Shard, Number: v.number})
	} else {
		use(r.answer(q, participant(), shape, v, borrowed.taken))
	}
	return nil
}

// A sighting is what a read has found under the state's lock.
type sighting struct {
	query  Query
	config *exchange.Config
	// newest and newestClasses describe the shard's newest version.
	newest        uint64
	newestClasses int
	archive       exchange.Archive

	// Exactly one of the next five is set.

	// had says that the caller has the version already.
	had bool
	// complete needs nothing more. If it has no list and one is wanted, the borrowed reading has it.
	complete *sharedVersion
	// cached has the newest version, or can be moved to it.
	cached *cachedShard
	// past can rebuild the list of a version that was asked for by its number.
	past *exchange.Past
	// near is followed, and has a version from which that one can be reached.
	near *cachedShard

	// isFar says that a version has proved too far from the one that is kept.
	isFar bool
	// key is set only for a read by number of the newest version, whose labels other readers may have been given.
	key cacheKey
}

// version finds or makes the version that a query asks for, and lowers the query's Since to what it can serve.
// If the caller has the version already, it gives only its number, and no shape.
func (r *reader) version(view View, asked *Query, borrowed *loan) (*sharedVersion, wire.Shape, error) {
	s := &sighting{query: *asked, archive: r.archive(&r.lease)}
	err := view(func(e *exchange.Exchange) error { return r.sight(e, s, borrowed) })
	v := s.complete
	if err == nil && s.near != nil {
		if v, err = r.stepTo(view, s, borrowed.reading()); err == errFar {
			s.near, s.isFar = nil, true
			err = view(func(e *exchange.Exchange) error { return r.sight(e, s, borrowed) })
			v = s.complete
		}
	}
	switch {
	case err != nil:
	case s.had:
		return &sharedVersion{number: s.newest}, wire.Shape{}, nil
	case s.cached != nil:
		v, err = r.newest(view, s.query, s.cached, s.newest, borrowed)
	case s.past != nil:
		v, err = r.byNumber(view, s, borrowed.reading())
	}
	if err != nil {
		return nil, wire.Shape{}, err
	}
	asked.Since = s.query.Since
	if v.classes != s.newestClasses { // it is later than the version for which the base was found
		asked.Since = 0
	}
	return v, s.config.ShapeWith(v.classes), nil
}

// sight finds out where the version of a sighting's query is to come from. It is called under the terms of State.View.
func (p *Path) sight(e *exchange.Exchange, s *sighting, borrowed *loan) error {
	q := &s.query
	if refusal := e.CheckShard(q.Shard); refusal != nil {
		return refusal
	}
	s.config = &e.Config
	s.newest = e.NewestNumber(q.Shard)
	s.newestClasses = e.NewestClasses(q.Shard)
	q.Since = e.CommonBase(q.Shard, q.Since)
	wantsNewest := q.Number == 0 || q.Number == s.newest
	switch {
	case wantsNewest && s.newest != 0 && q.Has != nil && q.Has(s.newest):
		s.had = true
	case q.Number != 0 && (!wantsNewest || q.Labels != wire.NoLabels):
		if !s.isFar {
			if s.near = p.keptNear(e, q); s.near != nil {
				return nil
			}
		}
		if wantsNewest {
			s.key = newestKey(e, q.Shard, forLabels)
		}
		return p.copySlots(e, s)
	case s.newest != 0 && q.Labels != wire.NoLabels:
		cached := p.cache.find(newestKey(e, q.Shard, forLabels))
		// A read that lacks only its own copy of the list has nothing to share, and need not wait for the shard's turn.
		if known := cached.version.Load(); q.List && p.lacksOnlyItsList(known, s.newest) {
			s.complete = known
			return p.copyNewest(e, *q, borrowed.reading())
		}
		s.cached = cached
	case q.Number == 0 && e.MostReceipts(q.Shard, true) >= p.lists.Followed:
		s.cached = p.cache.find(newestKey(e, q.Shard, forListAlone))
	default:
		err := p.copyNewest(e, *q, borrowed.reading())
		s.complete = borrowed.reading().described()
		return err
	}
	return nil
}

// copySlots gives a sighting its past, if the reader may have the memory. It is called under the terms of State.View.
func (p *Path) copySlots(e *exchange.Exchange, s *sighting) error {
	q := &s.query
	most := e.MostReceipts(q.Shard, true)
	if err := q.Reserve(s.config.Shape(), most); err != nil {
		return err
	}
	var refusal *wire.Refusal
	if most < p.lists.SentAsChanges {
		s.past, refusal = e.Past(q.Shard)
	} else {
		key := newestKey(e, q.Shard, forLabels)
		s.past, refusal = p.pastRows.pastOf(e, key, q.Number)
		s.archive = cachedArchive{s.archive, &p.pastRows, key}
	}
	return asError(refusal)
}

// lacksOnlyItsList is true of a cached version that is the newest, and whose list is too short to be kept without sums.
func (p *Path) lacksOnlyItsList(v *sharedVersion, newest uint64) bool {
	return v != nil && v.number == newest && v.labels != nil && v.list == nil && !p.worthAList(v.receipts, nil, nil) && v.intact(withoutList)
}

// described is the version whose whole list the reading has, without its labels.
func (r *reading) described() *sharedVersion {
	return &sharedVersion{number: r.version.Number, generation: r.version.Generation, rule: r.version.Rule, classes: r.version.Classes, receipts: len(r.version.List)}
}

// byNumber rebuilds a version's list in memory, and blends its labels if they are wanted.
func (r *reader) byNumber(view View, s *sighting, memory *reading) (*sharedVersion, error) {
	q := &s.query
	rebuilt, err := s.past.Version(s.archive, q.Number)
	if err != nil {
		return nil, err
	}
	if rebuilt.Shard != q.Shard { // the key under which its slots were kept has no checksum
		r.ReportBadMemory(q.Shard)
		return nil, blend.ErrChanged
	}
	// A list alone needs none, but rows that are forgotten can be read until the next save, and their calibrations cannot.
	if err := view(func(e *exchange.Exchange) error { return asError(e.FindCalibrations(rebuilt)) }); err != nil {
		return nil, err
	}
	memory.version = *rebuilt
	v := memory.described()
	if q.Labels == wire.NoLabels {
		return v, nil
	}
	if rebuilt.PastPayloadRetention {
		return nil, wire.Refuse(wire.TooOld, "the labels of version %d are past the window, or need an upload that is lost or erased; its list can still be had", q.Number)
	}
	copied := versionLayout.Of(0, &memory.version)
	job := memory.jobOf(s.config, &memory.version)
	job.Keep = s.key != cacheKey{} || v.receipts >= r.lists.Followed
	v.labels, err = r.labelsOfCopy(s.key, job)
	if err == nil {
		err = r.checkCopy(memory, &memory.version, copied)
	}
	r.ended = rebuilt.Ended
	return v, err
}

// answer gives the parts of a version that a reader asked for.
// If the version has no list of its own, and one is needed, memory has it.
func (p *Path) answer(q Query, participant *wire.Participant, shape wire.Shape, v *sharedVersion, memory *reading) *wire.Version {
	out := &wire.Version{
		Shard: q.Shard, Number: v.number, Generation: v.generation, Rule: v.rule, Shape: shape,
		Receipts: v.receipts, Form: q.Labels, HasList: q.List, For: participant,
	}
	switch {
	case q.Labels != wire.NoLabels:
		setLabels(out, v.labels)
	case v.list != nil:
		out.Present = present(v.list.Receipts(), shape.Classes)
	default:
		out.Present = present(slices.Values(memory.version.List), shape.Classes)
	}
	switch {
	case !q.List:
	case v.list != nil && q.AsChanges:
		out.Changes = v.list.SinceFor(participant, q.Since)
	case v.list != nil:
		out.Shared = v.list
	case q.AsChanges && v.receipts >= p.lists.SentAsChanges:
		changes := memory.changes()
		participant.Withhold(changes)
		out.Changes = new(wire.SharedList).Apply(v.number, changes).Since(q.Since)
	default:
		out.List = memory.version.List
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

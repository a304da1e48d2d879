package readpath

import (
	"iter"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/delegate"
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
	// It is called under the terms of State.View, and not at all for a version that is in the cache or made from its changes.
	Reserve func(shape wire.Shape, receipts int) error
	// Permit, if set, limits the read's use of processors. The caller must not hold one already.
	Permit Permit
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
func (n *Path) Version(view View, q Query, participant func() *wire.Participant, use func(*wire.Version)) (ended []exchange.Ended, _ error) {
	r := &reader{Path: n, permit: q.Permit}
	defer r.releasePermit()
	var memory loan
	defer memory.giveBack()
	v, shape, err := r.version(view, &q, &memory)
	if err != nil {
		return r.ended, err
	}
	if err := r.takePermit(); err != nil {
		return nil, err
	}
	if shape == (wire.Shape{}) {
		use(&wire.Version{Shard: q.Shard, Number: v.number})
	} else {
		use(r.answer(q, participant(), shape, v, memory.taken))
	}
	return nil, nil
}

// version finds or makes the version that a query asks for, and lowers the query's Since to what it can serve.
// If the caller has the version already, it gives only its number, and no shape.
func (n *reader) version(view View, asked *Query, memory *loan) (*sharedVersion, wire.Shape, error) {
	if err := n.takePermit(); err != nil {
		return nil, wire.Shape{}, err
	}
	q := asked.withDefaults()
	archive := n.archive()
	var config *exchange.Config
	var newest uint64
	var newestClasses int
	// Exactly one of these four is set under the state's lock.
	var had bool
	var past *exchange.Past
	var cached *cachedShard
	var v *sharedVersion
	var key cacheKey // set only for a read by number of the newest version
	err := view(func(e *exchange.Exchange) error {
		refusal := e.CheckShard(q.Shard)
		if refusal != nil {
			return refusal
		}
		config = &e.Config
		newest = e.NewestNumber(q.Shard)
		newestClasses = e.NewestClasses(q.Shard)
		q.Since = e.CommonBase(q.Shard, q.Since)
		asked.Since = q.Since
		wantsNewest := q.Number == 0 || q.Number == newest
		switch {
		case wantsNewest && newest != 0 && q.Has != nil && q.Has(newest):
			had = true
		case q.Number != 0 && (!wantsNewest || q.Labels != wire.NoLabels):
			if err := q.Reserve(config.Shape(), e.MostReceipts(q.Shard, true)); err != nil {
				return err
			}
			if e.MostReceipts(q.Shard, true) < n.lists.SentAsChanges {
				past, refusal = e.Past(q.Shard)
			} else {
				shared := cachedArchive{archive, &n.pastRows, newestKey(e, q.Shard, forLabels)}
				past, refusal = shared.rows.pastOf(e, shared.key, q.Number)
				archive = shared
			}
			if wantsNewest {
				key = newestKey(e, q.Shard, forLabels)
			}
		case newest != 0 && q.Labels != wire.NoLabels:
			cached = n.cache.find(newestKey(e, q.Shard, forLabels))
			// A read that lacks only its own copy of the list has nothing to share, and need not wait for the shard's turn.
			if known := cached.version.Load(); q.List && n.lacksOnlyItsList(known, newest) {
				cached = nil
				v = known
				return n.copyNewest(e, q, memory.reading())
			}
		case q.Number == 0 && e.MostReceipts(q.Shard, true) >= n.lists.Followed:
			cached = n.cache.find(newestKey(e, q.Shard, forListAlone))
		default:
			err := n.copyNewest(e, q, memory.reading())
			v = memory.reading().described()
			return err
		}
		return asError(refusal)
	})

	switch {
	case err != nil:
		return nil, wire.Shape{}, err
	case had:
		return &sharedVersion{number: newest}, wire.Shape{}, nil
	case past != nil:
		v, err = n.byNumber(view, q, config, past, archive, key, memory.reading())
	case cached != nil:
		v, err = n.newest(view, q, cached, newest, memory)
	}
	if err != nil {
		return nil, wire.Shape{}, err
	}
	if v.classes != newestClasses { // it is later than the version for which the base was found
		asked.Since = 0
	}
	return v, config.ShapeWith(v.classes), nil
}

// lacksOnlyItsList is true of a cached version that is the newest, and whose list is too short to be kept without sums.
func (n *Path) lacksOnlyItsList(v *sharedVersion, newest uint64) bool {
	return v != nil && v.number == newest && v.labels != nil && v.list == nil && !n.worthAList(v.receipts, nil) && v.intact(withoutList)
}

// described is the version whose whole list the reading has, without its labels.
func (r *reading) described() *sharedVersion {
	return &sharedVersion{number: r.version.Number, generation: r.version.Generation, rule: r.version.Rule, classes: r.version.Classes, receipts: len(r.version.List)}
}

// byNumber rebuilds a version's list in r, and blends its labels if they are wanted.
func (n *reader) byNumber(view View, q Query, config *exchange.Config, past *exchange.Past, archive exchange.Archive, key cacheKey, r *reading) (*sharedVersion, error) {
	rebuilt, err := past.Version(archive, q.Number)
	if err != nil {
		return nil, err
	}
	if rebuilt.Shard != q.Shard { // the key under which its slots were kept has no checksum
		n.ReportBadMemory(q.Shard)
		return nil, blend.ErrChanged
	}
	// A list alone needs none, but rows that are forgotten can be read until the next save, and their calibrations cannot.
	if err := view(func(e *exchange.Exchange) error { return asError(e.FindCalibrations(rebuilt)) }); err != nil {
		return nil, err
	}
	r.version = *rebuilt
	v := r.described()
	if q.Labels == wire.NoLabels {
		return v, nil
	}
	if rebuilt.PastPayloadRetention {
		return nil, wire.Refuse(wire.TooOld, "the labels of version %d are past the window, or need an upload that is lost or erased; its list can still be had", q.Number)
	}
	copied := versionLayout.Of(0, &r.version)
	job := r.jobOf(config, &r.version)
	job.Options = delegate.NewOptions(v.rule, key != cacheKey{} || v.receipts >= n.lists.Followed)
	v.labels, err = n.labelsOf(key, job)
	if err == nil {
		err = n.checkCopy(r, &r.version, copied)
	}
	n.ended = rebuilt.Ended
	return v, err
}

// answer gives the parts of a version that a reader asked for.
// If the version has no list of its own, and one is needed, r has it.
func (n *Path) answer(q Query, p *wire.Participant, shape wire.Shape, v *sharedVersion, r *reading) *wire.Version {
	out := &wire.Version{
		Shard: q.Shard, Number: v.number, Generation: v.generation, Rule: v.rule, Shape: shape,
		Receipts: v.receipts, Form: q.Labels, HasList: q.List, For: p,
	}
	switch {
	case q.Labels != wire.NoLabels:
		setLabels(out, v.labels)
	case v.list != nil:
		out.Present = present(v.list.Receipts(), shape.Classes)
	default:
		out.Present = present(slices.Values(r.version.List), shape.Classes)
	}
	switch {
	case !q.List:
	case v.list != nil && q.AsChanges:
		out.Changes = v.list.SinceFor(p, q.Since)
	case v.list != nil:
		out.Shared = v.list
	case q.AsChanges && v.receipts >= n.lists.SentAsChanges:
		changes := r.changes()
		p.Withhold(changes)
		out.Changes = new(wire.SharedList).Apply(v.number, changes).Since(q.Since)
	default:
		out.List = r.version.List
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

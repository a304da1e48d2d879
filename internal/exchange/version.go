package exchange

import (
	"iter"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// Version is a set of receipts. It shares with the state only its calibrations, which never change.
type Version struct {
	Shard      uint32
	Number     uint64
	Generation uint32
	Rule       wire.Rule
	// Classes is how many the exchange had at the shard's last upload, up to this version.
	Classes int
	// List is ordered by when the sites were enrolled; Sites and Digests are in the same order.
	List    []wire.Listed
	Sites   []uint32
	Digests []wire.Digest
	// ChangedIn is in that order too. It has the receipt's own version, or the latest one that has muted it.
	ChangedIn []uint64
	// Calibrations is in that order too, with nil for the identity. It is empty until FindCalibrations fills it.
	Calibrations []*wire.Calibration
	// PastPayloadRetention means that the content of some receipt may have been collected.
	PastPayloadRetention bool
	// Ended has those of the receipts that have ended since. Only a version that was rebuilt from the past has any.
	Ended []Ended

	weights []byte
}

func (v *Version) add(site string, r *Receipt, weights []byte, mutings []Muting) {
	v.weights = appendWidened(v.weights, weights, v.Classes)
	w, classes := v.weights[len(v.weights)-2*v.Classes:], v.Classes
	v.List = append(v.List, wire.Listed{
		Site: site, Version: r.Version, Revision: r.Revision, Generation: r.Generation,
		Calibration: r.Calibration, Pool: r.Pool, Group: r.Group,
		Positives: w[:classes:classes], Quality: w[classes:],
	})
	v.Sites = append(v.Sites, r.Site)
	v.Digests = append(v.Digests, r.Digest)
	v.ChangedIn = append(v.ChangedIn, changedIn(r, mutings))
}

// NewestNumber is 0 for a shard that has no version yet.
func (e *Exchange) NewestNumber(shard uint32) uint64 {
	e.testVersion(&e.shards[shard])
	return e.shards[shard].version
}

// Level is the cluster's.
func (e *Exchange) Level() wire.Level {
	e.state.testMeta()
	return e.state.Level
}

// AuditEntries counts what the administrator has done in the cluster, such as erasing a site.
func (e *Exchange) AuditEntries() uint64 {
	e.state.testMeta()
	return e.state.AuditEntries
}

// NewestRule is that of a shard's newest version.
func (e *Exchange) NewestRule(shard uint32) wire.Rule {
	return ruleOf(e.NewestNumber(shard), e.shards[shard].rule, e.state.UntrimmedBelow)
}

// MostReceipts bounds the length of the list of a shard's newest version or, with past, of any of its versions.
func (e *Exchange) MostReceipts(shard uint32, past bool) int {
	sh := &e.shards[shard]
	if past {
		return len(sh.seats)
	}
	live, _ := sh.census(1)
	return live
}

// Newest sets v to a shard's newest version, reusing v's memory.
func (e *Exchange) Newest(shard uint32, v *Version) *wire.Refusal {
	if refusal := e.CheckShard(shard); refusal != nil {
		return refusal
	}
	sh, n := &e.shards[shard], 2*len(e.Classes)
	if e.NewestNumber(shard) == 0 {
		return wire.Refuse(wire.NoVersion, "shard %d has had no upload", shard)
	}
	live, _ := sh.census(1)
	*v = Version{
		Shard: shard, Number: sh.version, Generation: sh.generation, Rule: e.NewestRule(shard), Calibrations: v.Calibrations[:0],
		Classes: int(sh.classes), ChangedIn: slices.Grow(v.ChangedIn[:0], live),
		List: slices.Grow(v.List[:0], live), Sites: slices.Grow(v.Sites[:0], live),
		Digests: slices.Grow(v.Digests[:0], live), weights: slices.Grow(v.weights[:0], live*n),
	}
	for i, r := range e.liveSlots(sh) {
		v.add(e.TestedName(r.Site), r, sh.weights(i, n), sh.mutings(i))
	}
	return nil
}

// CommonBase gives the version from which a reader that has version held can be sent a shard's changes: held itself if
// the newest version descends from it, and otherwise 0, which is the empty list.
// A number from an earlier incarnation may name a version that a restore has undone,
// and a very old one may list slots that have been freed.
// The lines of a version that has fewer classes are all different.
func (e *Exchange) CommonBase(shard uint32, held uint64) uint64 {
	sh := &e.shards[shard]
	newest := sh.version
	floor := e.state.versionFloor()
	isOfThisIncarnation := held > max(floor, e.VersionFloor) || held == floor && held == e.lastFirstVersion()
	if held == newest || isOfThisIncarnation && held < newest && held >= max(e.freedOf(sh).End, sh.widenedBy) {
		return held
	}
	return 0
}

// ListedSince is Newest with only the receipts that were issued or muted after version base, in no particular order.
func (e *Exchange) ListedSince(shard uint32, base uint64, v *Version) {
	sh := &e.shards[shard]
	e.testVersion(sh)
	*v = Version{
		Shard: shard, Number: sh.version, Generation: sh.generation, Rule: e.NewestRule(shard), Classes: int(sh.classes), ChangedIn: v.ChangedIn[:0],
		List: v.List[:0], Sites: v.Sites[:0], Digests: v.Digests[:0], Calibrations: v.Calibrations[:0], weights: v.weights[:0],
	}
	weightBytes := 2 * len(e.Classes)
	for p := range e.pagesChangedSince(shard, base) {
		for i := range p.receipts {
			if r := &p.receipts[i]; r.Status == Live && !sh.isDue(r) && changedIn(r, p.mutingsAt(i)) > base {
				v.add(e.TestedName(r.Site), r, p.weightsAt(i, weightBytes), p.mutingsAt(i))
			}
		}
	}
}

// EndedSince appends a change for each site that has left a shard's list after version base and has not returned,
// in no particular order. No base is too old.
func (e *Exchange) EndedSince(shard uint32, base uint64, ended []wire.Change) []wire.Change {
	for p := range e.pagesChangedSince(shard, base) {
		for i := range p.receipts {
			if r := e.shards[shard].current(&p.receipts[i]); r.Status != Live && r.End > base {
				ended = append(ended, wire.Change{Place: r.Site, Version: r.End})
			}
		}
	}
	return e.appendFreedSince(shard, base, ended)
}

// pagesChangedSince has tested the slots of each page that it yields. Any of them may be due.
func (e *Exchange) pagesChangedSince(shard uint32, base uint64) iter.Seq[*page] {
	return func(yield func(*page) bool) {
		pages, due := e.shards[shard].pages, e.shards[shard].due
		e.testDue(due)
		for i := range pages {
			p := &pages[i]
			e.testPage(p)
			if p.changedIn <= base && (due == nil || due.version <= base) {
				continue
			}
			for at := range p.receipts {
				e.testSlot(p, at)
			}
			if e.state.isCorrupt() || !yield(p) {
				return
			}
		}
	}
}

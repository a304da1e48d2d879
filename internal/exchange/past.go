package exchange

import (
	"cmp"
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// PastPayloadRetention returns a test of whether the content of a receipt on a trail is lost, or may by now have been collected.
// A backup leaves out the content of those that had ended, and an erasure releases that of its site.
func (e *Exchange) PastPayloadRetention() func(*Trail, *Receipt) bool {
	closedBeforeMs, floor := e.closedBeforeMs(), e.state.contentFloor()
	return func(t *Trail, r *Receipt) bool {
		return r.Status == Lost || r.Status != Live && (e.keptUntilMs(r) < closedBeforeMs || r.End <= floor || r.AcceptedAtS < t.releasedBeforeS)
	}
}

// Incarnation is the cluster's.
func (e *Exchange) Incarnation() uint32 {
	e.state.testMeta()
	return e.state.Incarnation
}

// Past is a copy of a shard's slots, from which its earlier versions can be rebuilt.
type Past struct {
	shard                uint32
	trails               []Trail
	pastPayloadRetention func(*Trail, *Receipt) bool
	// untrimmedBelow is as in Meta.
	untrimmedBelow  uint64
	freed           FreedOfShard
	firstVersions   []uint64
	firstClassCount int
	// storedChecksum covers those three and the trails, which wait for the archive.
	storedChecksum checksum.Sum
}

var trailsLayout = checksum.LayoutOf[[]Trail]()

// Past gives the past of a shard.
func (e *Exchange) Past(shard uint32) (*Past, *wire.Refusal) {
	if refusal := e.CheckShard(shard); refusal != nil {
		return nil, refusal
	}
	trails := make([]Trail, 0, len(e.shards[shard].seats))
	for i := range e.slots(&e.shards[shard]) {
		trails = append(trails, e.trailOf(e.row(shard, i)))
	}
	return e.pastOf(shard, trails), nil
}

// PastSince is Past with only the slots that have changed after version base. The others are alike in all later versions.
// So of a later version that an upload has made, it gives all but the receipts in those.
func (e *Exchange) PastSince(shard uint32, base uint64) *Past {
	var trails []Trail
	for p := range e.pagesChangedSince(shard, base) {
		for i := range p.receipts {
			if r := e.shards[shard].current(&p.receipts[i]); changedIn(r, p.mutingsAt(i)) > base || r.Status != Live && r.End > base {
				trails = append(trails, e.trailOf(Row{e.ID, shard, *r, p.weightsAt(i, 2*len(e.Classes)), p.mutingsAt(i)}))
			}
		}
	}
	slices.SortFunc(trails, func(a, b Trail) int { return cmp.Compare(a.Site, b.Site) })
	return e.pastOf(shard, trails)
}

func (e *Exchange) pastOf(shard uint32, trails []Trail) *Past {
	p := &Past{shard: shard, pastPayloadRetention: e.PastPayloadRetention(), untrimmedBelow: e.state.UntrimmedBelow, trails: trails}
	p.freed = e.freedOf(&e.shards[shard])
	e.testSettings()
	p.firstVersions, p.firstClassCount = e.firstVersions(), e.firstClassCount()
	p.storedChecksum = p.checksum()
	return p
}

// Sites has those whose slots it has, in order.
func (p *Past) Sites() []uint32 {
	sites := make([]uint32, len(p.trails))
	for i := range p.trails {
		sites[i] = p.trails[i].Site
	}
	return sites
}

func (p *Past) checksum() checksum.Sum {
	return trailsLayout.Of(p.freed.checksum().With(p.firstVersions...).With(uint64(p.firstClassCount)), &p.trails)
}

// Before gives the number of the version that precedes another, or 0. Numbers have a gap wherever an incarnation began.
func (p *Past) Before(a Archive, number uint64) (before uint64, err error) {
	before = p.freed.End
	if before != 0 && number <= before {
		return 0, refuseForgotten("this version")
	}
	if earlier, _ := slices.BinarySearch(p.firstVersions, number); earlier > 0 {
		before = max(before, p.firstVersions[earlier-1])
	}
	rows, err := atVersion(a, p.trails, number-1)
	for _, r := range rows {
		if r == nil {
			continue
		}
		// Every other version adds, ends or mutes a receipt.
		made, _ := mutingsBy(r.Mutings, number-1)
		before = max(before, changedIn(&r.Receipt, made))
		if r.Status != Live && r.End < number {
			before = max(before, r.End)
		}
	}
	return before, err
}

// Version rebuilds a version.
func (p *Past) Version(a Archive, number uint64) (*Version, error) {
	if number < p.freed.End {
		return nil, refuseForgotten("this version")
	}
	v := &Version{Shard: p.shard, Number: number, Generation: p.freed.EndedIn, Rule: ruleOf(number, p.freed.Rule, p.untrimmedBelow)}
	rows, err := atVersion(a, p.trails, number)
	if err != nil {
		return nil, err
	}
	v.Classes = int(p.freed.Classes)
	for _, r := range rows {
		if r != nil {
			v.Classes = max(v.Classes, len(r.positives()))
		}
	}
	// Every version but an incarnation's first adds, ends or mutes a receipt. Each has the rule of the last that was added,
	// and the generation in which one was last added or ended.
	lastAdded, lastChanged := p.freed.Version, p.freed.End
	for i, r := range rows {
		if r == nil {
			continue
		}
		made, later := mutingsBy(r.Mutings, number)
		lastChanged = max(lastChanged, changedIn(&r.Receipt, made))
		if r.Version > lastAdded {
			lastAdded = r.Version
			v.Rule = ruleOf(number, r.Rule, p.untrimmedBelow)
		}
		v.Generation = max(v.Generation, r.AcceptedIn)
		if r.Status != Live && r.End <= number {
			lastChanged = max(lastChanged, r.End)
			v.Generation = max(v.Generation, r.EndedIn)
			continue
		}
		v.add(p.trails[i].SiteName, &r.Receipt, r.Weights, made)
		for _, m := range later {
			v.List[len(v.List)-1].Positives[m.Class] = m.Positives
		}
		v.PastPayloadRetention = v.PastPayloadRetention || p.pastPayloadRetention(&p.trails[i], &r.Receipt)
		v.Ended = AppendEnded(v.Ended, &r.Receipt)
	}
	if p.storedChecksum != p.checksum() {
		return nil, ErrRowChanged
	}
	if number == 0 || lastChanged != number && !slices.Contains(p.firstVersions, number) {
		return nil, wire.Refuse(wire.NoVersion, "shard %d has no version %d", p.shard, number)
	}
	if lastAdded == 0 {
		v.Generation, v.Rule, v.Classes = generationBeforeUploads, ruleBeforeUploads, p.firstClassCount
	}
	return v, nil
}

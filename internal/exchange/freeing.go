package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/wire"
)

// A slot whose receipt ended longer ago than the receipt retention only makes the difference between an exact answer and "too old to
// tell". Sites whose assignments rotate leave more and more of those. So from level 1 a large cluster frees them, and each
// site and each shard keeps a summary of its freed slots: enough never to give a wrong answer, nor to accept an upload twice.

// FewestSlotsToFree is the size below which the exact answers are worth their memory. It is part of the rules, and only tests change it.
var FewestSlotsToFree = 10_000_000

// A step of the clock looks at so many places: a site that has no ended receipt, or one shard of a site that has.
// That takes milliseconds, and a pass over 32,000 sites of 4,000 shards a little over two hours.
const freeingPlacesPerStep = 4096

// FreeingCursor is the next place to look at.
type FreeingCursor struct{ Site, Shard uint32 }

// FreedOfSite sums up a site's freed slots.
type FreedOfSite struct {
	// Activity is what followed from them. Whether a revision up to its highest had a receipt can no longer be told.
	Activity Activity
	Slots    uint64
	// Version is the highest of their receipts, on whichever shards.
	Version uint64
}

// FreedOfShard sums up a shard's freed slots. No version from End on lists any of their receipts.
type FreedOfShard struct {
	// Version, Rule and Classes are those of the last that was issued, and End and EndedIn those of the last that ended.
	Version, End uint64
	EndedIn      uint32
	Rule         wire.Rule
	Classes      uint16
}

func (e *Exchange) freeSomeSlots() {
	if e.state.Level < wire.Level1 || e.FirstBucket == 0 || e.state.Slots() < FewestSlotsToFree {
		return
	}
	at, sitesLeft := &e.NextToFree, len(e.Sites)
	for budget := uint32(freeingPlacesPerStep); budget > 0 && sitesLeft > 0; sitesLeft-- {
		end := e.Shards
		if site := e.BriefSite(at.Site); site.Receipts-site.Archived-site.Freed.Slots > site.Live {
			end = min(at.Shard+budget, e.Shards)
			budget -= end - at.Shard
			e.freeSlotsOf(at.Site, at.Shard, end)
		} else {
			budget--
		}
		at.Shard = end
		if end == e.Shards {
			*at = FreeingCursor{Site: (at.Site + 1) % uint32(len(e.Sites))}
		}
	}
}

// isNeeded is false once the receipt and all its forerunners are past the receipt retention, and its model is past the staleness bound.
// A lost one stays, because its site has yet to make up for it.
func (e *Exchange) isNeeded(r *Receipt) bool {
	endedInBucket := e.bucketAt((uint64(r.EndedAtS) + 1) * 1000)
	return r.Status == Live || r.Status == Lost || endedInBucket >= e.FirstBucket || r.Generation >= e.oldestAccepted()
}

func (e *Exchange) freeSlotsOf(id, fromShard, toShard uint32) {
	var freed FreedOfSite
	taught := make([]bool, len(e.Classes))
	for shard := fromShard; shard < toShard; shard++ {
		i, found := e.findSlot(&e.shards[shard], id)
		if !found || e.isNeeded(e.shards[shard].receipt(i)) {
			continue
		}
		row := e.row(shard, i)
		freed.add(FreedOfSite{Activity: activityOf(&row.Receipt), Slots: 1, Version: row.Version})
		for class, code := range row.positives() {
			taught[class] = taught[class] || code != 0
		}
		e.freeSlot(&row, i)
	}
	if freed.Slots == 0 {
		return
	}
	e.changeSite(id, func(s *Site) {
		s.Freed.add(freed)
		for class := range uint16(len(taught)) {
			if taught[class] && !slices.Contains(s.DroppedClasses, class) {
				s.DroppedClasses = append(slices.Clip(s.DroppedClasses), class)
			}
		}
	})
}

// mayRepeatFreed says whether a slot that has been freed may have given an upload its answer. Latest is nil if the site has no slot on the shard.
func (e *Exchange) mayRepeatFreed(u *Upload, latest *Receipt) bool {
	switch {
	case !e.Sites[u.Site].Freed.mayHaveHad(u.Revision):
		return false
	case u.Generation < e.oldestAccepted():
		return true
	case e.state.Level < wire.Level2:
		return false
	}
	// Only a slot's last receipt is sure to be stale. What it replaced, or superseded, can be of a later generation.
	return e.freedOf(&e.shards[u.Shard]).End != 0 && (latest == nil || u.Revision < latest.FirstRevision)
}

func (f *FreedOfSite) mayHaveHad(revision uint64) bool {
	return f.Version != 0 && revision <= f.Activity.HighestRevision
}

func (f *FreedOfSite) add(more FreedOfSite) {
	f.Activity.add(more.Activity)
	f.Slots += more.Slots
	f.Version = max(f.Version, more.Version)
}

// freeSlot takes the row of seat i.
func (e *Exchange) freeSlot(row *Row, i int) {
	sh, c := &e.shards[row.Shard], e.state.changes
	e.rewriteIfDue(sh, i)
	e.state.rowsSum.add(-row.Hash())
	e.state.slots.add(^uint64(0))
	e.releaseCalibration(row.Calibration)
	c.Slots.Add(Row{Exchange: e.ID, Shard: row.Shard, Receipt: Receipt{Site: row.Site, Version: row.End}})
	if c.freedRows == nil {
		c.freedRows = map[[3]uint32][]Row{}
	}
	key := [3]uint32{e.ID, row.Shard, row.Site}
	c.freedRows[key] = append(c.freedRows[key], c.keep(*row))
	e.removeSeat(sh, i)

	freed := e.freedOf(sh)
	if row.Version > freed.Version {
		freed.Version, freed.Rule, freed.Classes = row.Version, row.Rule, uint16(len(row.positives()))
	}
	freed.End, freed.EndedIn = max(freed.End, row.End), max(freed.EndedIn, row.EndedIn)
	e.setFreed(row.Shard, freed)
	c.Freed = append(c.Freed, Keyed[FreedOfShard]{e.ID, row.Shard, freed})
}

// IsFreed is true of a row among Changes.Slots that stands for the end of its slot. Its Version is above that of the slot's last receipt.
func (r *Row) IsFreed() bool { return r.Weights == nil }

func (e *Exchange) setFreed(shard uint32, freed FreedOfShard) {
	sh := &e.shards[shard]
	if before := e.freedOf(sh); before.End != 0 {
		e.state.rowsSum.add(-Keyed[FreedOfShard]{e.ID, shard, before}.hash())
	}
	e.state.rowsSum.add(Keyed[FreedOfShard]{e.ID, shard, freed}.hash())
	sh.freed, sh.storedFreedChecksum = freed, freed.checksum()
}

// checksum is 0 for a shard that has freed nothing.
func (f *FreedOfShard) checksum() checksum.Sum {
	return checksum.Sum(0).With(f.Version, f.End, uint64(f.EndedIn), uint64(f.Rule), uint64(f.Classes))
}

// removeSeat moves the shard's last slot into the place that it leaves.
func (e *Exchange) removeSeat(sh *shard, i int) {
	weightBytes, last := 2*len(e.Classes), len(sh.seats)-1
	p, at := &sh.pages[last/pageSlots], last%pageSlots
	if moving, found := e.findSlot(sh, p.receipts[at].Site); !found || int(sh.seats[moving].slot) != last {
		e.testSlot(p, at) // which fails
	} else if moving != i {
		r, weights, mutings := *sh.stored(moving), sh.weightsRoom(moving, weightBytes), sh.mutings(moving)
		sh.setMutings(moving, nil)
		sh.seats[moving].slot = sh.seats[i].slot
		*sh.stored(moving) = r
		copy(sh.weightsRoom(moving, weightBytes), weights)
		sh.setMutings(moving, mutings)
		e.noteChange(sh, moving)
	}
	p.receipts, p.weights, p.checksums = p.receipts[:at], p.weights[:at*weightBytes], p.checksums[:at]
	if at == 0 {
		sh.pages = slices.Delete(sh.pages, len(sh.pages)-1, len(sh.pages))
	}
	e.deleteSeat(sh, i)
}

// appendFreedSince is the part of EndedSince for the slots that have been freed. It cannot tell whose those were,
// and so names every site that may have had one. To end what is not in a list changes nothing.
func (e *Exchange) appendFreedSince(shard uint32, base uint64, ended []wire.Change) []wire.Change {
	sh := &e.shards[shard]
	end := e.freedOf(sh).End
	if base == 0 || base >= end {
		return ended
	}
	for id := range uint32(len(e.Sites)) {
		if _, found := e.findSlot(sh, id); !found && e.BriefSite(id).Freed.Slots > 0 {
			ended = append(ended, wire.Change{Place: id, Version: end})
		}
	}
	return ended
}

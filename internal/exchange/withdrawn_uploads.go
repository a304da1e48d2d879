package exchange

import (
	"maps"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// After a restore, sites send again whatever had a receipt, and that includes uploads which a withdrawal had ended.
// The slots that would answer those are gone. So from level 2 a site's profile names them, and the list of revocations carries that.

// noteWithdrawnUploads is for a site that is being withdrawn. The caller must save it.
func (e *Exchange) noteWithdrawnUploads(id uint32) {
	if e.state.Level < wire.Level2 {
		return
	}
	highest := map[uint32]uint64{}
	for shard, seat := range e.seatsOf(id) {
		highest[shard] = e.shards[shard].receipt(seat).Revision
	}
	e.Sites[id].WithdrawnUploads = e.Sites[id].WithdrawnUploads.with(maps.All(highest))
}

// endUndoneUploads is for a site that is withdrawn after a restore, and may have uploads of which only it knows. The caller must save it.
func (e *Exchange) endUndoneUploads(site *Site) {
	if e.state.Level >= wire.Level2 {
		site.WithdrawnBelowVersion = e.state.versionFloor()
	}
}

// findWithdrawnUploads notes those of the withdrawals from before level 2. A slot shows only its latest upload, so of a
// site that has been erased it notes the earlier ones apart: each of those has ended, but perhaps only by its replacement.
func (e *Exchange) findWithdrawnUploads() {
	withdrawn, replaced := make([]map[uint32]uint64, len(e.Sites)), make([]map[uint32]uint64, len(e.Sites))
	for shard := range e.Shards {
		sh := &e.shards[shard]
		for i, seat := range e.seats(sh) {
			note := func(bySite []map[uint32]uint64, revision uint64) {
				if bySite[seat.site] == nil {
					bySite[seat.site] = map[uint32]uint64{}
				}
				bySite[seat.site][shard] = revision
			}
			if seat.liveGeneration == 0 && sh.receipt(i).Status == Withdrawn {
				note(withdrawn, e.slotAt(sh, i).Revision)
			} else if e.Sites[seat.site].ReleasedBeforeS != 0 && sh.receipt(i).Ordinal > 1 {
				note(replaced, e.slotAt(sh, i).Revision-1)
			}
		}
	}
	for id := range e.Sites {
		if withdrawn[id] != nil || replaced[id] != nil {
			e.changeSite(uint32(id), func(s *Site) {
				s.WithdrawnUploads = newUploadSet(withdrawn[id])
				s.PerhapsErased = newUploadSet(replaced[id])
			})
		}
	}
}

// FirstNumbered is the first revision that a site was given in the incarnation whose versions are above Floor.
// No upload from that revision on can have had a receipt in an earlier one.
type FirstNumbered struct{ Floor, Revision uint64 }

func (s *State) noteFirstNumbered(c *RegisterModels, numbered []wire.Numbered) {
	first := slices.IndexFunc(numbered, func(n wire.Numbered) bool { return !n.Known })
	if !c.AfterRestore || first < 0 {
		return
	}
	e := s.Exchanges[c.By.Exchange]
	site := e.TestedSite(c.By.ID)
	ended := site.WithdrawnBelowVersion
	for _, m := range site.Mutes {
		ended = max(ended, m.BelowVersion)
	}
	isInUse := ended != 0 && site.FirstNumbered.Floor == ended
	if site.FirstNumbered.Floor < s.versionFloor() && !isInUse {
		site.FirstNumbered = FirstNumbered{Floor: s.versionFloor(), Revision: numbered[first].Revision}
		if c.MayBeRepeated {
			site.FirstNumbered.Revision = site.Models.highest() + 1
		}
		e.saveSite(c.By.ID)
	}
}

// hadReceiptBelow says whether an upload once had a receipt of a lower version. If the client does not say which
// uploads had one, it is true of all those of the models that may have had one.
func (e *Exchange) hadReceiptBelow(u *Upload, version uint64) bool {
	if u.Replaces != 0 {
		return u.Replaces < version
	}
	if !u.HidesReceipt || version == 0 || u.Generation > max(e.mostReached(), e.GivenBack.Below) {
		return false
	}
	site := e.Sites[u.Site]
	// A later restore may have undone the note, and the model may then be from after that version.
	isKnown := version == e.state.versionFloor() || version == site.FirstNumbered.Floor
	return isKnown && site.mayPrecede(u.Revision, version)
}

// mayPrecede says whether a revision may have been given out before the incarnation with this floor of versions.
func (s *Site) mayPrecede(revision, floor uint64) bool {
	return s.FirstNumbered.Floor < floor || revision < s.FirstNumbered.Revision
}

// hadEndedReceipt is true of an undone upload whose site has been withdrawn since.
func (e *Exchange) hadEndedReceipt(u *Upload) bool {
	if u.Replaces == 0 && !u.HidesReceipt {
		return false
	}
	site := e.TestedSite(u.Site)
	return e.hadReceiptBelow(u, site.WithdrawnBelowVersion)
}

// checkNotWithdrawn gives a reason at which clients of every release drop the upload. At "withdrawn" they would keep it.
func (e *Exchange) checkNotWithdrawn(u *Upload, latest *Receipt) *wire.Refusal {
	revision, why := u.Revision, "the cluster was restored"
	if u.repeatsLost(latest) {
		revision, why = latest.Revision, "it was sent again"
	}
	var by string
	switch site := e.Sites[u.Site]; {
	case site.WithdrawnUploads.has(u.Shard, revision) || e.hadEndedReceipt(u):
		by = "a withdrawal of the site"
	case site.PerhapsErased.has(u.Shard, revision):
		by = "an erasure or a later upload"
	default:
		return nil
	}
	refusal := wire.Refuse(wire.Superseded, "%s had ended revision %d of shard %d before %s", by, revision, u.Shard, why)
	refusal.Next = "drop this upload, and submit the shard with a new model"
	return refusal.With("revision", u.Revision)
}

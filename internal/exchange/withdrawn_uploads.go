package exchange

import (
	"maps"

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

// findWithdrawnUploads notes those of the withdrawals from before level 2, as far as the slots still show them.
func (e *Exchange) findWithdrawnUploads() {
	bySite := make([]map[uint32]uint64, len(e.Sites))
	for shard := range e.Shards {
		sh := &e.shards[shard]
		for i, seat := range e.seats(sh) {
			if seat.liveGeneration != 0 || sh.receipt(i).Status != Withdrawn {
				continue
			}
			if bySite[seat.site] == nil {
				bySite[seat.site] = map[uint32]uint64{}
			}
			bySite[seat.site][shard] = e.slotAt(sh, i).Revision
		}
	}
	for id, highest := range bySite {
		if highest != nil {
			e.changeSite(uint32(id), func(s *Site) { s.WithdrawnUploads = newUploadSet(highest) })
		}
	}
}

// checkNotWithdrawn gives a reason at which clients of every release drop the upload. At "withdrawn" they would keep it.
func (e *Exchange) checkNotWithdrawn(u *Upload) *wire.Refusal {
	if !e.Sites[u.Site].WithdrawnUploads.has(u.Shard, u.Revision) {
		return nil
	}
	refusal := wire.Refuse(wire.Superseded, "a withdrawal of the site had ended revision %d of shard %d before the cluster was restored", u.Revision, u.Shard)
	refusal.Next = "drop this upload, and submit the shard with a new model"
	return refusal.With("revision", u.Revision)
}

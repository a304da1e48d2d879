package exchange

import (
	"math"

	"github.com/lanternway/logitx/internal/wire"
)

// A site sends a lost upload again under a higher revision, which is no model's. Judge looks back by one receipt, to see
// whether the content was a fixed model's. After a second loss only the archive can tell, and no command may wait for a disk.
// So a node asks the archive before it proposes such an upload. An upload that says it is fixed needs none of this,
// but a client need not say so, and level 0 does not hear it.

// MayRepeatLoss says whether an upload has the content of its slot's receipt under a higher revision, at a site that has
// lost uploads. It does not ask whether that receipt is lost or fixed models are forbidden, since this state may lag.
func (s *State) MayRepeatLoss(u *Upload) bool {
	if s.LostReceipts == 0 || int(u.Exchange) >= len(s.Exchanges) || u.Shard >= s.Exchanges[u.Exchange].Shards {
		return false
	}
	e := s.Exchanges[u.Exchange]
	sh := &e.shards[u.Shard]
	i, found := e.findSlot(sh, u.Site)
	return found && sh.receipt(i).Digest == u.Digest && sh.receipt(i).Revision < u.Revision && e.TestedSite(u.Site).LostReceipts > 0
}

// repeatsLost tells a lost upload from a new model with the same predictions by its revision. latest may be nil.
func (u *Upload) repeatsLost(latest *Receipt) bool {
	return u.KeepsFate && latest != nil && latest.Status == Lost && latest.Digest == u.Digest && latest.Revision+1 == u.Revision
}

// checkSearched turns back a Repeat whose proposer did not yet know of the ban, or of the losses.
func (e *Exchange) checkSearched(u *Upload, lost *Receipt) *wire.Refusal {
	if !u.Unsearched || !e.ForbidFixedModels || lost.Revision == lost.FirstRevision {
		return nil
	}
	return wire.Refuse(wire.Unavailable, "the node has yet to find out whether revision %d of shard %d is a fixed model's", u.Revision, u.Shard)
}

// A Repeat is a copy of what the state knows of an upload that is sent again after a loss, while fixed models are forbidden.
type Repeat struct {
	exchangeName string
	slot         Row
	models       Models
}

// RepeatOf returns nil unless the upload is a Repeat that Judge would accept.
func (s *State) RepeatOf(u *Upload) *Repeat {
	if !s.MayRepeatLoss(u) || s.Judge(u) != (Verdict{}) {
		return nil
	}
	e := s.Exchanges[u.Exchange]
	trail, _ := e.Trail(u.Shard, u.Site)
	if !e.ForbidFixedModels || trail.Status != Lost {
		return nil
	}
	return &Repeat{exchangeName: e.Name, slot: trail.Row, models: e.Sites[u.Site].Models}
}

// CheckNotFixed follows the unbroken run of lost receipts with this content, and refuses if one of them was a fixed model's.
func (r *Repeat) CheckNotFixed(a Archive) (*wire.Refusal, error) {
	for row := &r.slot; row.Revision > row.FirstRevision; {
		earlier, err := searchOne(a, row.Exchange, row.Shard, Search{Site: row.Site, MaxRevision: row.Revision - 1, MaxVersion: math.MaxUint64})
		if err != nil || earlier == nil || earlier.Status != Lost || earlier.Digest != row.Digest {
			return nil, err
		}
		if r.models.isFixed(earlier.Revision) {
			return refuseFixed(earlier.Revision, r.exchangeName), nil
		}
		row = earlier
	}
	return nil, nil
}

package exchange

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// A site that is muted in a class abstains from it: its new receipts are issued so, and each live one is changed in a
// new version of its shard. That is the only change that a receipt's line can have, and the row remembers it for the
// earlier versions. It is never taken back, so only later uploads count again.

// longestMuteSteps caps the growth of the audit's mutes at 4^7 generations.
const longestMuteSteps = 7

// Mute is what a site's profile has of a class in which it has ever been muted.
type Mute struct {
	Class uint16
	// ByOperator lasts until it is undone. The audit's mute lasts while the generation is below Until.
	ByOperator bool   `json:",omitempty"`
	Until      uint32 `json:",omitempty"`
	// Failures counts the audit's mutes since an operator last ended one.
	Failures uint32 `json:",omitempty"`
	// Begun counts the mutes of both kinds, and never falls.
	Begun uint32
	// Uploads abstained from the class when an operator ended the mute, or before a restore undid them.
	Uploads UploadSet `json:",omitempty"`
	// BelowVersion says that a mute has reached all receipts of lower versions, even those that a restore has undone.
	BelowVersion uint64 `json:",omitempty"`
}

// HoldsIn says whether the mute is in force in a generation.
func (m *Mute) HoldsIn(generation uint32) bool { return m.ByOperator || generation < m.Until }

// Muting is the change that a mute has made to one receipt.
type Muting struct {
	// Version is the first that lists the receipt as abstaining from the class.
	Version uint64
	Class   uint16
	// Positives is the code with which the versions before that list it.
	Positives uint8
}

// SiteClass names one class of one site.
type SiteClass struct {
	Site  uint32
	Class uint16
}

// changedIn is the latest version that has begun a receipt or changed its line.
func changedIn(r *Receipt, mutings []Muting) uint64 {
	if len(mutings) == 0 {
		return r.Version
	}
	return mutings[len(mutings)-1].Version
}

// mutingsBy gives those of a receipt's mutings that a version has, and those that came later.
func mutingsBy(mutings []Muting, number uint64) (made, later []Muting) {
	first := slices.IndexFunc(mutings, func(m Muting) bool { return m.Version > number })
	if first < 0 {
		return mutings, nil
	}
	return mutings[:first], mutings[first:]
}

func (s *Site) findMute(class uint16) (int, bool) {
	return slices.BinarySearchFunc(s.Mutes, class, func(m Mute, class uint16) int { return cmp.Compare(m.Class, class) })
}

// MuteOf has only its Class set if the site has never been muted there.
func (s *Site) MuteOf(class uint16) Mute {
	if i, found := s.findMute(class); found {
		return s.Mutes[i]
	}
	return Mute{Class: class}
}

func (e *Exchange) setMute(id uint32, m Mute) {
	site := e.Sites[id]
	i, found := site.findMute(m.Class)
	site.Mutes = slices.Clone(site.Mutes) // Changes may share the old list
	if found {
		site.Mutes[i] = m
	} else {
		site.Mutes = slices.Insert(site.Mutes, i, m)
	}
	e.saveSite(id)
}

// abstainWhereMuted lowers the positives codes of a site's new receipt.
func (e *Exchange) abstainWhereMuted(positives []byte, site *Site) {
	for i := range site.Mutes {
		if m := &site.Mutes[i]; m.HoldsIn(e.Generation) {
			positives[m.Class] = 0
		}
	}
}

// abstainAgain is abstainWhereMuted for an upload that returns after a restore, when its mute may have ended.
func (e *Exchange) abstainAgain(positives []byte, site *Site, u *Upload) {
	for i := range site.Mutes {
		if m := &site.Mutes[i]; m.Uploads.has(u.Shard, u.Revision) || e.hadReceiptBelow(u, e.mutedBelowVersion(m)) {
			positives[m.Class] = 0
		}
	}
}

// abstainAsBefore is abstainWhereMuted for an upload that takes the place of a lost one.
func (s *Site) abstainAsBefore(positives []byte, lost Row) {
	for _, m := range s.Mutes {
		hadAbstained := int(m.Class) < len(lost.positives()) && lost.Weights[m.Class] == 0
		if hadAbstained || m.Until > lost.AcceptedIn || m.Uploads.has(lost.Shard, lost.Revision) {
			positives[m.Class] = 0
		}
	}
}

// mutedBelowVersion covers the receipts of all earlier incarnations, if an audit's mute cannot have lapsed in one of those.
func (e *Exchange) mutedBelowVersion(m *Mute) uint64 {
	if m.Until > e.mostReached() || e.auditMuteBeganSinceResumed(m) {
		return e.state.versionFloor()
	}
	return m.BelowVersion
}

func (e *Exchange) auditMuteBeganSinceResumed(m *Mute) bool {
	return m.Failures > 0 && m.Until > e.Resumed.Generation+auditMuteLength(m.Failures-1)
}

// auditMuteLength is in generations, with the one in which it begins.
func auditMuteLength(earlierFailures uint32) uint32 {
	return 1 + 1<<(2*min(earlierFailures, longestMuteSteps))
}

// HighestMutedRevision is of uploads whose receipts a restore may have undone. A new model must be above it, or it would abstain too.
func (s *Site) HighestMutedRevision() (highest uint64) {
	for i := range s.Mutes {
		highest = max(highest, s.Mutes[i].Uploads.highestRevision())
	}
	return highest
}

// checkMute refuses an operator's change that changeMute could not carry out. The change may be nil.
func (e *Exchange) checkMute(role wire.Role, c *wire.MuteChange) *wire.Refusal {
	switch {
	case c == nil:
		return nil
	case role != wire.RoleSite:
		return wire.Refuse(wire.Malformed, "only a site can be muted")
	case !slices.Contains(e.Classes, c.Class):
		return wire.Refuse(wire.NotFound, "exchange %s has no class %.80q; its classes are %s", e.Name, c.Class, FirstFew(e.Classes))
	}
	return nil
}

// changeMute carries out an operator's change, which may be nil. It returns words for the audit log.
func (e *Exchange) changeMute(id uint32, c *wire.MuteChange) string {
	if c == nil {
		return ""
	}
	m := e.Sites[id].MuteOf(uint16(slices.Index(e.Classes, c.Class)))
	// The end of a mute that the backup has may be a repeated one, after which the undone uploads had counted.
	if floor := e.state.versionFloor(); c.ReachesUndone && m.BelowVersion < floor && (!c.Undo || e.auditMuteBeganSinceResumed(&m)) {
		m.BelowVersion = floor
		e.setMute(id, m)
	}
	switch {
	case c.Undo && (m.ByOperator || m.Failures > 0):
		e.voidQualityReports()
		if c.ReachesUndone {
			covered := map[uint32]uint64{}
			for shard, seat := range e.seatsOf(id) {
				if r := e.shards[shard].receipt(seat); m.HoldsIn(r.AcceptedIn) {
					covered[shard] = r.Revision
				}
			}
			m.Uploads = m.Uploads.with(maps.All(covered))
		}
		e.setMute(id, Mute{Class: m.Class, Begun: m.Begun, Uploads: m.Uploads, BelowVersion: m.BelowVersion})
		return "ended its mute in " + c.Class
	case !c.Undo && !m.ByOperator:
		e.voidQualityReports()
		m.ByOperator = true
		e.beginMute(id, m)
		// The audit's mutes leave the marks alone, or any site could make all others forget a class by failing on purpose.
		e.markWithdrawalFrom(id, func(class int) bool { return class == int(m.Class) })
		return "muted in " + c.Class
	}
	return ""
}

// failAudit mutes a site for four times as long as the last time, which makes it slow to search for the audit items by trial.
func (e *Exchange) failAudit(at SiteClass) {
	m := e.TestedSite(at.Site).MuteOf(at.Class)
	if m.HoldsIn(e.Generation) {
		return
	}
	m.Until = e.Generation + auditMuteLength(m.Failures)
	m.Failures++
	e.beginMute(at.Site, m)
	e.countAuditMute(at)
}

// forgiveFailures ends the audit's mutes, for when its labels are taken away.
func (e *Exchange) forgiveFailures() {
	for id := range uint32(len(e.Sites)) {
		for _, m := range e.TestedSite(id).Mutes {
			if m.Failures > 0 {
				m.Failures, m.Until = 0, 0
				e.setMute(id, m)
			}
		}
	}
}

func (e *Exchange) beginMute(id uint32, m Mute) {
	e.muteLiveReceipts(id, m.Class)
	m.Begun++
	e.setMute(id, m)
}

func (e *Exchange) muteLiveReceipts(id uint32, class uint16) {
	taught := false
	for shard := range e.Shards {
		seat, live := e.liveSeat(id, shard)
		if live && e.allWeights(&e.shards[shard], seat)[class] != 0 {
			e.muteReceipt(shard, seat, class)
			taught = true
		}
	}
	if taught {
		e.noteDroppedClass(id, class)
	}
}

// muteReceipt makes a version in which the live receipt of seat i abstains from a class. The version keeps the
// generation of the one before, so a shard that has outlived the staleness bound does not lose its other classes by it.
func (e *Exchange) muteReceipt(shard uint32, i int, class uint16) {
	sh := &e.shards[shard]
	before, row := e.slotHash(shard, i), e.row(shard, i)
	sh.setVersion(e.nextNumber(sh), sh.generation)
	sh.setMutings(i, append(slices.Clip(row.Mutings), Muting{Version: sh.version, Class: class, Positives: row.Weights[class]}))
	row.Weights[class] = 0
	e.noteChange(sh, i)
	e.state.rowsSum.add(e.slotHash(shard, i) - before)
	e.saveSlot(shard, i)
}

// DescribeMutes gives those that are in force.
func (e *Exchange) DescribeMutes(site *Site) (mutes []wire.Mute) {
	for _, m := range site.Mutes {
		if m.ByOperator {
			mutes = append(mutes, wire.Mute{Class: e.Classes[m.Class], By: wire.MutedByOperator})
		} else if m.HoldsIn(e.Generation) {
			mutes = append(mutes, wire.Mute{Class: e.Classes[m.Class], By: wire.MutedByAudit, UntilGeneration: m.Until})
		}
	}
	return mutes
}

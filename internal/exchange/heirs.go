package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// An upload can be fresh after the score that it inherited has lapsed. If a restore undoes the upload, it must get that score again.

func (e *Exchange) hasLapsed(score *Score) bool { return score.ScoredIn < e.oldestAccepted() }

// renewInheritedScore is for an undone upload whose score had not lapsed when its model was made.
// The generation can return at any moment, even just after the site has offered that score again.
func (e *Exchange) renewInheritedScore(site *Site, u *Upload) {
	if !e.hadReceiptBelow(u, e.state.versionFloor()) || e.scoreOf(site, u.Revision) != nil {
		return
	}
	i, known := e.testedSite(u.Site).findScore(u.Revision)
	if !known {
		i--
	}
	if i < 0 || u.Generation-min(u.Generation, *e.StalenessBound) > site.Scores[i].ScoredIn {
		return
	}
	// A replay has every upload up to its end, with its weights. Any other came later, when this score had lapsed already.
	if site.Scores[i].ScoredIn < e.LapsedBelow {
		return
	}
	site.Scores = slices.Clone(site.Scores) // Changes may share the old list
	site.Scores[i].ScoredIn = e.Generation
	e.saveSite(u.Site)
	site.weighed.forget()
	if e.hasValidationSet() {
		e.setReferenceLossAfterScore(u.Site)
	}
}

// lastHeirs gives, by the revision of a score, the Score.LastHeir that it needs after a restore.
func (e *Exchange) lastHeirs(id uint32) map[uint64]uint64 {
	site, heirs := e.Sites[id], map[uint64]uint64{}
	for i := range site.Scores {
		score, last := &site.Scores[i], site.HighestRevision
		if i+1 < len(site.Scores) {
			last = min(last, site.Scores[i+1].Revision-1)
		}
		if last > score.Revision && e.hasLapsed(score) {
			last = e.lastLiveHeir(id, score, last)
		}
		if last = max(last, score.LastHeir); last > score.Revision {
			heirs[score.Revision] = last
		}
	}
	return heirs
}

// lastLiveHeir gives the highest revision, up to a limit, of a live upload that a lapsed score has weighed.
func (e *Exchange) lastLiveHeir(id uint32, score *Score, limit uint64) (last uint64) {
	if e.Sites[id].Live == 0 {
		return 0
	}
	for shard, seat := range e.seatsOf(id) {
		sh := &e.shards[shard]
		r := sh.receipt(seat)
		if sh.seats[seat].liveGeneration == 0 || r.Revision > limit || r.Calibration != score.Calibration {
			continue
		}
		if r.Calibration != wire.Identity || slices.Max(e.allWeights(sh, seat)[len(e.Classes):]) > 0 {
			last = max(last, r.Revision)
		}
		if last == limit {
			break
		}
	}
	return last
}

// mergeHeirs takes what lastHeirs gave in the lost cluster. The caller must save the site.
func (s *Site) mergeHeirs(heirs map[uint64]uint64) {
	s.Scores = slices.Clone(s.Scores) // Changes may share the old list
	for i := range s.Scores {
		score := &s.Scores[i]
		score.LastHeir = max(score.LastHeir, heirs[score.Revision])
	}
}

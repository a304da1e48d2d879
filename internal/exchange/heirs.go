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
	if !e.hadReceiptBelow(u, e.state.versionFloor()) || e.ScoreOf(site, u.Revision) != nil {
		return
	}
	i, known := e.TestedSite(u.Site).findScore(u.Revision)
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
	if e.HasValidationSet() {
		e.setReferenceLossAfterScore(u.Site)
	}
}

// lastHeirs gives, by the revision of a score, the Score.LastHeir that it needs after a restore.
func (e *Exchange) lastHeirs(id uint32) map[uint64]uint64 {
	site, heirs := e.Sites[id], map[uint64]uint64{}
	lapsed := e.lapsedWithHeirs(site)
	if len(lapsed) > 0 && site.Live > 0 {
		e.findLiveHeirs(id, lapsed)
	}
	for i := range site.Scores {
		score, last := &site.Scores[i], site.lastPossibleHeir(i)
		if len(lapsed) > 0 && lapsed[0].score == score {
			last, lapsed = lapsed[0].found, lapsed[1:]
		}
		if last = max(last, score.LastHeir); last > score.Revision {
			heirs[score.Revision] = last
		}
	}
	return heirs
}

// lastPossibleHeir is the highest revision that can have inherited the site's score i.
func (s *Site) lastPossibleHeir(i int) uint64 {
	if i+1 < len(s.Scores) {
		return min(s.HighestRevision, s.Scores[i+1].Revision-1)
	}
	return s.HighestRevision
}

// An heirSearch looks for the highest revision, up to a limit, of a live upload that a lapsed score has weighed.
type heirSearch struct {
	score        *Score
	limit, found uint64
}

// lapsedWithHeirs has a search for each lapsed score that a later revision may have inherited, in the order of the scores.
func (e *Exchange) lapsedWithHeirs(site *Site) (searches []heirSearch) {
	for i := range site.Scores {
		if score, limit := &site.Scores[i], site.lastPossibleHeir(i); limit > score.Revision && e.hasLapsed(score) {
			searches = append(searches, heirSearch{score: score, limit: limit})
		}
	}
	return searches
}

// findLiveHeirs carries out all of a site's searches in one pass over the shards.
func (e *Exchange) findLiveHeirs(id uint32, searches []heirSearch) {
	for shard, seat := range e.seatsOf(id) {
		sh := &e.shards[shard]
		if sh.seats[seat].liveGeneration == 0 {
			continue
		}
		r := sh.receipt(seat)
		for i := range searches {
			s := &searches[i]
			if r.Revision > s.limit || r.Revision <= s.found || r.Calibration != s.score.Calibration {
				continue
			}
			if r.Calibration != wire.Identity || slices.Max(e.allWeights(sh, seat)[len(e.Classes):]) > 0 {
				s.found = r.Revision
			}
		}
	}
}

// mergeHeirs takes what lastHeirs gave in the lost cluster. The caller must save the site.
func (s *Site) mergeHeirs(heirs map[uint64]uint64) {
	s.Scores = slices.Clone(s.Scores) // Changes may share the old list
	for i := range s.Scores {
		score := &s.Scores[i]
		score.LastHeir = max(score.LastHeir, heirs[score.Revision])
	}
}

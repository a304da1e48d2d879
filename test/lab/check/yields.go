package check

import (
	"slices"

	"github.com/lanternway/logitx/test/lab/history"
)

// The constants of "A blind hospital yields" in docs/reference/consensus.md.
const (
	fewestScoredClinics = 5
	yieldMargin         = 20
)

// mayHaveYielded says whether a blind hospital's yielding explains every class in which a line's positives are not the
// capped ones. One score must explain them all, and the line's calibration too.
func (s *shard) mayHaveYielded(u *upload, line *history.Listed, capped, positives, quality []byte) bool {
	if !s.Sites[u.Site].Hospital {
		return false
	}
	var yielded []int
	for c, code := range positives {
		if code == capped[c] {
			continue
		}
		if code != min(capped[c], oneCase) || quality[c] != 0 {
			return false
		}
		yielded = append(yielded, c)
	}
	given := s.scores.mapOf(line.Calibration)
	models, _ := s.possibleScores(u)
	return slices.ContainsFunc(models, func(m *scoredModel) bool {
		score := m.fit()
		for _, c := range yielded {
			if !score.blind[c] || !s.medianMayBeBelow(score.mostLoss(c)-yieldMargin, c, u) {
				return false
			}
		}
		return given == nil || s.gives(m, u, given)
	})
}

// medianMayBeBelow says whether the clinics' median loss in a class can have been below a limit when an upload counted.
// The record cannot show just which clinics were scored then, so it asks for five that can have been, three of them below the limit.
func (s *shard) medianMayBeBelow(limit int64, class int, u *upload) bool {
	sentIn, _ := s.clock.reached.before(u.first)
	var scored, below int
	for site, models := range s.scores.models {
		if s.Sites[site].Hospital || s.wasWithdrawn(uint32(site), u.first.Sent) {
			continue
		}
		mayBeLive := func(m *scoredModel) bool {
			sentInTime := u.receipt == nil || m.first.Sent-s.Slack <= u.receipt.Done
			return sentInTime && m.latest >= s.oldestAccepted(sentIn).least
		}
		if slices.ContainsFunc(models, mayBeLive) {
			scored++
		}
		if slices.ContainsFunc(models, func(m *scoredModel) bool { return mayBeLive(m) && m.fit().losses[class]-m.fit().lowered[class] < limit }) {
			below++
		}
		if scored >= fewestScoredClinics && below > fewestScoredClinics/2 {
			return true
		}
	}
	return false
}

package check

import (
	"math"
	"slices"
)

// judgesOfLabels is how many scored sites of one class end the time in which an unskilled model goes uncalibrated.
const judgesOfLabels = 3

// labelsMayBeUnproven is false if, when an upload counted, some site certainly had a skilled score, or three had one in the same class.
func (s *shard) labelsMayBeUnproven(u *upload) bool {
	if s.hadLevel[0] && !s.hadLevel[1] {
		return false
	}
	judges, codes := make([]int, s.shape.Classes), make([]byte, s.shape.Classes)
	for site := range s.scores.models {
		newest := s.possibleNewestScores(uint32(site), u)
		if len(newest) == 0 {
			continue
		}
		if !slices.ContainsFunc(newest, func(m *scoredModel) bool { return slices.Min(m.fit().losses) > luckAbove }) {
			return false
		}
		answering := make([]int, len(judges))
		for _, m := range newest {
			s.Positives(codes, m.Site, m.Revision)
			for class, code := range codes {
				answering[class] += int(min(code, 1))
			}
		}
		for class, models := range answering {
			judges[class] += models / len(newest)
		}
	}
	return slices.Max(judges) < judgesOfLabels
}

// possibleNewestScores gives those with which a site can have been a judge when an upload counted. It is empty if the site may have been none.
func (s *shard) possibleNewestScores(site uint32, u *upload) []*scoredModel {
	if u.receipt == nil || s.mayBeWithdrawn(site, u.receipt.Done) {
		return nil
	}
	latest := *u
	latest.Site, latest.Revision = site, math.MaxInt64
	if models, orNone := s.possibleScores(&latest); !orNone {
		return models
	}
	return nil
}

package api

// pacing is what a node tells a site with its answers: see wire.Answer.
type pacing struct{ window, gatherMs int }

// newPacing is zero unless the site has asked to be told, and there is news.
func (s *uploadStream) newPacing() pacing {
	if s.told == nil {
		return pacing{}
	}
	now := pacing{window: s.admitted.Window(), gatherMs: int(s.api.node.Gathering().Milliseconds())}
	if now.window == 0 || isNear(now.window, s.told.window) && isNear(now.gatherMs, s.told.gatherMs) {
		return pacing{}
	}
	*s.told = now
	return now
}

// isNear spares a slow link the news of a change by an eighth or less.
func isNear(now, told int) bool { return 8*max(now-told, told-now) <= told }

// sendsSitesAway says whether the sites that are uploading here are advised to leave. One that left for a longer line
// would only send its uploads twice.
func (a *API) sendsSitesAway() bool { return a.node.Health.Slow() && !a.gate.IsWorthStayingAt() }

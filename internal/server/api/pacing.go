package api

// pacing is what a node tells a site with its answers: see wire.Answer.
type pacing struct{ window, gatherMs int }

// newPacing is zero unless the site has asked to be told, and there is news. A site whose uploads have all been refused
// before they had room has no window yet.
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

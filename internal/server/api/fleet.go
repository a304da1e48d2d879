package api

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/server/metrics"
)

// reportFleet gives the metrics of what the sites' agents say of themselves. Revoked and withdrawn sites do not count.
func (a *API) reportFleet(r metrics.Report) {
	active := map[string][]string{}
	a.node.Machine.View(func(s *exchange.State) {
		for _, e := range s.Existing() {
			names := make([]string, 0, len(e.Sites))
			for id := range e.Sites {
				if e.Sites[id].Active() {
					names = append(names, e.Sites[id].Name)
				}
			}
			active[e.Name] = names
		}
		if s.CheckIntact() != nil {
			active = nil
		}
	})
	for name, sites := range active {
		r, fleet := r.With("exchange", name), a.node.Recent.Fleet(a.node.ActivityKey(name), sites)
		for release, n := range fleet.Releases {
			r.With("release", release).Gauge("site_releases", "Sites by the release that their agents last reported. Rare ones are summed as other, and a site with no report is unknown.", float64(n))
		}
		for problem, n := range fleet.Problems {
			r.With("problem", problem).Gauge("site_problems", "Sites whose agents last reported that this part of their work needs a person.", float64(n))
		}
	}
}

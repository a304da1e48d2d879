// Package overview judges every site of an exchange for the dashboard, so that a browser need fetch only a page of them.
// The sentences that explain each judgement are the page's own.
package overview

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// A site that works is heard from in every generation. The least wait is for generations that last only seconds.
	silentAfterPeriods = 2
	leastSilence       = 10 * time.Second
	// Rural links come and go, so it is ordinary for half of a region to be away. These are shares of its sites that are in touch.
	darkShare = 0.1
	dimShare  = 1.0 / 3
	// namedWithAProblem is how many of the sites that share a problem are given with it.
	namedWithAProblem = 24
	noRegion          = "(no region)"
	darkRegion        = "dark"
)

// Sources are the answers that an overview is made from. None of them is modified.
type Sources struct {
	GenerationPeriod time.Duration
	StalenessBound   uint32
	Sites            []wire.Site
	Quality          wire.Quality
	Coverage         wire.Coverage
	Contacts         map[string]wire.Contact
	// IsClosed says that the cluster turns every site away, so that their silence says nothing of them.
	IsClosed bool
}

func (from *Sources) silentAfterS() float64 {
	return max(leastSilence, silentAfterPeriods*from.GenerationPeriod).Seconds()
}

// Make judges all the sites, and gives the page of them that the query asks for.
func Make(from *Sources, q Query) wire.Overview {
	sites := from.join()
	o := wire.Overview{
		Quality: from.Quality, Coverage: from.Coverage, SilentAfterS: from.silentAfterS(),
		Totals: totalsOf(sites), Regions: []wire.Region{},
	}
	o.Quality.Sites, o.Quality.Triage = []wire.SiteQuality{}, nil
	o.Quality.Groupings = nil // its warnings remain
	o.Coverage.Contributions = map[string]wire.Contribution{}

	regions := regionsOf(sites, from.IsClosed)
	for _, name := range slices.SortedFunc(maps.Keys(regions), compareNames) {
		o.Regions = append(o.Regions, *regions[name])
	}
	othersUpload := o.Totals.IdleS != nil && *o.Totals.IdleS <= o.SilentAfterS
	for _, s := range sites {
		s.inDarkRegion = s.active() && regions[s.Region].State == darkRegion
		s.idle = s.idle && othersUpload // otherwise the whole exchange has stalled, which is said once
		s.diagnose()
	}
	o.Problems = sharedProblems(sites)
	o.Matching, o.Sites = q.page(sites)
	return o
}

func totalsOf(sites []*site) wire.SiteTotals {
	t := wire.SiteTotals{Enrolled: len(sites)}
	for _, s := range sites {
		doubted := s.suspect() || s.warned(wire.WarnCannotBeJudged)
		t.Active += oneIf(s.active())
		t.Started += oneIf(s.active() && s.started())
		t.InTouch += oneIf(s.active() && s.started() && !s.silent)
		t.Doubted += oneIf(doubted)
		t.DoubtedHospitals += oneIf(doubted && s.hospital())
		t.IdleS = least(t.IdleS, s.IdleS)
	}
	return t
}

func regionsOf(sites []*site, isClosed bool) map[string]*wire.Region {
	regions := map[string]*wire.Region{}
	for _, s := range sites {
		if !s.active() {
			continue
		}
		r := regions[s.Region]
		if r == nil {
			r = &wire.Region{Name: s.Region}
			regions[s.Region] = r
		}
		r.Sites++
		if s.started() {
			r.Started++
			r.InTouch += oneIf(!s.silent)
			r.AgoS = least(r.AgoS, s.AgoS)
		}
	}
	for _, r := range regions {
		switch share := float64(r.InTouch) / float64(max(r.Started, 1)); {
		case r.Started == 0:
			r.State = "not_started"
		case isClosed:
			r.State = "waiting"
		case share <= darkShare:
			r.State = darkRegion
		case share < dimShare:
			r.State = "mostly_dark"
		default:
			r.State = "in_touch"
		}
	}
	return regions
}

func sharedProblems(sites []*site) []wire.SharedProblem {
	all := []wire.SharedProblem{}
	for _, p := range problems {
		shared := wire.SharedProblem{Problem: p.state}
		for _, s := range sites {
			if !slices.Contains(s.Problems, p.state) {
				continue
			}
			shared.Count++
			shared.WorstOf += oneIf(s.State == p.state)
			if shared.Count <= namedWithAProblem {
				shared.Sites = append(shared.Sites, s.SiteOverview)
			}
		}
		if shared.Count > 0 {
			all = append(all, shared)
		}
	}
	return all
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// least is nil only if both are.
func least(a, b *float64) *float64 {
	if a == nil || b != nil && *b < *a {
		return b
	}
	return a
}

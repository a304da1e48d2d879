package exchange

import (
	"cmp"
	"fmt"

	"github.com/lanternway/logitx/internal/wire"
)

// move gives a site another kind or region for its later uploads. Its receipts keep the pool and weights that they were issued
// with, so no version changes. It returns words for the audit log, and the caller must set the reference loss and save the site.
func (e *Exchange) move(id uint32, kind, region string) string {
	site := e.Sites[id]
	if site.Kind == kind && site.Region == region {
		return ""
	}
	what := fmt.Sprintf("changed from a %s in region %q to a %s in region %q", site.Kind, site.Region, kind, region)
	if site.Kind == wire.Hospital && kind == wire.Hospital { // a hospital's group does not depend on its region
		site.Region = region
		return what
	}
	e.savePlaces()
	e.changeReferenceLoss(func() { e.countJudge(site, nil) })
	e.pools.vacate(e.state, site)
	if site.PositivesCap == defaultPositivesCap(site.Kind) {
		site.PositivesCap = defaultPositivesCap(kind)
	}
	site.Kind, site.Region = kind, region
	e.noteInSets(id)
	site.Place = nil
	e.pools.place(e.state, site)
	site.Place = &Place{site.pool, site.group}
	return what
}

// savePlaces comes before a move, after which the order of enrolment no longer gives the places that the sites have.
// A site that is enrolled later needs no saved place until the next move: it is loaded among the very sites that it joined.
func (e *Exchange) savePlaces() {
	e.changeSites(func(s *Site) bool { return s.Place == nil }, func(s *Site) { s.Place = &Place{s.pool, s.group} })
}

func (s *State) checkMove(a *Amend) *wire.Refusal {
	return cmp.Or(s.CheckLevel(&AdminOp{Amend: a}), checkKindAndRegion(a.Name, a.Kind, *cmp.Or(a.Region, new(""))))
}

func (a *Amend) moves() bool { return a.Kind != "" || a.Region != nil }

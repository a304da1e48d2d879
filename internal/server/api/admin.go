package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/node/quality"
	"github.com/lanternway/logitx/internal/server/dashboard/overview"
	"github.com/lanternway/logitx/internal/wire"
)

func (a *API) status(w http.ResponseWriter, r *http.Request, _ node.Caller) error {
	status, _, err := a.statusFor(r)
	status.Cluster = a.node.Cluster
	return reply(w, status, err)
}

// statusFor is how the routes that need no majority check their caller's token.
func (a *API) statusFor(r *http.Request) (_ wire.Status, confirmed bool, _ error) {
	return a.node.StatusFor(r.Context(), wire.HashToken(bearerToken(r)))
}

func (a *API) activity(w http.ResponseWriter, r *http.Request, _ node.Caller) error {
	params := r.URL.Query()
	resolution := slices.Index([]string{"minutes", "hour", "day"}, cmp.Or(params.Get("span"), "minutes"))
	if resolution < 0 {
		return wire.Refuse(wire.Malformed, "span=%.40q; use minutes, hour or day", params.Get("span"))
	}
	// Both wait for a silent node, so they do that side by side.
	var confirmed bool
	var checking errgroup.Group
	checking.Go(func() error {
		return a.node.Panics.Try("the check of a token", func() (err error) {
			_, confirmed, err = a.statusFor(r)
			return err
		})
	})
	activity := a.node.Activity(r.Context(), resolution, params.Get("exchange"))
	err := checking.Wait()
	if !confirmed {
		activity.Points, activity.Sites = []wire.Point{}, map[string]wire.Contact{}
	}
	return reply(w, activity, err)
}

func (a *API) coverage(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	coverage, err := a.node.Coverage(c)
	return reply(w, coverage, err)
}

func (a *API) quality(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	groupings, err := a.node.QualityByGroup(r.Context(), c)
	if err != nil {
		return err
	}
	triage := []wire.TriageQuality{}
	q, _, err := a.readQuality(c, groupings, func(e *exchange.Exchange, s exchange.Stretch) { triage = e.AppendTriage(triage, s) })
	q.Triage = triage
	return reply(w, q, err)
}

func (a *API) contributions(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	page, err := a.node.Contributions(r.Context(), c, r.URL.Query().Get("after"))
	return reply(w, page, err)
}

func (a *API) overview(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	query, err := overview.ParseQuery(r.URL.Query())
	if err != nil {
		return err
	}
	// The dashboard is needed most when a node has no time for reads, so it then goes without the groups.
	groupings, err := a.node.QualityByGroup(r.Context(), c)
	if refusal, ok := errors.AsType[*wire.Refusal](err); err != nil && (!ok || refusal.Reason != wire.Overloaded) {
		return err
	}
	var from overview.Sources
	from.Quality, from.Coverage, err = a.readQuality(c, groupings, func(e *exchange.Exchange, s exchange.Stretch) {
		from.GenerationPeriod, from.StalenessBound = time.Duration(e.GenerationPeriod), *e.StalenessBound
		from.Sites = appendSites(from.Sites, e, s)
	})
	if err != nil {
		return err
	}
	a.node.Machine.View(func(s *exchange.State) { from.IsClosed = s.IsClosed() })
	from.Contacts = a.node.Recent.Sum(0, a.node.ActivityKey(c.Of), 0).Sites
	a.node.Recent.AddReports(a.node.ActivityKey(c.Of), from.Sites)
	made := overview.Make(&from, query)
	made.Role = c.Role
	return reply(w, made, nil)
}

// readQuality also calls f for each stretch of the sites.
func (a *API) readQuality(c node.Caller, groupings []wire.GroupingQuality, f func(*exchange.Exchange, exchange.Stretch)) (q wire.Quality, coverage wire.Coverage, err error) {
	if coverage, err = a.node.Coverage(c); err != nil {
		return q, coverage, err
	}
	var totals exchange.Totals
	err = a.node.ReadSites(c, func(e *exchange.Exchange, s exchange.Stretch) {
		wording.AddQuality(e, &q, &totals, s)
		f(e, s)
	})
	if err == nil {
		err = a.node.Read(c, func(e *exchange.Exchange) error {
			e.DescribeLearners(&q)
			return nil
		})
	}
	q.Groupings = groupings
	quality.WarnOfGaps(&q)
	q.Shortage = coverage.Shortage
	q.Warnings = append(slices.Clip(q.Warnings), coverage.Shortage.Warnings...)
	return q, coverage, err
}

func (a *API) auditLog(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	log, err := a.node.AuditLog(c)
	return reply(w, log, err)
}

func (a *API) point(w http.ResponseWriter, _ *http.Request, _ node.Caller) error {
	point, err := a.node.Point()
	return reply(w, point, err)
}

func (a *API) rotateAdmin(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var body struct {
		TokenHash wire.Digest `json:"token_hash"`
	}
	if err := readJSON(w, r, maxAdminBody, &body); err != nil {
		return err
	}
	if body.TokenHash == (wire.Digest{}) {
		return wire.Refuse(wire.Malformed, "the body needs the new token's hash")
	}
	return noContent(w, a.node.Administer(c, exchange.AdminOp{AdminTokenHash: &body.TokenHash}))
}

func (a *API) exchanges(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	list := wire.Exchanges{Exchanges: []wire.Exchange{}}
	err := a.node.ReadCluster(c, func(s *exchange.State) {
		for _, e := range s.Existing() {
			list.Exchanges = append(list.Exchanges, e.Describe())
		}
	})
	return reply(w, list, err)
}

func (a *API) createExchange(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var n wire.NewExchange
	if err := readJSON(w, r, maxAdminBody, &n); err != nil {
		return err
	}
	// The ledger records the defaults, so a release that changes one cannot make nodes disagree.
	n.Settings, c.Of = exchange.WithDefaults(n.Settings), n.Name
	if err := a.node.Administer(c, exchange.AdminOp{Create: &n}); err != nil {
		return err
	}
	return a.exchange(w, r, c)
}

func (a *API) changeExchange(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var change wire.ExchangeChange
	if err := readJSON(w, r, maxAdminBody, &change); err != nil {
		return err
	}
	if err := a.node.ChangeExchange(c, &change); err != nil {
		return err
	}
	return a.exchange(w, r, c)
}

func (a *API) deleteExchange(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	return noContent(w, a.node.Administer(c, exchange.AdminOp{Delete: &struct{}{}}))
}

func (a *API) sites(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	sites := []wire.Site{}
	err := a.node.ReadSites(c, func(e *exchange.Exchange, s exchange.Stretch) { sites = appendSites(sites, e, s) })
	a.node.AddKnowledgeOfAddresses(c.Of, sites)
	a.node.Recent.AddReports(a.node.ActivityKey(c.Of), sites)
	return reply(w, wire.Sites{Sites: sites}, err)
}

func appendSites(sites []wire.Site, e *exchange.Exchange, s exchange.Stretch) []wire.Site {
	for id := range e.SitesIn(s) {
		sites = append(sites, e.DescribeSite(uint32(id)))
	}
	return sites
}

func (a *API) readers(w http.ResponseWriter, _ *http.Request, c node.Caller) error {
	return describe(a, w, c, func(e *exchange.Exchange) wire.Readers {
		readers := make([]wire.Reader, len(e.Readers))
		for id := range e.Readers {
			r := e.TestedReader(uint32(id))
			readers[id] = wire.Reader{Name: r.Name, Revoked: r.Revoked}
		}
		return wire.Readers{Readers: readers}
	})
}

func (a *API) enrol(role wire.Role) handler {
	return func(w http.ResponseWriter, r *http.Request, c node.Caller) error {
		var e wire.Enrolments
		if err := readJSON(w, r, maxAdminBody, &e); err != nil {
			return err
		}
		if len(e.Enrol) > exchange.MaxSites {
			return wire.Refuse(wire.TooLarge, "%d enrolments; the limit is %d", len(e.Enrol), exchange.MaxSites).With("limit", exchange.MaxSites)
		}
		if err := a.node.Administer(c, exchange.AdminOp{Enrol: &exchange.Enrol{Role: role, List: e.Enrol}}); err != nil {
			return err
		}
		return a.exchange(w, r, c)
	}
}

func (a *API) amend(role wire.Role) handler {
	return func(w http.ResponseWriter, r *http.Request, c node.Caller) error {
		amend := exchange.Amend{Role: role, Name: r.PathValue("name")}
		if err := readJSON(w, r, maxAdminBody, &amend.Amendment); err != nil {
			return err
		}
		return noContent(w, a.node.Administer(c, exchange.AdminOp{Amend: &amend}))
	}
}

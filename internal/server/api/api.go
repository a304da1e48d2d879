// Package api is a node's HTTP face, as docs/openapi.yaml describes it: routes, credentials and roles.
package api

import (
	"log/slog"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/network/guard"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/admission"
	"github.com/lanternway/logitx/internal/server/dashboard"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

// API serves one node.
type API struct {
	Metrics *metrics.Metrics
	// MemoryHits counts the requests that were refused for lack of memory.
	MemoryHits guard.Hits
	Spills     *admission.Spills

	memory  *admission.Memory
	node    *node.Node
	gate    *admission.Gate
	exports *admission.Exports
	turns   admission.Turns
	logins  *guard.Logins
	rations rations
	log     *slog.Logger
	mux     *http.ServeMux
	// contents has a *sync.Pool of upload buffers for each size.
	contents sync.Map

	recentStatus recentStatus
	pulse        pulse
}

// A handler returns a refusal only before it has written anything.
type handler func(w http.ResponseWriter, r *http.Request, c node.Caller) error

type route struct {
	pattern string
	roles   []wire.Role // nil for a route that needs no token
	handle  handler
}

const (
	statusRoute     = "GET /v1/status"
	generationRoute = "GET /v1/exchanges/{exchange}/generation"
	uploadsRoute    = "POST /v1/exchanges/{exchange}/uploads"
)

func (a *API) routes() []route {
	const x = "/v1/exchanges/{exchange}"
	site, admin := []wire.Role{wire.RoleSite}, []wire.Role{wire.RoleAdmin}
	describers := []wire.Role{wire.RoleSite, wire.RoleReader, wire.RoleAdmin, wire.RoleAuditor, wire.RoleViewer}
	readers := []wire.Role{wire.RoleSite, wire.RoleReader, wire.RoleAdmin, wire.RoleAuditor}
	exporters := []wire.Role{wire.RoleReader, wire.RoleAdmin, wire.RoleAuditor}
	auditors := []wire.Role{wire.RoleAdmin, wire.RoleAuditor}
	viewers := []wire.Role{wire.RoleAdmin, wire.RoleAuditor, wire.RoleViewer}
	users := []wire.Role{wire.RoleAdmin, wire.RoleAuditor, wire.RoleViewer, wire.RoleBackup}
	backups := []wire.Role{wire.RoleAdmin, wire.RoleBackup}
	return []route{
		{"GET " + x, describers, a.exchange},
		{generationRoute, describers, a.generation},
		{"GET " + x + "/manifest", describers, a.manifest},
		{"GET " + x + "/placement", readers, a.placement},
		{"GET " + x + "/shards", readers, a.shards},
		{"GET " + x + "/labels", readers, a.labels},
		{"GET " + x + "/support", readers, a.support},
		{"GET " + x + "/receipts", readers, a.receiptLists},
		{"GET " + x + "/shards/{shard}", readers, a.version},
		{"GET " + x + "/shards/{shard}/versions/{number}", readers, a.version},
		{"GET " + x + "/export", exporters, a.export},
		{"GET " + x + "/calibrations", exporters, a.calibrations},
		{"GET " + x + "/receipts/{id}", readers, a.receiptStatus},
		{"GET " + x + "/receipts/{id}/content", []wire.Role{wire.RoleSite, wire.RoleAdmin, wire.RoleAuditor}, a.content},
		{"GET " + x + "/lost", []wire.Role{wire.RoleSite, wire.RoleAdmin, wire.RoleAuditor}, a.lost},

		{uploadsRoute, site, a.uploads},
		{"POST " + x + "/lookups", site, a.lookups},
		{"POST " + x + "/assignments", site, a.assignments},
		{"POST " + x + "/models", site, a.models},
		{"GET " + x + "/site", site, a.siteStatus},
		{"PUT " + x + "/report", site, a.agentReport},
		{"GET " + x + "/revisions/{revision}/receipts", site, a.revisionReceipts},
		{"PUT " + x + "/revisions/{revision}/validation", site, a.scoreModel},
		{"PUT " + x + "/triage", []wire.Role{wire.RoleSite, wire.RoleReader}, a.scoreTriage},
		{"PUT " + x + "/triage/alone", []wire.Role{wire.RoleSite}, a.scoreAlone},
		{"PUT " + x + "/sites/{name}/token", nil, a.join}, // the handler demands an invitation's secret

		{statusRoute, users, a.status},
		{"GET /v1/activity", viewers, a.activity},
		{"GET /v1/audit-log", auditors, a.auditLog},
		{"GET /v1/admin/point", admin, a.point},
		{"GET /v1/backup", backups, a.backup},
		{"PUT /v1/backup/saved", backups, a.noteBackup},
		{"GET /v1/log", backups, a.readLog},
		{"PUT /v1/log/announced", backups, a.announceLogBackup},
		{"PUT /v1/log/saved", backups, a.noteLogSaved},
		{"GET /v1/log/saved", admin, a.awaitLogSaved},
		{"DELETE /v1/log/saved", admin, a.stopLogBackup},
		{"GET /v1/revocations", backups, a.revocations},
		{"PUT /v1/open", admin, a.open},
		{"GET /v1/upgrade", viewers, a.upgrade},
		{"PUT /v1/upgrade", admin, a.finalize},
		{"PUT /v1/admin/token", admin, a.rotateAdmin},
		{"PUT " + wire.RecoveryPath + "{hash}", nil, a.recoverAdmin}, // the handler demands the authority's signature
		{"GET /v1/users", auditors, a.users},
		{"POST /v1/users", admin, a.addUser},
		{"PATCH /v1/users/{name}", admin, a.changeUser},
		{"PUT /v1/nodes/{name}", admin, a.placeNode},
		{"DELETE /v1/nodes/{name}", admin, a.removeNode},
		{"PUT /v1/zones", admin, a.setZones},
		{overrideRoute, admin, a.override},
		{vouchRoute, admin, a.vouch},
		{"GET /v1/exchanges", users, a.exchanges},
		{"POST /v1/exchanges", admin, a.createExchange},
		{"PATCH " + x, admin, a.changeExchange},
		{"DELETE " + x, admin, a.deleteExchange},
		{"PUT " + x + "/manifest", admin, a.pin},
		{"PUT " + x + "/validation", admin, a.replaceValidationSet},
		{"PATCH " + x + "/audit", admin, a.changeAudit},
		{"GET " + x + "/audit/check-rows", admin, a.drawCheckRows},
		{"GET " + x + "/coverage", viewers, a.coverage},
		{"GET " + x + "/quality", viewers, a.quality},
		{"GET " + x + "/quality/contributions", viewers, a.contributions},
		{"GET " + x + "/overview", viewers, a.overview},
		{"GET " + x + "/sites", viewers, a.sites},
		{"POST " + x + "/sites", admin, a.enrol(wire.RoleSite)},
		{"PATCH " + x + "/sites/{name}", admin, a.amend(wire.RoleSite)},
		{"GET " + x + "/readers", viewers, a.readers},
		{"POST " + x + "/readers", admin, a.enrol(wire.RoleReader)},
		{"PATCH " + x + "/readers/{name}", admin, a.amend(wire.RoleReader)},

		{"GET /healthz", nil, a.alive},
		{"GET /readyz", nil, a.ready},
		{metricsRoute, viewers, a.scrapeWithToken},
	}
}

// New makes the handler of a node's public port.
func New(n *node.Node, log *slog.Logger) *API {
	a := &API{Metrics: metrics.New(), exports: admission.NewExports(), logins: guard.NewLogins(), node: n, log: log, mux: http.NewServeMux()}
	a.memory = admission.NewMemory(bufferBytes)
	a.Spills = admission.NewSpills(n.Payloads.SpareBytes)
	// The narrowest link carries every node's least limit well within the target. The most is a bound on memory.
	a.gate = admission.New(admission.Limits{MinBytes: 128 << 10, MaxBytes: 64 << 20, Streams: 40_000, SiteStreams: 16, Waiting: 8192})
	a.gate.WatchStarvation(func() bool { return n.Scheduler.Starved() || n.Health.NeedsPeerUnderQuota() })
	a.rations = newRations(n.Scheduler.Starved)
	n.SteerAdmission(func(s node.Save) { a.gate.Saved(admission.Save(s)) }, a.gate.Crowding)
	n.LimitPassedReads(a.reserveForPeer)
	a.pulse.confirm = func() error {
		_, err := n.Barrier()
		return err
	}
	a.pulse.slow = a.sendsSitesAway
	a.Metrics.Panics = n.Panics
	a.Metrics.Watch(a.reportPanics)
	a.Metrics.Watch(a.report)
	a.Metrics.Watch(a.reportSurvival)
	a.Metrics.Watch(a.reportExchanges)
	a.Metrics.Watch(a.reportFleet)
	a.Metrics.Watch(a.reportLogBackup)
	for _, rt := range a.routes() {
		a.mux.Handle(rt.pattern, a.handler(rt))
	}
	a.mux.Handle("GET "+dashboard.Path, dashboard.Handler())
	a.mux.Handle("GET /{$}", http.RedirectHandler(dashboard.Path, http.StatusFound))
	a.mux.HandleFunc("/", a.noRoute)
	return a
}

// Overloaded says whether a crowd of sites is waiting while the processors have a backlog.
// The handshakes of fewer take under a second in all, and holding those back would only slow a failover.
func (a *API) Overloaded() bool {
	const crowd, longBacklog = 1024, 10 * time.Millisecond
	_, waiting, _ := a.gate.Load()
	return waiting >= crowd && sched.Backlog() > longBacklog
}

func (a *API) noRoute(w http.ResponseWriter, r *http.Request) {
	a.refuse(w, r, wire.Refuse(wire.NotFound, "there is no route %s %.200q", r.Method, r.URL.Path))
}

// ServeHTTP expects a server with ReadTimeout and WriteTimeout, which bound every request whose route sets no deadlines of its own.
func (a *API) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A cache between us and a reader would make versions go back.
	w.Header()["Cache-Control"] = noCache
	if p := r.URL.EscapedPath(); p != "/" && path.Clean(p) != strings.TrimSuffix(p, "/") {
		a.noRoute(w, r) // the mux would redirect it, with no reason, to some other route
		return
	}
	a.mux.ServeHTTP(w, r)
}

var noCache = []string{"private, no-cache"}

func (a *API) handler(rt route) http.HandlerFunc {
	served := a.Metrics.Route(rt.pattern)
	return func(w http.ResponseWriter, r *http.Request) {
		began := time.Now()
		advise(w, a.node.Health.Slow)
		c, err := a.caller(rt, r)
		if err == nil {
			err = a.handle(rt, w, r, c)
		}
		// The operator's commands try a site's new token on the description, which says nothing of whether the site is online.
		if c.Role == wire.RoleSite && err == nil && rt.pattern != "GET /v1/exchanges/{exchange}" {
			a.node.Recent.Contact(a.node.ActivityKey(c.Of), c.Name, nil)
		}
		if c.Role == wire.RoleSite && wire.IsRefusal(err, wire.CatchingUp) {
			a.node.RefusedWhileCatchingUp(c.Principal)
		}
		if err != nil {
			a.refuse(w, r, err)
			return
		}
		served(began)
	}
}

// advise tells a client that it had better use another node, if that is so now.
func advise(w http.ResponseWriter, advisesAll func() bool) {
	if advisesAll() {
		w.Header().Set(wire.SlowHeader, "true")
	} else {
		w.Header().Del(wire.SlowHeader)
	}
}

func (a *API) handle(rt route, w http.ResponseWriter, r *http.Request, c node.Caller) error {
	answer := &response{ResponseWriter: w, api: a, caller: c, advisesAll: a.node.Health.Slow, memory: a.memory.Reserve(c.Account())}
	defer answer.memory.Release()
	answer.request = r.Context()
	answer.isRead = r.Method == http.MethodGet && c.Of != ""
	if answer.isRead && c.Role != wire.RoleAdmin && rt.pattern != generationRoute {
		if err := a.awaitReadRation(r.Context(), c); err != nil {
			return err
		}
	}
	// Uploads have the gate, and nobody may keep an administrator waiting, not even a thief with the same token.
	if c.Role != "" && c.Role != wire.RoleAdmin && rt.pattern != uploadsRoute {
		var socket admission.Socket
		if conn := guard.ConnOf(r.Context()); conn != nil {
			socket = conn
		}
		answer.turn = a.turns.For(c.Account(), socket)
		defer answer.turn.End()
	}
	if answer.turn.MustWait() {
		a.MemoryHits.Add(string(c.Role) + " " + c.Name) // it has too many requests open, and the remedy is the same
	}
	if answer.holdTurn() != nil {
		return wire.Refuse(wire.Overloaded, "this token has its share already, with %d requests under way here", admission.TokenTurns)
	}
	return rt.handle(answer, r, withLaterConfirmation(c, w, r))
}

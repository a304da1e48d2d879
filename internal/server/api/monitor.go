package api

import (
	"net/http"
	"net/http/pprof"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

const metricsRoute = "GET /metrics"

// Monitor serves health and metrics with no token, for a port that only monitoring should reach. Profiles cost the
// node time and show its insides, so they are served only if asked for.
func (a *API) Monitor(profiles bool) http.Handler {
	mux := http.NewServeMux()
	for _, rt := range []route{{"GET /healthz", nil, a.alive}, {"GET /readyz", nil, a.ready}, {metricsRoute, nil, a.scrape}} {
		mux.Handle(rt.pattern, a.handler(rt))
	}
	if !profiles {
		return mux
	}
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	mux.Handle("GET /debug/pprof/heap", pprof.Handler("heap"))
	mux.Handle("GET /debug/pprof/goroutine", pprof.Handler("goroutine"))
	return mux
}

// alive asks nothing of the cluster: restarting a node that is waiting for the others would not help.
func (a *API) alive(w http.ResponseWriter, _ *http.Request, _ node.Caller) error {
	return send(w, "text/plain", []byte("ok\n"))
}

func (a *API) ready(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	if err := a.node.Ready(); err != nil {
		return err
	}
	return a.alive(w, r, c)
}

func (a *API) scrape(w http.ResponseWriter, r *http.Request, _ node.Caller) error {
	a.Metrics.ServeHTTP(w, r)
	return nil
}

func (a *API) scrapeWithToken(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	_, confirmed, err := a.statusFor(r)
	if err != nil {
		return err
	}
	if confirmed {
		return a.scrape(w, r, c)
	}
	a.Metrics.ServeWithoutExchanges(w, r)
	return nil
}

func (a *API) reportPanics(r metrics.Report) {
	count, _ := a.node.Panics.Caught()
	r.Counter("panics_total", "The times that a bug has ended a request or some background work. The node has gone on.", float64(count))
}

// report gives what this node knows without asking another.
func (a *API) report(r metrics.Report) {
	own, payloads := a.node.OwnStatus(), a.node.Payloads.Stats()
	r.Readiness(a.node.Ready() == nil, own.State == wire.NodeDiverged)
	r.Counter("mismatches_total", "The times that this node has found a peer's ledger or state to differ from its own.", float64(a.node.Ledger.Status().Mismatches))
	r.With("release", own.Release).Gauge("build_info", "Always 1. Its label is the release that this node runs.", 1)
	r.Gauge("newest_level", "The highest level of the rules that this node's release knows.", float64(own.NewestLevel))
	r.Gauge("level", "The cluster's level of the rules, as far as this node has applied the ledger.", float64(own.Level))
	r.Flag("leader", "1 while this node leads the ledger.", own.Leads)
	r.Gauge("peers_unheard", "Members from which this node has heard nothing for 2 s.", float64(len(own.Unheard)))
	r.Flag("slow", "1 while this node is much slower than a majority, and advises its clients to leave.", a.node.Health.Slow())
	r.Flag("congested", "1 while receipts are late because of a link to or from this node.", a.node.Health.Congested())
	r.Gauge("ledger_term", "Rises with every election.", float64(own.Term))
	r.Gauge("ledger_applied", "The last entry that this node has applied.", float64(own.Applied))

	r.Gauge("disk_free_bytes", "Room left on the data directory's file system.", float64(own.FreeBytes))
	r.Flag("disk_full", "1 while this node has no room for uploads, or has refused one in the last 5 s.", own.DiskFull)
	r.Flag("disk_trouble", "1 while a disk of this node is hung, fails its test, or has just been very slow.", own.DiskTrouble != "")
	r.Gauge("disk_wait_seconds", "How long the oldest unfinished write or sync has been outstanding.", own.DiskWaitS)
	r.Gauge("payload_bytes", "The size of the payload files.", float64(payloads.Bytes))
	r.Gauge("state_bytes", "The size of the saved state. A node that catches up from a snapshot needs as much again.", float64(own.StateBytes))
	r.Gauge("archive_bytes", "The part of the saved state that is the archive of replaced receipts.", float64(own.ArchiveBytes))
	r.Gauge("archive_rows_missing", "Replaced receipts that this node has yet to fetch after a snapshot, at most.", float64(own.MissingArchiveRows))
	r.Gauge("payload_live_bytes", "The part of the payload files that live receipts need.", float64(payloads.LiveBytes))
	r.Gauge("payload_resident_bytes", "The memory of the payloads that this node keeps for the shards that it blends.", float64(payloads.ResidentBytes))
	r.Gauge("payloads_missing", "Payloads that this node should hold and is fetching.", float64(payloads.Missing))
	r.Gauge("payloads_overdue", "Those of the missing that are not merely on their way to this node.", float64(own.OverduePayloads))
	r.Counter("uploads_lost_total", "Receipts that the cluster has ever declared lost, because no node had their content.", float64(own.LostPayloads))
	r.Gauge("payloads_unreadable", "Payloads for which the disk returns an error, and that have no new copy yet.", float64(payloads.Unreadable))
	r.Gauge("repair_lag_seconds", "How long the oldest missing payload has been missing.", own.RepairLagS)

	r.Gauge("buffered_bytes", "Memory that is reserved for answers and request bodies.", float64(a.memory.Used()))
	r.Counter("fits_total", "Models that this node has fitted to a validation set. One that inherits its score costs no fit.", float64(a.node.Fits()))
	streams, waiting, limitBytes := a.gate.Load()
	r.Gauge("upload_room_bytes", "How many bytes of unanswered uploads the node now admits. It falls when answers are late.", float64(limitBytes))
	r.Gauge("upload_requests", "Requests for uploads that are open.", float64(streams))
	r.Gauge("sites_waiting", "Sites that are waiting for room; above 0 under overload, and briefly in a burst.", float64(waiting))
	for name, shortage := range a.node.Shortages() {
		r := r.With("exchange", name)
		r.Gauge("shards_empty", "Shards with no live upload.", float64(shortage.Empty))
		r.Gauge("shards_with_few_voices", "Shards that have uploads but fewer than three voices, so that nobody can be outvoted.", float64(shortage.FewVoices))
		r.Gauge("shards_with_few_hospitals", "Shards that have uploads but fewer than eight hospitals, or than all if there are fewer.", float64(shortage.FewHospitals))
		r.Gauge("classes_with_few_voices", "Classes that have fewer than three voices on some shard that has enough.", float64(shortage.ClassesWithFewVoices()))
		r.Gauge("classes_with_few_hospitals", "Classes on which too few hospitals vote, on some shard that has enough.", float64(shortage.ClassesWithFewHospitals()))
	}
}

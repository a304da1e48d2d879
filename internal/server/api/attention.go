package api

import (
	"net/http"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

// reportAttention gives the metrics of silent sites, of overdue generations and of backups. They follow from the ledger, so they outlast a restart.
func (a *API) reportAttention(r metrics.Report) {
	silences := map[string]exchange.Silence{}
	overdueBy := map[string]time.Duration{}
	var backupAge time.Duration
	var intact, closed bool
	a.node.Machine.View(func(s *exchange.State) {
		for _, e := range s.Existing() {
			silences[e.Name] = e.Silence()
			overdueBy[e.Name] = e.Overdue().By
		}
		backupAge = s.BackupAge(a.node.WallClock())
		closed = s.IsClosed()
		intact = s.CheckIntact() == nil
	})
	if !intact {
		return
	}
	r.Flag("closed", "1 from a restore or an override until the operator opens the cluster to sites and readers.", closed)
	r.Gauge("backup_age_seconds", "The age of the last backup that was saved, or of the cluster if there is none. It is 0 at level 0.", backupAge.Seconds())
	for name, s := range silences {
		r := r.With("exchange", name)
		r.Gauge("exchange_idle_seconds", "The time on the ledger's clock since the last receipt, or 0 if no site is expected to upload.", s.Idle.Seconds())
		r.Flag("exchange_silent", "1 while that is more than four periods of a generation.", s.Whole)
		r.Gauge("generation_overdue_seconds", "How far the generation is past its period, once it has lasted three because too few sites upload. Otherwise 0.", overdueBy[name].Seconds())
		r.Gauge("regions_silent", "Regions that have had no receipt for as many periods as the staleness bound, while others upload.", float64(len(s.Regions)))
	}
}

func (a *API) noteBackup(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var saved wire.SavedBackup
	if err := readJSON(w, r, maxSiteBody, &saved); err != nil {
		return err
	}
	return noContent(w, a.node.NoteBackup(c, saved))
}

package api

import (
	"net/http"

	"github.com/lanternway/logitx/internal/node"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

// reportAttention gives the metrics of silent sites and of an overdue generation.
func (e *exchangeSummary) reportAttention(r metrics.Report) {
	r.Gauge("exchange_idle_seconds", "The time on the ledger's clock since the last receipt, or 0 if no site is expected to upload.", e.silence.Idle.Seconds())
	r.Flag("exchange_silent", "1 while that is more than four periods of a generation.", e.silence.Whole)
	r.Gauge("generation_overdue_seconds", "How far the generation is past its period, once it has lasted three because too few sites upload. Otherwise 0.", e.overdueBy.Seconds())
	r.Gauge("regions_silent", "Regions that have had no receipt for as many periods as the staleness bound, while others upload.", float64(len(e.silence.Regions)))
}

func (a *API) noteBackup(w http.ResponseWriter, r *http.Request, c node.Caller) error {
	var saved wire.SavedBackup
	if err := readJSON(w, r, maxSiteBody, &saved); err != nil {
		return err
	}
	return noContent(w, a.node.NoteBackup(c, saved))
}

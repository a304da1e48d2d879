package api

import (
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

// exchangeSummary is what the metrics take from the state for one exchange.
type exchangeSummary struct {
	name                            string
	generation, sites, calibrations int
	totals                          *exchange.Totals
	figures                         wire.Quality
	silence                         exchange.Silence
	overdueBy                       time.Duration
}

// reportExchanges gives the metrics that follow from the ledger, and so outlast a restart. They share one pass over the sites.
func (a *API) reportExchanges(r metrics.Report) {
	var exchanges []exchangeSummary
	var backupAge time.Duration
	var intact, closed bool
	exchange.WithTotals(a.node.Machine.View, func(s *exchange.State, totals exchange.AllTotals) {
		for _, e := range s.Existing() {
			t := totals[e.ID]
			exchanges = append(exchanges, exchangeSummary{
				name: e.Name, generation: int(e.Generation), sites: len(e.Sites), calibrations: e.KeptCalibrations(),
				totals: t, figures: wording.Figures(e, t), silence: e.Silence(t), overdueBy: e.Overdue(t).By,
			})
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
	for _, e := range exchanges {
		r := r.With("exchange", e.name)
		r.Gauge("generation", "The exchange's clock.", float64(e.generation))
		r.Gauge("sites", "Sites ever enrolled.", float64(e.sites))
		r.Gauge("sites_near_quota", "Sites that have used 90% of their quota or more.", float64(len(e.totals.NearQuota)))
		r.Gauge("archived_receipts", "Replaced receipts that are still remembered.", float64(e.totals.ArchivedReceipts))
		r.Gauge("calibrations", "Calibrations that are kept, because a score or a list that can be read names them.", float64(e.calibrations))
		e.reportAttention(r)
		e.reportQuality(r)
	}
}

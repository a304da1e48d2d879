package api

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

// reportQuality gives what the ledger has of each exchange's quality, so every node reports the same.
//
// The monitoring port needs no token, and an AUROC follows from the validation labels. Sites must not be able to reach
// that port. In case one can, the figures name no site and are rounded to three places.
func (a *API) reportQuality(r metrics.Report) {
	type summary struct {
		name     string
		figures  wire.Quality
		warned   int
		warnings map[wire.WarningKind]int
	}
	var exchanges []summary
	a.node.Machine.View(func(s *exchange.State) {
		for _, e := range s.Existing() {
			names, warnings := wording.WarnedSites(e)
			exchanges = append(exchanges, summary{e.Name, wording.Figures(e), len(names), warnings})
		}
		if s.CheckIntact() != nil {
			exchanges = nil
		}
	})
	for _, e := range exchanges {
		r := r.With("exchange", e.name)
		r.Gauge("sites_with_warnings", "Sites whose predictions need attention.", float64(e.warned))
		for _, kind := range wire.SiteWarningKinds() {
			r.With("kind", string(kind)).Gauge("site_warnings", "Sites that have each kind of warning.", float64(e.warnings[kind]))
		}
		for _, kind := range wire.ExchangeWarningKinds() {
			given := slices.Contains(e.figures.WarningKinds, kind)
			r.With("kind", string(kind)).Flag("consensus_warnings", "1 if the exchange as a whole has this kind of warning.", given)
		}
		auroc := func(r metrics.Report, name, help string, value *float64) {
			if value != nil { // one NaN would make NaN of every average over it, and silence the alerts
				r.Gauge(name, help, math.Round(*value*1000)/1000)
			}
		}
		auroc(r, "validation_auroc", "The consensus's AUROC on the validation set, as a mean over classes.", e.figures.ValidationAUROC)
		auroc(r, "best_site_auroc", "The same for the best single site.", e.figures.BestSiteAUROC)
		for _, class := range e.figures.Classes {
			r := r.With("class", class.Class)
			auroc(r, "class_validation_auroc", "The consensus's AUROC on the validation set in one class.", class.ValidationAUROC)
			auroc(r, "class_best_site_auroc", "The same for the best single site in that class.", class.BestSiteAUROC)
		}
	}
}

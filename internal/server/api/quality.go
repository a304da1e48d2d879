package api

import (
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/server/metrics"
	"github.com/lanternway/logitx/internal/wire"
)

// reportQuality gives what the ledger has of an exchange's quality, so every node reports the same.
//
// The monitoring port needs no token, and an AUROC follows from the validation labels. Sites must not be able to reach
// that port. In case one can, the figures name no site and are rounded to three places.
func (e *exchangeSummary) reportQuality(r metrics.Report) {
	r.Gauge("sites_with_warnings", "Sites whose predictions need attention.", float64(len(e.totals.Warned)))
	for _, kind := range wire.SiteWarningKinds() {
		r.With("kind", string(kind)).Gauge("site_warnings", "Sites that have each kind of warning.", float64(e.totals.Warnings[kind]))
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

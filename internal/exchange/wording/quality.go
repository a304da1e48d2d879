// Package wording puts the quality of an exchange, and the standing of its sites, into words and figures. It only reads
// the state, and no rule can call it. The words are not saved, so a release may change them without a new level.
package wording

import (
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// adviseShiftThousandths is the shift by a calibration, in thousandths of a logit, that is worth a word.
	adviseShiftThousandths = 1200
	// The consensus is warned about if it is fallAUROC below its best of the last fallPoints points of the trend,
	// or trailAUROC below the best single site.
	fallAUROC  = 0.02
	fallPoints = 8
	trailAUROC = 0.03
	// One class is warned about if it is classTrailAUROC below its best site, and further than luck would explain.
	classTrailAUROC = 0.05
	// A model whose mean AUROC is under flippedAUROC knows the classes, and ranks their items backwards.
	flippedAUROC = 0.4
)

// Quality tells an administrator how good the consensus is, and which sites need attention.
func Quality(e *exchange.Exchange) wire.Quality {
	var q wire.Quality
	AddQuality(e, &q, new(exchange.Totals), exchange.AllSites)
	return q
}

// AddQuality is Quality for a stretch of the sites, which it also adds to t. The last stretch brings all that is said of the whole exchange.
func AddQuality(e *exchange.Exchange, q *wire.Quality, t *exchange.Totals, of exchange.Stretch) {
	t.Add(e, of)
	for id := range e.SitesIn(of) {
		if site := e.TestedSite(uint32(id)); site.Active() || len(site.WarningKinds()) > 0 {
			q.Sites = append(q.Sites, siteQuality(e, uint32(id)))
		}
	}
	if sites := q.Sites; of.To >= len(e.Sites) {
		if *q = consensusQuality(e, t); sites != nil {
			q.Sites = sites
		}
	}
}

func consensusQuality(e *exchange.Exchange, t *exchange.Totals) wire.Quality {
	q := Figures(e, t)
	e.DescribeAudit(&q)
	if e.HasValidationSet() {
		q.Measured = t.Measured
	}
	for _, point := range e.Trend.Points {
		q.Trend = append(q.Trend, wire.QualityPoint{
			Generation: point.Generation, ValidationAUROC: prediction.MeanAUROC(point.Consensus), BestSiteAUROC: point.BestOverall.Fraction(),
			ClassAUROCs: prediction.Fractions(point.Consensus), BestSiteClassAUROCs: prediction.Fractions(point.Best),
		})
	}
	return q
}

// Figures is the part of Quality that is cheap: the newest AUROCs, and the warnings about the exchange.
func Figures(e *exchange.Exchange, t *exchange.Totals) wire.Quality {
	e.TestQuality()
	q := wire.Quality{
		Generation: e.Clock(), ValidationItems: uint32(e.ValidationShape().Items),
		Trend: []wire.QualityPoint{}, Warnings: []string{}, WarningKinds: []wire.WarningKind{}, Sites: []wire.SiteQuality{},
	}
	for class, name := range e.Classes {
		positives, _ := e.ValidationCases(class)
		q.Classes = append(q.Classes, wire.ClassQuality{Class: name, ValidationPositives: uint32(positives), WarningKinds: []wire.WarningKind{}})
	}
	if e.LabelsFitNobody() {
		warnOfLabels(e, &q)
	} else {
		warnOfDoubtedColumns(e, t, &q)
	}
	warnOfAuditLabels(e, &q)
	if len(e.Trend.Points) > 0 {
		addAUROCs(e, &q)
		warnOfMeanAUROC(e, &q)
		warnOfClassesBehind(e, t, &q)
	}
	warnOfYieldedClasses(e, &q)
	warnOfUncalibratedClasses(e, &q)
	warnOfGroupsThatDisagree(t, &q)
	warnOfHeldGeneration(e, t, &q)
	return q
}

func addAUROCs(e *exchange.Exchange, q *wire.Quality) {
	newest := &e.Trend.Points[len(e.Trend.Points)-1]
	best := func(auroc prediction.AUROC, place int) (*float64, string) {
		if auroc == prediction.NoAUROC {
			return nil, ""
		}
		return auroc.Fraction(), e.TestedName(e.Trend.BestSites[place])
	}
	q.ValidationAUROC = prediction.MeanAUROC(newest.Consensus)
	q.BestSiteAUROC, q.BestSite = best(newest.BestOverall, len(e.Classes))
	for i := range q.Classes {
		class := &q.Classes[i]
		class.ValidationAUROC = newest.Consensus[i].Fraction()
		class.BestSiteAUROC, class.BestSite = best(newest.Best[i], i)
	}
}

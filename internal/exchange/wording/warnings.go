package wording

import (
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

func warn(q *wire.Quality, kind wire.WarningKind, format string, args ...any) {
	q.WarningKinds = append(q.WarningKinds, kind)
	q.Warnings = append(q.Warnings, fmt.Sprintf(format, args...))
}

func warnOfDoubtedColumns(e *exchange.Exchange, t *exchange.Totals, q *wire.Quality) {
	if names := e.DoubtedColumns(t); len(names) > 0 {
		warn(q, wire.WarnLabelsFitNobody, "No model is better than a guess on the validation labels of %s, so check those columns, and give the right ones to "+
			"\"logitx exchange replace-validation\". Meanwhile uploads are only shifted there, and not scaled.", exchange.FirstFew(names))
	}
}

func warnOfAuditLabels(e *exchange.Exchange, q *wire.Quality) {
	if names := e.DoubtedAuditClasses(); len(names) > 0 {
		warn(q, wire.WarnAuditFitsNobody, "The audit's labels of %s have passed no test, so they mute nobody and protect nothing. "+
			"Check the order of the table's rows and columns, and give all of its labels to \"logitx exchange audit load\" again, in one file. "+
			"To begin with a new table, run \"logitx exchange audit clear\" first.", exchange.FirstFew(names))
	}
}

func warnOfLabels(e *exchange.Exchange, q *wire.Quality) {
	meanwhile := "Meanwhile new uploads count as they are, without calibration or quality weights."
	if !e.DistrustsLabels() {
		meanwhile = "Meanwhile the calibrations flatten the published labels."
	}
	warn(q, wire.WarnLabelsFitNobody, "No model is better than a guess on the validation set, so its labels are probably in another order than its items. "+
		"Give them to \"logitx exchange replace-validation\" as a table, which is joined by file name. %s", meanwhile)
}

func warnOfMeanAUROC(e *exchange.Exchange, q *wire.Quality) {
	if q.ValidationAUROC == nil {
		return
	}
	// Within a generation the figures are replaced, so a fall shows only against earlier generations.
	points := e.Trend.Points
	newest := len(points) - 1
	for _, earlier := range points[max(newest-fallPoints, 0):newest] {
		if fall := fallSince(earlier.Consensus, points[newest].Consensus); fall > fallAUROC {
			warn(q, wire.WarnFell, "The consensus's AUROC on the validation set has fallen by %.3f since generation %d. "+
				"Check whether a hospital has left, or has a warning.", fall, earlier.Generation)
			break
		}
	}
	if q.BestSiteAUROC != nil && *q.BestSiteAUROC > *q.ValidationAUROC+trailAUROC {
		warn(q, wire.WarnBehindBestSite, "The consensus's AUROC on the validation set is %.3f, and site %s alone has %.3f. "+
			"Most of the voices are weaker than that site: check their models, and that it has not trained on the validation items.",
			*q.ValidationAUROC, q.BestSite, *q.BestSiteAUROC)
	}
}

func warnOfClassesBehind(e *exchange.Exchange, t *exchange.Totals, q *wire.Quality) {
	var phrases []string
	for i := range q.Classes {
		c := &q.Classes[i]
		if c.ValidationAUROC == nil || c.BestSiteAUROC == nil {
			continue
		}
		consensus, best := *c.ValidationAUROC, *c.BestSiteAUROC
		_, labelled := e.ValidationCases(i)
		luck := leadByLuck((consensus+best)/2, c.ValidationPositives, uint32(labelled)-c.ValidationPositives, max(t.WithPredictions, 1))
		if best-consensus > max(classTrailAUROC, luck) {
			c.WarningKinds = append(c.WarningKinds, wire.WarnClassBehind)
			phrases = append(phrases, fmt.Sprintf("%s (%.3f, where %s alone has %.3f)", c.Class, consensus, c.BestSite, best))
		}
	}
	if len(phrases) > 0 {
		warn(q, wire.WarnClassBehind, "The consensus is clearly worse than the best site in %s. That is more than chance would explain with so many cases. "+
			"Check the other sites' models there; one that cannot tell a class should abstain from it.", exchange.FirstFew(phrases))
	}
}

// leadByLuck is how far the best of so many sites may be ahead of a consensus that is as good as any of them.
// The standard error of an AUROC is that of Hanley and McNeil (1982). The highest of n draws is seldom more than
// sqrt(2 ln n) standard errors above their mean, and one more allows for the luck of the consensus itself.
func leadByLuck(auroc float64, positives, negatives uint32, sites int) float64 {
	p, n := float64(positives), float64(negatives)
	twoPositives := auroc/(2-auroc) - auroc*auroc
	twoNegatives := 2*auroc*auroc/(1+auroc) - auroc*auroc
	standardError := math.Sqrt((auroc*(1-auroc) + (p-1)*twoPositives + (n-1)*twoNegatives) / (p * n))
	return (1 + math.Sqrt(2*math.Log(float64(sites)))) * standardError
}

func warnOfYieldedClasses(e *exchange.Exchange, q *wire.Quality) {
	for _, site := range e.Hospitals() {
		if !site.Active() {
			continue
		}
		score := e.ScoreOf(site, wire.MaxRevision)
		if score == nil {
			continue
		}
		for class := range q.Classes {
			if score.Answers(class) {
				q.Classes[class].Hospitals++
			}
		}
		for _, class := range e.YieldedClasses(site, score) {
			q.Classes[class].YieldingHospitals++
		}
	}
	var phrases []string
	for i := range q.Classes {
		c := &q.Classes[i]
		if c.YieldingHospitals > 0 && 2*c.YieldingHospitals >= c.Hospitals {
			c.WarningKinds = append(c.WarningKinds, wire.WarnClassYielded)
			phrases = append(phrases, fmt.Sprintf("%s (%d of %d hospitals)", c.Class, c.YieldingHospitals, c.Hospitals))
		}
	}
	if len(phrases) > 0 {
		warn(q, wire.WarnClassYielded, "Hospitals are no better than a guess in %s, and have yielded to the clinics there. "+
			"Those labels now rest on the clinics, which are easier to break into. Check why the hospitals miss it, and that the clinics really see it.", exchange.FirstFew(phrases))
	}
}

// Where nothing moves the hospitals to one level, they can form two camps, and one further voice chooses between those for each item.
func warnOfUncalibratedClasses(e *exchange.Exchange, q *wire.Quality) {
	wasApart := make([]bool, len(q.Classes))
	for _, site := range e.Hospitals() {
		if !site.Active() {
			continue
		}
		if score := e.ScoreOf(site, wire.MaxRevision); score != nil {
			for _, class := range score.FrozenApart {
				wasApart[class] = true
			}
		}
	}
	var phrases []string
	for i, apart := range e.LogitsApart() {
		c := &q.Classes[i]
		if apart > exchange.FarApartLogits {
			phrases = append(phrases, fmt.Sprintf("%s (%.1f logits)", c.Class, apart))
		} else if wasApart[i] {
			phrases = append(phrases, c.Class+" (by their scores on the earlier validation set)")
		} else {
			continue
		}
		c.WarningKinds = append(c.WarningKinds, wire.WarnClassUncalibrated)
	}
	if len(phrases) > 0 {
		warn(q, wire.WarnClassUncalibrated, "The hospitals lie far apart in %s, where the validation set has too few cases to calibrate them. "+
			"One site can ruin those labels, and the AUROC would not show it. Label more validation items, or have the hospitals that train with pos_weight undo the shift.", exchange.FirstFew(phrases))
	}
}

func warnOfGroupsThatDisagree(t *exchange.Totals, q *wire.Quality) {
	shards := slices.Sorted(slices.Values(t.GroupsDisagreeOn))
	if len(shards) == 0 {
		return
	}
	var phrases []string
	for _, shard := range slices.Compact(shards) {
		phrases = append(phrases, fmt.Sprint("shard ", shard))
	}
	warn(q, wire.WarnGroupsDisagree, "The clinics and the hospitals disagree on %s, and perhaps on others: each group agrees within itself, and the labels follow the hospitals. "+
		"Either the hospitals share an error that the validation set does not show, or the clinics share one or collude. Have somebody read some of those items.", exchange.FirstFew(phrases))
}

// A generation in which nobody has uploaded is left to Silence.
func warnOfHeldGeneration(e *exchange.Exchange, t *exchange.Totals, q *wire.Quality) {
	if o := e.Overdue(t); o.By > 0 && o.Uploaded > 0 {
		warn(q, wire.WarnGenerationHeld, "%s", o.Why)
	}
}

// fallSince is the mean fall of the classes that have an AUROC both times.
func fallSince(earlier, now []prediction.AUROC) float64 {
	var fall, classes float64
	for class := range now {
		if earlier[class] != prediction.NoAUROC && now[class] != prediction.NoAUROC {
			fall += (float64(earlier[class]) - float64(now[class])) / prediction.PerfectAUROC
			classes++
		}
	}
	return fall / max(classes, 1)
}

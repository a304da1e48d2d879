package quality

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

const (
	// The figures are measured again at most every figuresInterval, and only if something that they follow from has changed.
	figuresInterval = 2 * time.Second
	// figuresRest is how many times as long as a measuring took the next one waits, up to longestFiguresInterval.
	figuresRest            = 100
	longestFiguresInterval = 5 * time.Second
)

// Summarise gives what is kept of a model that has just been scored: so many items of its predictions, and its AUROCs.
func Summarise(revision uint64, content wire.Content, labels []byte, calibration *wire.Calibration, keptItems int) *prediction.Predictions {
	classes := len(calibration.Scale)
	predictions, truth := matrix{content.Values(classes), classes}, matrix{labels, classes}
	calibrated := matrix{make([]byte, classes*distinctValues), classes}
	blend.Calibrate(calibrated.values, slices.Repeat(everyValue, classes), classes, calibration)

	p := &prediction.Predictions{Revision: revision, Positives: content.Positives(classes), Values: predictions.thinned(keptItems).values}
	var shift, answered float64
	for class, code := range p.Positives {
		auroc := prediction.NoAUROC
		if code != 0 {
			tally := scoring.TallyOf(truth.row(class), predictions.row(class))
			auroc = talliedAUROC(&tally)
			shift += math.Abs(meanOf(&tally, calibrated.row(class))-meanOf(&tally, everyValue)) / valuesPerLogit
			answered++
		}
		p.AUROCs = append(p.AUROCs, auroc)
	}
	p.ShiftThousandths = thousandths(shift / max(answered, 1))
	return p
}

// everyValue is in rising order.
var everyValue = func() (values []byte) {
	for value := math.MinInt8; value <= math.MaxInt8; value++ {
		values = append(values, byte(value))
	}
	return values
}()

// meanOf gives the mean of the items' values, once each of everyValue has been replaced by its counterpart.
func meanOf(tally *scoring.Tally, counterparts []byte) float64 {
	var sum, items int64
	for rank, value := range counterparts[:distinctValues] {
		negatives, positives, unlabelled := tally.At(rank)
		n := int64(negatives + positives + unlabelled)
		sum += n * int64(int8(value))
		items += n
	}
	return float64(sum) / float64(items)
}

// figuresWatch is what an Inspector remembers of its last measuring of an exchange's figures.
type figuresWatch struct {
	nextAt time.Time
	// cards is what figures, bestSites and skills were measured from. skills has an entry for each card.
	cards     []exchange.Scorecard
	rule      wire.Rule
	figures   exchange.Figures
	bestSites []uint32
	skills    []wire.WarningKind
}

// measureFigures adds to the round's report whatever has changed in all that follows from the validation labels.
func (w *watch) measureFigures(report *exchange.RecordQuality, source Source, e *exchange.Exchange, now time.Time) {
	f := &w.figures
	if now.Before(f.nextAt) {
		return
	}
	began := time.Now()
	var cards []exchange.Scorecard
	var set *exchange.ValidationSet
	var trend exchange.Trend
	var generation uint32
	var rule wire.Rule
	var blameLabels bool
	recorded := map[uint32]exchange.Findings{}
	skills := map[uint32]wire.WarningKind{}
	complete := false
	exchange.InStretches(func(s exchange.Stretch) (sites int) {
		complete = false
		view(source, e, func(e *exchange.Exchange) {
			if set == nil {
				set = e.TestedValidation()
				trend = e.TestedTrend()
				generation = e.Generation
				rule = e.Rule()
				blameLabels = e.LabelsFitNobody()
			}
			if e.Validation != set { // the cards so far are for other labels
				return
			}
			cards = e.AppendScorecards(cards, s)
			for id, site := range e.SitesIn(s) {
				if site.Findings != (exchange.Findings{}) {
					recorded[uint32(id)] = site.Findings
					// A withdrawal takes the card and leaves the score, which the site's later models inherit.
					if blameLabels || site.Revoked && !site.Withdrawn && site.Live == 0 || e.NewestScore(uint32(id)) == nil {
						skills[uint32(id)] = "" // unless it still has a card
					}
				}
			}
			sites, complete = len(e.Sites), true
		})
		return sites
	})
	if !complete {
		return
	}
	if len(cards) == 0 && len(trend.Points) == 0 {
		f.nextAt = now.Add(figuresInterval / 4) // the first score is worth showing soon
		return
	}
	if f.bestSites == nil || rule != f.rule || !slices.EqualFunc(cards, f.cards, sameCard) {
		f.rule = rule
		f.measure(&e.Config, set.Labels, cards)
	}
	f.nextAt = now.Add(min(max(figuresInterval, figuresRest*time.Since(began)), longestFiguresInterval))

	f.figures.Generation = generation
	hasLabels := slices.ContainsFunc(cards, func(card exchange.Scorecard) bool { return card.IsLive })
	if !hasLabels && len(trend.Points) == 0 {
		f.nextAt = now.Add(figuresInterval / 4) // the first upload is worth showing soon
	} else if !f.isEndOf(trend) {
		report.Figures = new(f.figures)
		report.BestSites = f.bestSites
	}
	for i, card := range f.cards {
		if !blameLabels {
			skills[card.Site] = f.skills[i]
		}
	}
	for site, skill := range skills {
		findings, changed := w.changed[site]
		if !changed {
			findings = recorded[site]
		}
		if findings.Skill != skill {
			findings.Skill = skill
			w.changed[site] = findings
		}
	}
}

// sameCard compares the calibrations by their ids, which are never given twice.
func sameCard(a, b exchange.Scorecard) bool {
	return a.Predictions == b.Predictions && a.Suspect == b.Suspect && a.IsLive == b.IsLive &&
		a.Listed.Pool == b.Listed.Pool && a.Listed.Group == b.Listed.Group && a.Listed.Calibration == b.Listed.Calibration &&
		bytes.Equal(a.Listed.Positives, b.Listed.Positives) && bytes.Equal(a.Listed.Quality, b.Listed.Quality)
}

// isEndOf is true if the ledger has these very figures already.
func (f *figuresWatch) isEndOf(trend exchange.Trend) bool {
	if len(trend.Points) == 0 {
		return false
	}
	last := trend.Points[len(trend.Points)-1]
	return last.Generation == f.figures.Generation && last.BestOverall == f.figures.BestOverall &&
		slices.Equal(last.Consensus, f.figures.Consensus) && slices.Equal(last.Best, f.figures.Best) && slices.Equal(trend.BestSites, f.bestSites)
}

func (f *figuresWatch) measure(config *exchange.Config, labels []byte, cards []exchange.Scorecard) {
	classes := len(config.Classes)
	f.cards = cards
	f.skills = judgeSkill(cards, labels)
	f.figures = exchange.Figures{
		Consensus:   consensusAUROCs(config, f.rule, matrix{labels, classes}, cards),
		Best:        slices.Repeat([]prediction.AUROC{prediction.NoAUROC}, classes),
		BestOverall: prediction.NoAUROC,
	}
	f.bestSites = make([]uint32, classes+1)
	consider := func(best *prediction.AUROC, place int, auroc prediction.AUROC, site uint32) {
		if auroc != prediction.NoAUROC && (*best == prediction.NoAUROC || auroc > *best) {
			*best = auroc
			f.bestSites[place] = site
		}
	}
	for i, card := range cards {
		if f.skills[i] == wire.WarnTooGood || card.Suspect {
			continue // it is no standard to hold the consensus to
		}
		aurocs := card.Predictions.AUROCs
		for class, auroc := range aurocs {
			consider(&f.figures.Best[class], class, auroc, card.Site)
		}
		if prediction.AnswersAll(aurocs, f.figures.Consensus) { // or else its mean might be that of the easy classes alone
			consider(&f.figures.BestOverall, classes, encodeAUROC(meanAUROC(aurocs, f.figures.Consensus)), card.Site)
		}
	}
}

// consensusAUROCs measures the consensus of some sites' validation predictions in each class.
func consensusAUROCs(config *exchange.Config, rule wire.Rule, truth matrix, cards []exchange.Scorecard) []prediction.AUROC {
	aurocs := slices.Repeat([]prediction.AUROC{prediction.NoAUROC}, truth.classes)
	for class, labels := range consensusOf(config, rule, truth, cards) {
		if labels != nil {
			aurocs[class] = labelsAUROC(truth.row(class), labels)
		}
	}
	return aurocs
}

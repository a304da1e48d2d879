package exchange

import (
	"bytes"
	"slices"

	"github.com/lanternway/logitx/internal/base/parallel"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/wire"
)

// Appending a class changes no receipt, calibration or version. A receipt has weights for the classes that the exchange had
// when it was issued, and a version has the classes of its shard's last receipt. In a version that has more, a receipt abstains.

// noWeight fills the room that a slot has beyond its receipt's weights. It is neither a positives code nor a quality weight.
const noWeight = 0xFF

// weightsAt gives those of the slot at a place in a page, whose slots each have room for n.
func (p *page) weightsAt(at, n int) []byte {
	room := p.weights[at*n:][:n]
	for n > 0 && room[n-1] == noWeight {
		n--
	}
	return room[:n:n]
}

// appendWidened appends a receipt's weights for so many classes.
func appendWidened(to, weights []byte, classes int) []byte {
	own := len(weights) / 2
	if own >= classes {
		return append(to, weights[:2*classes]...)
	}
	to = append(append(to, weights[:own]...), make([]byte, classes-own)...)
	return append(append(to, weights[own:2*own]...), make([]byte, classes-own)...)
}

// allWeights gives those of seat i for all of the exchange's classes. They may be the shard's own: copy them to keep them.
func (e *Exchange) allWeights(sh *shard, i int) []byte {
	weights := sh.weights(i, 2*len(e.Classes))
	if len(weights) == 2*len(e.Classes) {
		return weights
	}
	return appendWidened(nil, weights, len(e.Classes))
}

// positives gives the receipt's codes, for the classes that it has.
func (r *Row) positives() []byte { return r.Weights[:len(r.Weights)/2] }

// NewestClasses is how many classes a shard's newest version has.
func (e *Exchange) NewestClasses(shard uint32) int {
	e.testVersion(&e.shards[shard])
	return int(e.shards[shard].classes)
}

// widen follows the appending of classes. Every model that has been scored abstains from them, and no validation item has their labels.
func (e *Exchange) widen(before int) {
	classes := len(e.Classes)
	e.widenSlots(before)
	if set := *e.TestedValidation(); e.HasValidationSet() {
		set.Labels = wire.Padded(set.Labels, len(set.Labels)/before*classes, wire.NotLabelled)
		e.saveValidation(&set)
	}
	if e.WithdrawalMarks != nil {
		e.WithdrawalMarks = new(wire.Padded(*e.WithdrawalMarks, classes, 0))
		e.saveProgress()
	}
	e.changeReferenceLoss(func() { e.referenceLoss.judges, e.referenceLoss.thresholds = nil, nil })
	for id := range uint32(len(e.Sites)) {
		site := e.TestedSite(id)
		site.judgeLosses = nil
		e.widenPredictions(id, before)
		if len(site.Scores) == 0 && site.Triage.Serial == 0 && site.Alone.Serial == 0 {
			continue
		}
		site.Scores = slices.Clone(site.Scores) // Changes may share the old list
		for i := range site.Scores {
			site.Scores[i].widen(classes)
		}
		site.Triage.widen(classes)
		site.Alone.widen(classes)
		e.saveSite(id)
	}
	e.widenTrend(before)
	e.keepArchiveCharges(before)
}

// widenSlots gives each slot more room. No row changes, so none is saved again.
func (e *Exchange) widenSlots(before int) {
	had, room := 2*before, 2*len(e.Classes)
	parallel.For(workersFor(e.state.Slots()), len(e.shards), func(_, number int) {
		for i := range e.shards[number].pages {
			p := &e.shards[number].pages[i]
			weights := bytes.Repeat([]byte{noWeight}, cap(p.receipts)*room)[:len(p.receipts)*room]
			for at := range p.receipts {
				copy(weights[at*room:], p.weights[at*had:][:had])
			}
			p.weights = weights
		}
	})
}

func (s *Score) widen(classes int) {
	if !s.Frozen() {
		s.Losses = wire.Padded(s.Losses, classes, scoring.NoLoss)
		return
	}
	for class := len(s.FrozenWeights); class < classes; class++ {
		s.FrozenAbstentions = append(slices.Clip(s.FrozenAbstentions), uint16(class))
	}
	s.FrozenWeights = wire.Padded(s.FrozenWeights, classes, 0)
}

func (s *TriageScore) widen(classes int) {
	if s.Serial != 0 {
		s.AUROCs, s.Best = wire.Padded(s.AUROCs, classes, prediction.NoAUROC), wire.Padded(s.Best, classes, prediction.NoAUROC)
	}
}

func (e *Exchange) widenPredictions(id uint32, before int) {
	site, classes := e.Sites[id], len(e.Classes)
	if e.testedPredictions(site) == nil {
		return
	}
	thinned := func(values []byte, items int) []byte {
		if e.state.Level < wire.Level2 {
			return values
		}
		return prediction.ThinnedAgain(values, before, e.ValidationShape().Items, items)
	}
	narrow := *site.predictions
	narrow.Values = thinned(narrow.Values, e.KeptItems(id))
	p := narrow.Widened(classes)
	p.Earlier = slices.Clone(e.testedEarlier(site))
	for i := range p.Earlier {
		sample := &p.Earlier[i]
		sample.Values = thinned(sample.Values, max(e.earlierItems(id, classes), fewestEarlierItems))
		sample.Values = wire.Padded(sample.Values, len(sample.Values)/len(sample.Positives)*classes, 0)
		sample.Positives = wire.Padded(sample.Positives, classes, 0)
		sample.Bounds.Lowest = wire.Padded(sample.Bounds.Lowest, classes, 0)
		sample.Bounds.Highest = wire.Padded(sample.Bounds.Highest, classes, 0)
		e.state.changes.Samples = append(e.state.changes.Samples, Keyed[prediction.EarlierPredictions]{e.ID, id, *sample})
	}
	e.setPredictions(id, p)
}

func (e *Exchange) widenTrend(before int) {
	trend, classes := e.TestedTrend(), len(e.Classes)
	if len(trend.Points) == 0 && len(trend.Students) == 0 {
		return
	}
	trend.Points, trend.Students = slices.Clone(trend.Points), slices.Clone(trend.Students)
	for i := range trend.Points {
		f := &trend.Points[i]
		f.Consensus, f.Best = wire.Padded(f.Consensus, classes, prediction.NoAUROC), wire.Padded(f.Best, classes, prediction.NoAUROC)
	}
	if len(trend.BestSites) > 0 {
		trend.BestSites = slices.Concat(trend.BestSites[:before], make([]uint32, classes-before), trend.BestSites[before:])
	}
	for i := range trend.Students {
		trend.Students[i].widen(classes)
	}
	e.setTrend(trend)
}

func (e *Exchange) onceHadClasses(count int) bool {
	return slices.Contains(e.ClassCounts, uint32(count))
}

// widenedFit gives a fit that was under way while classes were appended its abstentions from those.
func (e *Exchange) widenedFit(c *RecordScore) *RecordScore {
	if !e.onceHadClasses(len(c.Losses)) {
		return c
	}
	wide, classes := *c, len(e.Classes)
	wide.Scale, wide.Offset = wire.Padded(c.Scale, classes, wire.IdentityScale), wire.Padded(c.Offset, classes, 0)
	wide.Losses = wire.Padded(c.Losses, classes, scoring.NoLoss)
	if c.Predictions != nil {
		wide.Predictions = c.Predictions.Widened(classes)
	}
	return &wide
}

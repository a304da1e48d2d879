package quality

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
)

// This file compares one upload with other sites' uploads of the same shard, its peers.
//
// Nothing in it may depend on the validation labels, or on a calibration, which is fitted to them. A site is told of
// the warnings that follow from these comparisons, and can make as many uploads as it likes to provoke them. Values
// are therefore put on a common scale by the mean and spread of the site's own validation predictions.

const (
	// mostValues bounds the work of one comparison. Larger shards and validation sets are thinned to about this size.
	mostValues = 32 << 10
	// fewestItems is the size below which a shard or a validation set tells us nothing.
	fewestItems = 16
	// leastSpread, in the units of a value, keeps a nearly constant class from having its rounding errors magnified.
	leastSpread = 2.0
	// unit is one standard deviation in the fixed-point arithmetic of measure.
	unit = 1 << 12
	// wildDistance is how far apart two sites' values must be to count as wildly different.
	wildDistance = 4 * unit
	// mostWitnesses bounds the peers that are also compared with each other.
	mostWitnesses = 5
)

// matrix is a model's values for some items, class-major.
type matrix struct {
	values  []byte
	classes int
}

func (m matrix) items() int { return len(m.values) / m.classes }

func (m matrix) row(class int) []byte { return m.values[class*m.items():][:m.items()] }

func (m matrix) thinned(items int) matrix {
	return matrix{prediction.Thinned(m.values, m.classes, items), m.classes}
}

// mostItems is what a matrix of so many classes is thinned to for a comparison.
func mostItems(classes int) int { return max(mostValues/classes, 4*fewestItems) }

// moments are the mean and the standard deviation of one class's values.
type moments struct{ mean, spread float64 }

// deviation is how many standard deviations a value is from the mean, in either direction.
func (m moments) deviation(value byte) float64 {
	return math.Abs(float64(int8(value))-m.mean) / m.spread
}

var ones = slices.Repeat([]byte{1}, 1024)

func momentsOf(row []byte) moments {
	var sum int64
	for some := range slices.Chunk(row, len(ones)) {
		sum += dot(some, ones)
	}
	squares := dot(row, row)
	n := float64(len(row))
	mean := float64(sum) / n
	return moments{mean, math.Sqrt(max(float64(squares)/n-mean*mean, 0))}
}

// A party is one site's side of a comparison.
type party struct {
	exchange.Sampled
	upload matrix
	// validation and scales are set by standardise.
	validation matrix
	scales     []moments
	// uploadScales are the same as scales, unless the party has been excused.
	uploadScales []moments
	excused      bool
	// moments is the cache of uploadMoments.
	moments []moments
}

func (p *party) uploadMoments(class int) moments {
	for len(p.moments) <= class {
		p.moments = append(p.moments, momentsOf(p.upload.row(len(p.moments))))
	}
	return p.moments[class]
}

// answers is false for a class from which the site abstains, or abstained when it was scored.
func (p *party) answers(class int) bool {
	return p.Positives[class] != 0 && (p.scales == nil || p.Predictions.Positives[class] != 0)
}

// predictedItems is how many items of its validation predictions are kept.
func (p *party) predictedItems() int { return len(p.Predictions.Values) / p.upload.classes }

// standardise takes up the party's validation predictions, thinned to the items that all parties have.
func (p *party) standardise(items int) {
	classes := p.upload.classes
	p.validation = matrix{p.Predictions.Values, classes}.thinned(items).thinned(mostItems(classes))
	p.scales = make([]moments, classes)
	for class := range p.scales {
		m := momentsOf(p.validation.row(class))
		p.scales[class] = moments{m.mean, max(m.spread, leastSpread)}
	}
	p.uploadScales = p.scales
}

// excuse is for a peer whose upload is not from its scored model, beside a site whose upload is. Both are standardised.
//
// The peer's model may have moved its logits since, or have grown more confident or less. As far as such a move has taken
// it away from the site, it is undone. What the site itself has moved by still counts.
func (p *party) excuse(site *party) {
	between := func(x, a, b float64) float64 { return min(max(x, min(a, b)), max(a, b)) }
	p.excused = true
	p.uploadScales = make([]moments, len(p.scales))
	for class := range p.scales {
		own, theirs := p.drift(class), site.drift(class)
		upload := p.uploadMoments(class)
		spread := max(upload.spread, leastSpread) / between(theirs.spread, 1, own.spread)
		p.uploadScales[class] = moments{upload.mean - spread*between(theirs.mean, 0, own.mean), spread}
	}
}

// drift gives the moments of a class of the upload on the scale of the validation predictions, on which those have 0 and 1.
func (p *party) drift(class int) moments {
	upload, scale := p.uploadMoments(class), p.scales[class]
	return moments{(upload.mean - scale.mean) / scale.spread, max(upload.spread, leastSpread) / scale.spread}
}

// sharedClasses lists the classes that both parties answer.
func sharedClasses(a, b *party) []int {
	var shared []int
	for class := range a.upload.classes {
		if a.answers(class) && b.answers(class) {
			shared = append(shared, class)
		}
	}
	return shared
}

// A gap says how far apart two parties are, in one class or over all of them.
type gap struct {
	// mean is in standard deviations. variation is the spread of the items' gaps, over their mean.
	mean, variation float64
	// wild is the share of the items on which the two are wildly different. It is set only for one class.
	wild float64
	// unheardOf is the share on which they are, and the first party's value is outside its bounds, if it has any.
	unheardOf float64
}

// newGap takes the sum of the items' gaps and of their squares, in units.
func newGap(sum, squares float64, items int) gap {
	// Two sites may run the very same model. The floor keeps their ratio at 1, and not at one rounding error over another.
	const leastGap = 0.05
	mean := sum / float64(items)
	spread := math.Sqrt(max(squares/float64(items)-mean*mean, 0))
	mean = max(mean, leastGap*unit)
	return gap{mean: mean / unit, variation: spread / mean}
}

// A distance has the gaps between two parties on one set of items.
type distance struct {
	overall gap
	// byClass is unset for a class that they do not share.
	byClass []gap
}

// reusableGaps spare the leader a fifth of its garbage in a storm.
var reusableGaps = sync.Pool{New: func() any { return new([]int64) }}

// measure finds the distance between two parties, on their shard or on the validation set.
func measure(a, b *party, onShard bool, shared []int) distance {
	x, y := a.validation, b.validation
	if onShard {
		x, y = a.upload, b.upload
	}
	d := distance{byClass: make([]gap, x.classes)}
	memory := reusableGaps.Get().(*[]int64)
	defer reusableGaps.Put(memory)
	*memory = append((*memory)[:0], make([]int64, x.items())...)
	byItem := *memory
	for _, class := range shared {
		sa, sb := a.scales[class], b.scales[class]
		if onShard {
			sa, sb = a.uploadScales[class], b.uploadScales[class]
		}
		// A peer's new model may have become sure of items that the site still misses.
		isToBlame := func(i int) bool {
			return !onShard || a.excused || !b.excused || sa.deviation(x.row(class)[i]) > sb.deviation(y.row(class)[i])
		}
		gainA, gainB := int64(unit/sa.spread), int64(unit/sb.spread)
		shift := int64(float64(gainA)*sa.mean - float64(gainB)*sb.mean)
		rowA, rowB := x.row(class)[:len(byItem)], y.row(class)[:len(byItem)]
		r := ruler{gainA, gainB, shift}
		sum, squares, farthest := r.addDistances(byItem, rowA, rowB)
		var wild, unheardOf int64
		for i := 0; farthest > wildDistance && i < len(byItem); i++ {
			if r.distance(rowA[i], rowB[i]) > wildDistance && isToBlame(i) {
				wild++
				if b, z := a.Predictions.Bounds, int8(rowA[i]); b.Items > 0 && (z < int8(b.Lowest[class]) || z > int8(b.Highest[class])) {
					unheardOf++
				}
			}
		}
		d.byClass[class] = newGap(float64(sum), float64(squares), len(byItem))
		d.byClass[class].wild = float64(wild) / float64(len(byItem))
		d.byClass[class].unheardOf = float64(unheardOf) / float64(len(byItem))
	}
	var sum, squares float64
	for _, total := range byItem {
		apart := float64(total) / float64(len(shared))
		sum += apart
		squares += apart * apart
	}
	d.overall = newGap(sum, squares, len(byItem))
	return d
}

// correlation is that of two uploads, as a mean over the classes that both answer. A constant class counts as 0.
func correlation(a, b *party) (mean float64, ok bool) {
	shared := sharedClasses(a, b)
	for _, class := range shared {
		mean += classCorrelation(a, class, b, class) / float64(len(shared))
	}
	return mean, len(shared) > 0
}

// classCorrelation is that of one class of a's upload with one of b's, or 0 if either is constant.
func classCorrelation(a *party, ofA int, b *party, ofB int) float64 {
	mx, my := a.uploadMoments(ofA), b.uploadMoments(ofB)
	if mx.spread == 0 || my.spread == 0 {
		return 0
	}
	x := a.upload.row(ofA)
	products := dot(x, b.upload.row(ofB))
	return (float64(products)/float64(len(x)) - mx.mean*my.mean) / (mx.spread * my.spread)
}

// probabilities has the probability that each value stands for, indexed by the value as a byte.
var probabilities = func() (table [256]float64) {
	for value := range table {
		table[value] = 1 / (1 + math.Exp(-float64(int8(value))/valuesPerLogit))
	}
	return table
}()

const valuesPerLogit = 8

// offset is how many logits apart the prevalences are that two uploads imply, in the median class. The mean of the
// logits themselves would also differ between a confident model and a cautious one. And a mean over the classes
// would take a model that has never seen one of them for a shifted one.
func offset(a, b *party) (logits float64, ok bool) {
	logOdds := func(row []byte) float64 {
		// Below this, a prevalence that is ten times as high makes no difference to anyone.
		const negligible = 0.001
		var p float64
		for _, value := range row {
			p += probabilities[value]
		}
		p = min(max(p/float64(len(row)), negligible), 1-negligible)
		return math.Log(p / (1 - p))
	}
	var shifts []float64
	for _, class := range sharedClasses(a, b) {
		shifts = append(shifts, logOdds(a.upload.row(class))-logOdds(b.upload.row(class)))
	}
	return max(lowerMedian(shifts), -upperMedian(shifts), 0), len(shifts) > 0
}

// A basis says how much a site's validation predictions tell us about one of its uploads.
// The numbers are saved, in exchange.Fault.
type basis int

const (
	// basisNone means that the site, or too many of its peers, have no validation predictions.
	basisNone basis = iota
	// basisLaterModel means that the predictions are of a later model than the upload. It may be a far better one.
	basisLaterModel
	// basisNeverScored is basisLaterModel for an upload whose own model inherited its score, and so never stood a test.
	basisNeverScored
	// basisOtherModels means that the upload's model has inherited its score, and that the peers' predictions are of later models than their uploads.
	basisOtherModels
	// basisInherited means that the upload's model has inherited its score, and that no peer's upload is older than its predictions.
	basisInherited
	// basisOwnModel means that the site's upload and predictions are from one model, and that too few peers' are.
	basisOwnModel
	// basisSameModels means that every party's upload and predictions are from one model.
	basisSameModels
)

// A comparison is what one upload, or several together, look like beside their peers. Each figure is the one that
// more than half of the peers bear out, so a minority of broken or lying peers cannot raise it.
type comparison struct {
	basis   basis
	uploads int
	// items and classes count what was compared of the uploads, and validationItems of the predictions.
	items, classes, validationItems int
	// boundedItems counts the predictions that the site's bounds are of, if only a sample of them has been kept.
	boundedItems int

	// doubtful is true if the peers were few, or at odds with each other. More of them might show a fault that these hide.
	doubtful bool
	// borneOutByFellows is true if the upload agrees with those of its own kind of site, which are at odds with the peers too.
	borneOutByFellows bool
	// mayBeBehind is true of a clinic under basisOwnModel that is like its model, and whose fellows do not find fault with it. Its
	// peers may all have learnt something since their scores that it has not, which is usual for a clinic that has been offline.
	mayBeBehind bool
	// unlikeItsModel is true under basisOwnModel if a class that disagrees with the peers is at odds with the site's own
	// predictions too. Nothing that the peers have learnt explains that.
	unlikeItsModel bool

	// overall and byClass are unset with basisNone. So is a class that too few peers answer.
	overall excess
	byClass []excess

	// correlation is the upload's with its peers, and peerCorrelation theirs with each other. They are unset with
	// basisSameModels, where the ratio shows all that they would, and the latter also if the former is plainly high enough.
	correlation, peerCorrelation float64
	// offset is that from the other hospitals. It is set only for a hospital that has no validation predictions.
	offset    float64
	hasOffset bool
	// misfit is the class that is most plainly out of its place. Only those in placesJudged can be.
	misfit       misfit
	placesJudged []int
	// withoutPeers lists the classes that neither the peers nor the fellows could judge.
	withoutPeers []int
}

// fewestPeers is 2, because if two sites disagree, nothing says which of them is wrong.
const fewestPeers = 2

// compare compares an upload with its peers. ok is false if that cannot tell us anything.
func compare(own *party, peers []*party) (c comparison, ok bool) {
	c = comparison{uploads: 1, items: own.upload.items()}
	for class := range own.upload.classes {
		if own.answers(class) {
			c.classes++
		}
	}
	if c.items < fewestItems {
		return c, false
	}
	if own.Hospital && own.Predictions == nil {
		hospitals := slices.DeleteFunc(slices.Clone(peers), func(p *party) bool { return !p.Hospital || p.Predictions != nil })
		offsets := against(own, hospitals, offset)
		c.offset = lowerMedian(offsets)
		c.doubtful = slices.ContainsFunc(offsets, func(offset float64) bool { return offset > leastOffset })
		c.hasOffset = len(offsets) > 0
		ok = c.hasOffset
	}
	c.misfit, c.placesJudged = findMisfit(own, peers)
	c.basis, peers = chooseBasis(own, peers)
	c.doubtful = c.doubtful || len(peers) <= fewestPeers
	if c.basis != basisNone && !c.measureExcess(own, peers) {
		return c, false
	}
	if c.basis == basisSameModels {
		if c.misfit.evidence > float64(screening) {
			// If the predictions are in order then some uploads are unlike their model, and only the ratios can say whose.
			var others []*party
			for _, peer := range peers {
				others = append(others, &party{Sampled: peer.Sampled, upload: peer.validation})
			}
			inPredictions, _ := findMisfit(&party{Sampled: own.Sampled, upload: own.validation}, others)
			c.misfit.evidence = min(c.misfit.evidence, inPredictions.evidence*max(1, misfitBar(own.validation.items())/misfitBar(own.upload.items())))
		}
		return c, true
	}
	correlations := against(own, peers, correlation)
	if len(correlations) < fewestPeers {
		return c, ok
	}
	c.correlation = upperMedian(correlations)
	if c.correlation < mostCorrelation/float64(screening) { // or else no agreement among the peers could make it a fault
		c.peerCorrelation = peerCorrelation(peers)
		c.doubtful = true
	}
	return c, true
}

// chooseBasis finds the best basis for a comparison, and the peers that it can use.
func chooseBasis(own *party, peers []*party) (basis, []*party) {
	if own.Predictions == nil || own.predictedItems() < fewestItems {
		return basisNone, peers
	}
	var scored, notOlder, same []*party
	for _, p := range peers {
		// A peer's predictions must be thinned to the very items that the site's have.
		if p.Predictions != nil && prediction.CanThin(p.ValidationItems, p.predictedItems(), own.predictedItems()) {
			scored = append(scored, p)
			if p.Revision >= p.Predictions.Revision {
				notOlder = append(notOlder, p)
			}
			if p.SameModel() {
				same = append(same, p)
			}
		}
	}
	switch {
	case len(scored) < fewestPeers:
		return basisNone, peers
	case own.Revision < own.Predictions.Revision && own.Inherited && len(notOlder) >= fewestPeers:
		return basisNeverScored, notOlder
	case own.Revision < own.Predictions.Revision:
		return basisLaterModel, scored
	case own.SameModel() && len(same) >= fewestPeers:
		return basisSameModels, same
	case own.SameModel():
		return basisOwnModel, scored
	case len(notOlder) >= fewestPeers:
		return basisInherited, notOlder
	}
	return basisOtherModels, scored
}

// An excess compares a gap on a shard with the same parties' gap on the validation set.
type excess struct {
	// ratio is the first over the second, and variation is that of the second.
	ratio, variation float64
	// wild and expectedWild are the shares of wild values in each.
	wild, expectedWild float64
	// unheardOf is the shard's share of wild values that are outside the site's bounds.
	unheardOf float64
}

// excesses gathers those of several pairs of parties.
type excesses struct {
	overall []excess
	byClass [][]excess
}

// add measures two parties on their shard and on the validation set, unless they share no class.
func (e *excesses) add(a, b *party) {
	shared := sharedClasses(a, b)
	if len(shared) == 0 {
		return
	}
	uploads, validation := measure(a, b, true, shared), measure(a, b, false, shared)
	between := func(shard, validation gap) excess {
		return excess{ratio: shard.mean / validation.mean, variation: validation.variation, wild: shard.wild, expectedWild: validation.wild, unheardOf: shard.unheardOf}
	}
	e.overall = append(e.overall, between(uploads.overall, validation.overall))
	for _, class := range shared {
		e.byClass[class] = append(e.byClass[class], between(uploads.byClass[class], validation.byClass[class]))
	}
}

// columns gives each figure of some excesses as a list of its own.
func columns(of []excess) (ratios, variations, wild, expectedWild []float64) {
	for _, e := range of {
		ratios = append(ratios, e.ratio)
		variations = append(variations, e.variation)
		wild = append(wild, e.wild)
		expectedWild = append(expectedWild, e.expectedWild)
	}
	return ratios, variations, wild, expectedWild
}

// borneOut is the excess that more than half of the peers bear out. It is unset if they are too few.
func borneOut(byPeer []excess) excess {
	if len(byPeer) < fewestPeers {
		return excess{}
	}
	ratios, variations, wild, expectedWild := columns(byPeer)
	var unheardOf []float64
	for _, e := range byPeer {
		unheardOf = append(unheardOf, e.unheardOf)
	}
	return excess{
		ratio: lowerMedian(ratios), variation: upperMedian(variations),
		wild: lowerMedian(wild), expectedWild: upperMedian(expectedWild), unheardOf: lowerMedian(unheardOf),
	}
}

// discount allows for a shard on which even the peers that agree best are further apart than on the validation set.
// Its items may be of another kind, or most of the peers may be broken. The site is to blame for neither.
func (e *excess) discount(amongPeers []excess) {
	ratios, _, wild, _ := columns(amongPeers)
	e.ratio /= max(lowerQuartile(ratios), 1)
	e.expectedWild = max(e.expectedWild, lowerQuartile(wild))
}

// measureExcess fills in the figures that need validation predictions, unless too few peers share a class with own.
func (c *comparison) measureExcess(own *party, peers []*party) bool {
	classes := own.upload.classes
	items := len(own.Predictions.Values) / classes
	own.standardise(items)
	c.validationItems, c.boundedItems = own.validation.items(), own.Predictions.Bounds.Items

	byPeer := excesses{byClass: make([][]excess, classes)}
	for _, peer := range peers {
		peer.standardise(items)
		if c.basis == basisOwnModel && !peer.SameModel() {
			peer.excuse(own)
		}
		byPeer.add(own, peer)
	}
	if len(byPeer.overall) < fewestPeers {
		return false
	}
	c.overall = borneOut(byPeer.overall)
	for _, ofClass := range byPeer.byClass {
		c.byClass = append(c.byClass, borneOut(ofClass))
	}
	if len(c.faults(screening)) == 0 {
		return true // most uploads are plainly sound, and the rest of this would double their cost
	}

	c.doubtful = true
	amongPeers := excesses{byClass: make([][]excess, classes)}
	eachPairOfWitnesses(peers, amongPeers.add)
	c.overall.discount(amongPeers.overall)
	for class := range c.byClass {
		c.byClass[class].discount(amongPeers.byClass[class])
	}
	for class, e := range c.byClass {
		if c.basis == basisOwnModel && c.exceeds(e, leastClassRatio, screening) && c.isOutOfOrder(class, own, peers) {
			c.unlikeItsModel = true
		}
	}
	return true
}

// isOutOfOrder says whether a class of an upload goes neither with the peers' nor, as it did in the predictions, with the site's other classes.
// Either alone can be honest. The peers may have learnt something new, and on a shard of another kind classes go together differently.
func (c *comparison) isOutOfOrder(class int, own *party, peers []*party) bool {
	withPeers := upperMedian(against(own, peers, func(_, peer *party) (float64, bool) {
		return classCorrelation(own, class, peer, class), peer.answers(class)
	}))
	usual := upperMedian(against(own, peers, func(_, peer *party) (float64, bool) { return peer.change(class), peer.answers(class) }))
	standardError := math.Sqrt(1/float64(c.items) + 1/float64(c.validationItems))
	return withPeers < mostCorrelation/float64(screening) && own.change(class)-usual > max(leastChange, changeErrors*standardError)
}

// change is the most by which a class's correlation with another of the party's own differs between its upload and its
// predictions. A class that is nearly constant in either is left out, since its correlations are those of rounding errors.
func (p *party) change(class int) (most float64) {
	scored := &party{upload: p.validation}
	varies := func(class int) bool {
		return p.answers(class) && min(p.uploadMoments(class).spread, scored.uploadMoments(class).spread) >= leastSpread
	}
	for other := range p.upload.classes {
		if other != class && varies(class) && varies(other) {
			most = max(most, math.Abs(classCorrelation(p, class, p, other)-classCorrelation(scored, class, scored, other)))
		}
	}
	return most
}

// eachPairOfWitnesses visits each pair among the first few peers.
func eachPairOfWitnesses(peers []*party, visit func(a, b *party)) {
	for i, a := range peers[:min(len(peers), mostWitnesses)] {
		for _, b := range peers[:i] {
			visit(a, b)
		}
	}
}

// A figure is a measure of two parties. ok is false if they share no class.
type figure func(a, b *party) (value float64, ok bool)

// against gives a figure of own with each peer.
func against(own *party, peers []*party, of figure) []float64 {
	var values []float64
	for _, peer := range peers {
		if value, ok := of(own, peer); ok {
			values = append(values, value)
		}
	}
	return values
}

// peerCorrelation is that of the pairs of peers which agree best.
func peerCorrelation(peers []*party) float64 {
	var correlations []float64
	eachPairOfWitnesses(peers, func(a, b *party) {
		if value, ok := correlation(a, b); ok {
			correlations = append(correlations, value)
		}
	})
	return upperQuartile(correlations)
}

// These four sort their argument, and give 0 if it is empty.

func lowerQuartile(values []float64) float64 { return ranked(values, (len(values)-1)/4) }
func lowerMedian(values []float64) float64   { return ranked(values, (len(values)-1)/2) }
func upperMedian(values []float64) float64   { return ranked(values, len(values)/2) }
func upperQuartile(values []float64) float64 { return ranked(values, len(values)*3/4) }

func ranked(values []float64, rank int) float64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[rank]
}

// pool combines comparisons that are alike in their basis and in borneOutByFellows. There must be one at least.
func pool(comparisons []comparison) comparison {
	first := comparisons[0]
	pooled := comparison{
		basis: first.basis, classes: first.classes, validationItems: first.validationItems, boundedItems: first.boundedItems,
		borneOutByFellows: first.borneOutByFellows, byClass: make([]excess, len(first.byClass)),
	}
	n := float64(len(comparisons))
	var offsets []float64
	var misfits []misfit
	for _, c := range comparisons {
		pooled.uploads++
		pooled.doubtful = pooled.doubtful || c.doubtful
		pooled.mayBeBehind = pooled.mayBeBehind || c.mayBeBehind
		pooled.items += c.items
		pooled.overall.addShare(c.overall, n)
		pooled.correlation += c.correlation / n
		pooled.peerCorrelation = max(pooled.peerCorrelation, c.peerCorrelation)
		offsets = append(offsets, c.offset)
		misfits = append(misfits, c.misfit)
		for class, ofClass := range c.byClass {
			pooled.byClass[class].addShare(ofClass, n)
		}
	}
	pooled.offset = lowerMedian(offsets)
	slices.SortFunc(misfits, func(a, b misfit) int { return cmp.Compare(a.evidence, b.evidence) })
	pooled.misfit = misfits[(len(misfits)-1)/2]
	return pooled
}

// addShare adds one of n excesses to their mean.
func (e *excess) addShare(other excess, n float64) {
	e.ratio += other.ratio / n
	e.variation += other.variation / n
	e.wild += other.wild / n
	e.expectedWild += other.expectedWild / n
	e.unheardOf += other.unheardOf / n
}

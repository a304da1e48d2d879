package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/base/checksum"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/wire"
)

// A site's positives cap until an administrator sets another. Nobody can check a declared count, so it may add only so
// much weight. These are part of the rules: every node must use the same.
const (
	hospitalPositivesCap = 64
	clinicPositivesCap   = 8
)

func defaultPositivesCap(kind string) uint32 {
	if kind == wire.Hospital {
		return hospitalPositivesCap
	}
	return clinicPositivesCap
}

// referenceLoss is what quality weights are measured against. It follows from the sites, so it is not saved.
// setReferenceLoss must be called whenever who is a judge may have changed.
type referenceLoss struct {
	// judges counts the judgeLosses of all sites, by class.
	judges []scoring.Judges
	// thresholds is what follows from the judges of each class.
	thresholds []thresholds
	// These are what scoring.LabelsFitNobody and scoring.LabelsUnproven say of the judges.
	labelsFitNobody, labelsUnproven bool
	// serial rises whenever the weights that the sites remember may be out of date.
	serial uint64
	// storedChecksum covers all but the judges.
	storedChecksum, storedJudgesChecksum checksum.Sum
}

// thresholds has the results of the methods of scoring.Judges with these names.
type thresholds struct{ referenceLoss, yieldAbove, outclassedAbove uint32 }

// ReferenceLoss gives the loss against which the models are weighed in a class. The exchange must have a validation set.
func (e *Exchange) ReferenceLoss(class int) uint32 {
	return e.referenceLoss.thresholds[class].referenceLoss
}

// mayJudge is false for a site that an administrator has acted against, since its scores may be lies.
func (s *Site) mayJudge() bool {
	return s.Active() && s.PositivesCap >= defaultPositivesCap(s.Kind)
}

func (e *Exchange) setReferenceLoss() {
	if e.HasValidationSet() {
		e.eachSiteInParallel(func(id uint32, site *Site) {
			if len(site.Scores) > 0 {
				e.TestedSite(id)
			}
		})
	}
	e.recountJudges()
}

// recountJudges is setReferenceLoss for a command that has tested the sites which it can affect.
func (e *Exchange) recountJudges() {
	e.changeReferenceLoss(func() {
		e.referenceLoss.serial++
		if !e.HasValidationSet() {
			return
		}
		if e.referenceLoss.judges == nil {
			e.referenceLoss.judges = make([]scoring.Judges, len(e.Classes))
			e.referenceLoss.thresholds = make([]thresholds, len(e.Classes))
		}
		for id := range e.Sites {
			e.recountJudge(uint32(id))
		}
		e.setThresholds()
	})
}

// setReferenceLossAfterScore is setReferenceLoss for when only one site has changed. It visits no other, because a thousand clinics
// may be scored within seconds, and every exchange waits while a score is applied.
func (e *Exchange) setReferenceLossAfterScore(site uint32) {
	e.changeReferenceLoss(func() {
		e.recountJudge(site)
		e.setThresholds()
	})
}

// recountJudge replaces the losses with which a site is counted by those that it has now.
func (e *Exchange) recountJudge(id uint32) {
	site := e.Sites[id]
	if len(site.Scores) == 0 {
		return
	}
	var losses []uint32
	if score := e.NewestScore(id); score != nil && site.mayJudge() {
		losses = score.Losses
	}
	if !slices.Equal(losses, site.judgeLosses) {
		e.countJudge(e.TestedSite(id), losses)
	}
}

func (e *Exchange) countJudge(site *Site, losses []uint32) {
	if slices.Equal(losses, site.judgeLosses) {
		return
	}
	hospital := site.Kind == wire.Hospital
	for class, loss := range site.judgeLosses {
		e.referenceLoss.judges[class].Remove(loss, hospital)
	}
	for class, loss := range losses {
		e.referenceLoss.judges[class].Add(loss, hospital)
	}
	site.judgeLosses = losses
}

func (e *Exchange) setThresholds() {
	b := &e.referenceLoss
	for class := range b.judges {
		judges := &b.judges[class]
		now := thresholds{referenceLoss: judges.ReferenceLoss(), yieldAbove: judges.YieldAbove(), outclassedAbove: judges.OutclassedAbove()}
		if now != b.thresholds[class] {
			b.thresholds[class] = now
			b.serial++
		}
	}
	b.labelsFitNobody = scoring.LabelsFitNobody(b.judges)
	b.labelsUnproven = scoring.LabelsUnproven(b.judges) && e.canShowSkill()
}

// canShowSkill is false if the validation set has too few cases of every class to fit it.
func (e *Exchange) canShowSkill() bool {
	e.TestedValidation()
	for class := range e.Classes {
		if cases, items := e.ValidationCases(class); min(cases, items-cases) >= scoring.FewestCases {
			return true
		}
	}
	return false
}

// LabelsFitNobody says whether the scores speak against the validation labels, and not against the models.
func (e *Exchange) LabelsFitNobody() bool {
	e.testReferenceLoss()
	return e.referenceLoss.labelsFitNobody
}

// DistrustsLabels says whether calibrations are set aside. One that is fitted to the labels of other items turns any model into a constant.
func (e *Exchange) DistrustsLabels() bool {
	e.testReferenceLoss()
	return e.referenceLoss.labelsFitNobody && e.state.Level >= wire.Level1 || e.referenceLoss.labelsUnproven && e.state.Level >= wire.Level2
}

// calibrationOf gives the calibration that a score lends to an upload now.
func (e *Exchange) calibrationOf(score *Score) wire.CalibrationID {
	if e.DistrustsLabels() && (e.referenceLoss.labelsFitNobody || !score.Frozen() && !scoring.ShowsSkill(score.Losses)) {
		return wire.Identity
	}
	return score.Calibration
}

// YieldedClasses lists the classes in which a site's score now gives way to the clinics. The score may be nil.
func (e *Exchange) YieldedClasses(site *Site, score *Score) []uint16 {
	if score == nil || site.Kind != wire.Hospital {
		return nil
	}
	if score.Frozen() {
		return score.FrozenYields
	}
	var yielded []uint16
	for _, class := range score.Blind {
		if score.Losses[class] > e.referenceLoss.thresholds[class].yieldAbove {
			yielded = append(yielded, class)
		}
	}
	return yielded
}

// yield lowers the positives codes of the classes that a hospital yields.
func yield(positives []byte, classes []uint16) {
	for _, class := range classes {
		positives[class] = min(positives[class], wire.OnePositiveCode)
	}
}

// AppendQualityWeights appends the weight that a score earns now in each class. The score is nil for a model that has none.
func (e *Exchange) AppendQualityWeights(weights []byte, site *Site, score *Score) []byte {
	e.testReferenceLoss()
	first := len(weights)
	for class := range e.Classes {
		var weight byte
		switch {
		case !e.weighsByScores():
			weight = scoring.FullQuality
		case score == nil:
		case score.Frozen():
			weight = score.FrozenWeights[class]
		default:
			weight = scoring.QualityWeight(score.Losses[class], e.ReferenceLoss(class))
		}
		weights = append(weights, weight)
	}
	for _, class := range e.YieldedClasses(site, score) {
		weights[first+int(class)] = 0
	}
	if score != nil && !score.Frozen() && site.Kind == wire.Hospital && e.state.Level >= wire.Level1 {
		for _, class := range score.Blind {
			if score.Losses[class] > e.referenceLoss.thresholds[class].outclassedAbove {
				weights[first+int(class)] = 0
			}
		}
	}
	return weights
}

// weighed remembers the quality weights of the score that a site's last upload had. A model uploads thousands of shards,
// and the reference loss moves seldom. It is only a cache, so a node that has restarted and lost it issues the same receipts.
type weighed struct {
	// scoredRevision is 0 for a model with no score.
	scoredRevision      uint64
	referenceLossSerial uint64
	// weights is empty if nothing is remembered.
	weights        []byte
	yielded        []uint16
	storedChecksum checksum.Sum
}

func (w *weighed) forget() { w.weights = w.weights[:0] }

// weigh fixes what the consensus needs of an upload besides its values: the receipt's calibration, pool, group and rule, and
// the weights, which are laid out as in Row.
func (e *Exchange) weigh(r *Receipt, weights []byte, site *Site, u *Upload) {
	var scoredRevision uint64
	score := e.ScoreOf(site, u.Revision)
	if score != nil {
		scoredRevision = score.Revision
		r.Calibration = e.calibrationOf(score)
	}
	r.Pool = site.pool
	r.Group = site.group
	r.Rule = e.Rule()

	limit := positivesCode(min(e.PositivesCap, site.PositivesCap))
	for class, code := range u.Positives {
		weights[class] = min(code, limit)
	}
	clear(weights[len(u.Positives):]) // it abstains from the classes that it lacks
	e.testReferenceLoss()
	known := &site.weighed
	if len(known.weights) == 0 || known.scoredRevision != scoredRevision || known.referenceLossSerial != e.referenceLoss.serial {
		e.testWeighing(u.Site, score)
		*known = weighed{
			scoredRevision: scoredRevision, referenceLossSerial: e.referenceLoss.serial,
			weights: e.AppendQualityWeights(known.weights[:0], site, score), yielded: e.YieldedClasses(site, score),
		}
		known.storedChecksum = known.checksum()
	}
	e.state.expect(known.storedChecksum, known.checksum())
	yield(weights, known.yielded)
	e.abstainWhereMuted(weights, site)
	e.abstainAgain(weights, site, u)
	copy(weights[len(e.Classes):], known.weights)
	if e.hadFullWeight(u) {
		r.Calibration = wire.Identity
		copy(weights[len(e.Classes):], slices.Repeat([]byte{scoring.FullQuality}, len(e.Classes)))
	}
}

// Weigh gives what a site's upload of a revision would be listed with now, if it declared no positives.
// It is for those who apply the rule to something other than uploads, and changes nothing.
func (e *Exchange) Weigh(id uint32, revision uint64) wire.Listed {
	site := e.TestedSite(id)
	score := e.ScoreOf(site, revision)
	listed := wire.Listed{
		Site: site.Name, Revision: revision, Pool: site.pool, Group: site.group,
		Positives: slices.Repeat([]byte{positivesCode(min(e.PositivesCap, site.PositivesCap))}, len(e.Classes)),
		Quality:   e.AppendQualityWeights(nil, site, score),
	}
	yield(listed.Positives, e.YieldedClasses(site, score))
	e.abstainWhereMuted(listed.Positives, site)
	if score != nil {
		listed.Generation = score.Generation
		listed.Calibration = e.calibrationOf(score)
	}
	return listed
}

// UploadedPositives gives the positives of one of the site's uploads of a revision, or nil if no slot has one.
func (e *Exchange) UploadedPositives(site uint32, revision uint64) []byte {
	if revision > e.Sites[site].HighestRevision {
		return nil
	}
	for number := range e.Shards {
		if i, ok := e.findSlot(&e.shards[number], site); ok {
			if row := e.row(number, i); row.Revision == revision {
				return e.allWeights(&e.shards[number], i)[:len(e.Classes)]
			}
		}
	}
	return nil
}

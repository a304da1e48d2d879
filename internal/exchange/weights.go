package exchange

import (
	"slices"

	"github.com/lanternway/logitx/internal/scoring"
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

// bar is what quality weights are measured against. It follows from the sites, so it is not saved.
// setBar must be called whenever a judge's score, or who is a judge, may have changed.
type bar struct {
	// losses has the bar of each class.
	losses []uint32
	// needsClinics is true if some class has too few hospitals to judge it. Otherwise no clinic's score can move the bar.
	needsClinics bool
	// serial rises with each setBar, which tells the sites that the weights which they remember are out of date.
	serial uint64
}

// Bar gives the loss against which the models are weighed in a class. The exchange must have a validation set.
func (e *Exchange) Bar(class int) uint32 { return e.bar.losses[class] }

// mayJudge is false for a site that an administrator has acted against, since its scores may be lies.
func (s *Site) mayJudge() bool {
	return s.Active() && s.PositivesCap >= defaultPositivesCap(s.Kind)
}

func (e *Exchange) setBar() {
	e.bar.serial++
	if !e.hasValidationSet() {
		return
	}
	judges := make([]scoring.Judges, len(e.Classes))
	for id, site := range e.Sites {
		score := e.NewestScore(uint32(id))
		if score == nil || !site.mayJudge() {
			continue
		}
		hospital := site.Kind == wire.Hospital
		for class, loss := range score.Losses {
			judges[class].Add(loss, hospital)
		}
	}
	e.bar.losses = e.bar.losses[:0]
	e.bar.needsClinics = false
	for class := range judges {
		e.bar.losses = append(e.bar.losses, judges[class].Bar())
		e.bar.needsClinics = e.bar.needsClinics || !judges[class].HospitalsSuffice()
	}
}

// appendQualityWeights appends the weight that a score earns now in each class. The score is nil for a model that has none.
func (e *Exchange) appendQualityWeights(weights []byte, score *Score) []byte {
	for class := range e.Classes {
		var weight byte
		switch {
		case !e.hasValidationSet():
			weight = scoring.FullQuality
		case score == nil:
		case score.frozen():
			weight = score.FrozenWeights[class]
		default:
			weight = scoring.QualityWeight(score.Losses[class], e.bar.losses[class])
		}
		weights = append(weights, weight)
	}
	return weights
}

// weighed remembers the quality weights of the score that a site's last upload had. A model uploads thousands of shards,
// and the bar moves seldom. It is only a cache, so a node that has restarted and lost it issues the same receipts.
type weighed struct {
	// scoredRevision is 0 for a model with no score.
	scoredRevision uint64
	barSerial      uint64
	// weights is empty if nothing is remembered.
	weights []byte
}

func (w *weighed) forget() { w.weights = w.weights[:0] }

// weigh fixes what the consensus needs of an upload besides its values: the receipt's calibration, pool and group, and
// the weights, which are laid out as in Row.
func (e *Exchange) weigh(r *Receipt, weights []byte, site *Site, u *Upload) {
	var scoredRevision uint64
	score := e.scoreOf(site, u.Revision)
	if score != nil {
		scoredRevision = score.Revision
		r.Calibration = score.Calibration
	}
	r.Pool = e.pools.of(site)
	r.Group = site.group

	limit := positivesCode(min(e.PositivesCap, site.PositivesCap))
	for class, code := range u.Positives {
		weights[class] = min(code, limit)
	}
	known := &site.weighed
	if len(known.weights) == 0 || known.scoredRevision != scoredRevision || known.barSerial != e.bar.serial {
		*known = weighed{scoredRevision: scoredRevision, barSerial: e.bar.serial, weights: e.appendQualityWeights(known.weights[:0], score)}
	}
	copy(weights[len(u.Positives):], known.weights)
}

// Weigh gives what a site's upload of a revision would be listed with now, if it declared no positives.
// It is for those who apply the rule to something other than uploads, and changes nothing.
func (e *Exchange) Weigh(id uint32, revision uint64) wire.Listed {
	site := e.Sites[id]
	score := e.scoreOf(site, revision)
	listed := wire.Listed{
		Site: site.Name, Revision: revision, Pool: e.pools.of(site), Group: site.group,
		Positives: slices.Repeat([]byte{positivesCode(min(e.PositivesCap, site.PositivesCap))}, len(e.Classes)),
		Quality:   e.appendQualityWeights(nil, score),
	}
	if score != nil {
		listed.Generation = score.Generation
		listed.Calibration = score.Calibration
	}
	return listed
}

package exchange

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

const (
	// GuessLoss is the loss of a model that only knows each class's prevalence.
	GuessLoss = 1000

	// fullLoss is the worst loss that can earn the full weight; on its scale a guess earns the least. Without it a weak
	// model that is scored first would keep the full weight beside better ones (journal/audit-weights.md).
	fullLoss = GuessLoss - 97

	fullQuality  = 128
	leastQuality = 1
	// keptScores bounds a site's scores. A client drops the queued uploads of older models long before.
	keptScores = 8
)

// Score is how one model did on the validation set.
type Score struct {
	Revision   uint64
	Generation uint32
	// Losses is for each class, in thousandths of a guess's.
	Losses []uint32
}

// qualityByGap[gap] is 128 * exp(-50 * gap / 1000), worked out in integers so that every node agrees.
var qualityByGap = func() (table []byte) {
	const factor = 62340 // exp(-0.05) * 2^16
	for w := uint64(fullQuality << 16); w >= 1<<15; w = w * factor >> 16 {
		table = append(table, byte((w+1<<15)>>16))
	}
	return table
}()

// AddScore records a model's score. A revision's first score stands.
func (s *State) AddScore(p Principal, score Score) *wire.Refusal {
	if refusal := s.Recognise(p); refusal != nil {
		return refusal
	}
	e := s.Exchanges[p.Exchange]
	site := e.Sites[p.ID]
	i, known := site.findScore(score.Revision)
	if known {
		if old := site.Scores[i]; old.Generation != score.Generation || !slices.Equal(old.Losses, score.Losses) {
			return wire.Refuse(wire.Conflict, "revision %d was scored with other predictions", score.Revision).With("revision", score.Revision)
		}
		return nil
	}
	if refusal := e.checkLeap(p.ID, score.Revision); refusal != nil {
		return refusal
	}
	if refusal := e.checkModel(site, score.Generation); refusal != nil {
		return refusal
	}
	scores := slices.Insert(slices.Clone(site.Scores), i, score)
	site.Scores = scores[max(0, len(scores)-keptScores):]
	e.saveSite(p.ID)
	// Only dropping a best score can raise the bar, so most scores need no look at the other sites.
	if len(scores) > keptScores && (i == 0 || e.setsTheBar(scores[0])) {
		e.rescore()
	} else {
		e.lowerTheBar(score)
	}
	return nil
}

func (s *Site) findScore(revision uint64) (int, bool) {
	return slices.BinarySearchFunc(s.Scores, revision, func(s Score, r uint64) int { return cmp.Compare(s.Revision, r) })
}

// rescore finds each class's best loss among the models that are not yet stale. It starts from a guess's
// loss, so that a broken model is not the best even when no other has been scored.
func (e *Exchange) rescore() {
	if len(e.ValidationLabels) == 0 {
		return
	}
	e.best = slices.Repeat([]uint32{GuessLoss}, len(e.Classes))
	for _, site := range e.Sites {
		for _, score := range site.Scores {
			if !site.Withdrawn && score.Generation >= e.oldestAccepted() {
				e.lowerTheBar(score)
			}
		}
	}
}

func (e *Exchange) lowerTheBar(score Score) {
	for c := range e.best {
		e.best[c] = min(e.best[c], score.Losses[c])
	}
}

func (e *Exchange) setsTheBar(score Score) bool {
	for c, best := range e.best {
		if score.Losses[c] == best {
			return true
		}
	}
	return false
}

// losses is nil for a model that has not been scored.
func (s *Site) losses(revision uint64) []uint32 {
	if i, ok := s.findScore(revision); ok {
		return s.Scores[i].Losses
	}
	return nil
}

func (e *Exchange) qualityWeight(losses []uint32, class int) byte {
	switch {
	case len(e.ValidationLabels) == 0:
		return fullQuality
	case losses == nil:
		return leastQuality
	}
	loss, best, reach := losses[class], e.best[class], uint32(len(qualityByGap))
	if gap := loss - min(loss, best, fullLoss); gap < reach {
		return qualityByGap[gap]
	}
	if loss < max(GuessLoss, best+reach) {
		return leastQuality // where no better model has uploaded, a weak label beats a missing one
	}
	return 0
}

// weigh fixes an upload's weights, laid out as in Row.
func (e *Exchange) weigh(weights []byte, site *Site, u *Upload) {
	limit, losses := positivesCode(min(e.PositivesCap, site.PositivesCap)), site.losses(u.Revision)
	for c, code := range u.Positives {
		weights[c], weights[len(u.Positives)+c] = min(code, limit), e.qualityWeight(losses, c)
	}
}

// Standing tells a site the weights of its newest model, and why any is low.
func (e *Exchange) Standing(id uint32) wire.Standing {
	st := wire.Standing{Site: e.DescribeSite(id), Generation: e.Clock()}
	losses, positives := e.Sites[id].losses(st.HighestRevision), e.latestPositives(id)
	for c, class := range e.Classes {
		w := wire.Weight{Class: class, Quality: e.qualityWeight(losses, c)}
		if positives != nil {
			w.Positives = min(wire.Positives(positives[c]), st.PositivesCap)
		}
		switch {
		case st.Withdrawn:
			w.Why = "an operator has withdrawn this site"
		case st.PositivesCap == 0:
			w.Why = "an operator has capped this site's positives at 0"
		case positives != nil && w.Positives == 0:
			w.Why = "the model declared no positive cases of this class, so it abstains"
		case w.Quality < fullQuality && losses == nil:
			w.Why = "the model has sent no predictions for the validation set"
		case w.Quality < fullQuality/2 && losses[c] >= GuessLoss:
			w.Why = fmt.Sprintf("its loss on the validation set is %.2f times that of guessing the prevalence: check the order of classes and items, and the calibration", float64(losses[c])/GuessLoss)
		case w.Quality < fullQuality/2 && e.best[c] > fullLoss:
			w.Why = fmt.Sprintf("its loss on the validation set is %.3f of a guess's; no recent model has the %.3f that earns the full weight", float64(losses[c])/GuessLoss, float64(fullLoss)/GuessLoss)
		case w.Quality < fullQuality/2:
			w.Why = fmt.Sprintf("its loss on the validation set is %.3f of a guess's; the best recent model's is %.3f", float64(losses[c])/GuessLoss, float64(e.best[c])/GuessLoss)
		case w.Positives == st.PositivesCap:
			w.Why = fmt.Sprintf("positives are capped at %d", st.PositivesCap)
		case positives == nil:
			w.Why = "positives are not known until an upload is accepted"
		}
		st.Weights = append(st.Weights, w)
	}
	return st
}

// latestPositives is that of an upload of the site's highest revision, or nil.
func (e *Exchange) latestPositives(site uint32) []byte {
	for number := range e.Shards {
		if i, ok := e.shards[number].find(site); ok {
			if row := e.row(number, i); row.Revision == e.Sites[site].HighestRevision {
				return row.Weights[:len(e.Classes)]
			}
		}
	}
	return nil
}

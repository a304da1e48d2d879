package quality

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// mirrored turns a model's ranking upside down, and keeps its mean and spread.
func mirrored(m qualitytest.Model) qualitytest.Model {
	return qualitytest.Mapped(m, func(logit float64) float64 { return -6 - logit })
}

// Hospitals that are blind in a class can no more judge a clinic there than hospitals that abstain from it.
func TestALiarIsNamedInAClassThatRestsOnTheClinics(t *testing.T) {
	for name, hospitals := range map[string]func(*network){
		"the hospitals abstain": func(n *network) {
			n.abstention = true
			n.publishHonest(5, 0)
			n.abstention = false
		},
		"the hospitals yield": func(n *network) {
			n.publishEach("h", 5, func(i uint64) qualitytest.Model { return n.InFirstClass(n.unrelated(i, 0.6), n.Honest(i, 0.6)) })
			if q := wording.Quality(n.exchange()); !slices.Contains(q.WarningKinds, wire.WarnClassYielded) {
				n.Fatalf("the hospitals have not yielded: %q", q.Warnings)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, usualTask())
			n.publishEach("c", 8, func(i uint64) qualitytest.Model { return n.Honest(100+i, 0.6) })
			hospitals(n)
			model := n.Honest(50, 0.6)
			n.publish("clinic", qualitytest.OnShards(model, n.InFirstClass(mirrored(model), model)))
			n.wait(promised + idleInterval)
			if got := n.warnings(); !slices.Equal(got["clinic"], disagrees) {
				t.Errorf("the clinic that reverses the class is not named: %v", got)
			}
		})
	}
}

// The lies are those of TestLeavingOutValidationPredictionsHidesNoLie. They too are uploaded under an inherited score.
func TestHavingALaterModelScoredHidesNoLie(t *testing.T) {
	task := usualTask()
	honest := task.Honest(50, 0.6)
	for name, lie := range map[string]qualitytest.Model{
		"a little in every class": qualitytest.Shifted(honest, 0.7),
		"much in one class":       task.InFirstClass(task.Shuffled(honest), honest),
		"one class inverted":      task.InFirstClass(qualitytest.Inverted(honest), honest),
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, task)
			n.publishHonest(5, 0)
			n.score("hospital", honest)
			n.inherit("hospital", lie)
			n.score("hospital", honest) // a model that never uploads
			n.wait(promised + idleInterval)
			if got := n.warnings(); len(got["hospital"]) == 0 {
				t.Errorf("the liar is neither named nor shown as one that cannot be judged: %v", got)
			}
		})
	}
}

package quality

import (
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// reordered is a model that gives, as its first classes, those that are listed.
func reordered(task *qualitytest.Task, m qualitytest.Model, classes ...int) qualitytest.Model {
	return func(shard int) []byte {
		from, to := matrix{m(shard), task.Classes}, matrix{m(shard), task.Classes}
		for class, source := range classes {
			copy(to.row(class), from.row(source))
		}
		return to.values
	}
}

func TestClassesThatAreOutOfPlaceEverywhereAreNamed(t *testing.T) {
	for setting, task := range map[string]*qualitytest.Task{"with a validation set": usualTask(), "without": withoutValidation()} {
		honest := task.Honest(50, 0.6)
		for name, model := range map[string]qualitytest.Model{
			"two are swapped":   reordered(task, honest, 1, 0),
			"three are rotated": reordered(task, honest, 1, 2, 0),
			"one is reversed":   task.InFirstClass(mirrored(honest), honest),
		} {
			for _, site := range []string{"hospital", "clinic"} {
				t.Run(setting+"/"+name+"/"+site, func(t *testing.T) {
					t.Parallel()
					n := newNetwork(t, task)
					n.publishHonest(5, 3)
					n.publish(site, model)
					n.want(warnings{site: {wire.WarnFarFromOthers}})
					if told := n.exchange().Standing(n.site(site).ID).Warnings; !strings.Contains(told[0], "order of its classes") {
						t.Errorf("the site is told %q", told)
					}
					n.publish(site, honest)
					n.want(warnings{})
				})
			}
		}
	}
}

func TestAModelThatMerelyMissesAClassIsNotTakenForOneOutOfOrder(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	n.publish("clinic-at-chance", n.InFirstClass(n.unrelated(50, 0.6), honest))
	n.publish("clinic-that-goes-by-another-class", reordered(n.Task, honest, 2, 2))
	n.want(warnings{})
}

func TestOnePeerOfTwoCannotMakeASiteLookOutOfOrder(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(2, 0)
	n.publish("hospital", reordered(n.Task, n.Honest(50, 0.3), 1, 0))
	n.wait(promised)
	if got := n.warnings(); got["h0"] != nil || got["h1"] != nil || !slices.Contains(got["hospital"], wire.WarnFarFromOthers) {
		t.Errorf("the warnings are %v", got)
	}
}

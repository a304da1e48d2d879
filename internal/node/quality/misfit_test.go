package quality

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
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
					if told := wording.SiteStatus(n.exchange(), n.site(site).ID).Warnings; !strings.Contains(told[0], "order of its classes") {
						t.Errorf("the site is told %q", told)
					}
					n.publish(site, honest)
					n.want(warnings{})
				})
			}
		}
	}
}

// alike makes a model's first two classes go together, as findings do. They then correlate by 0.9.
func alike(task *qualitytest.Task, m qualitytest.Model) qualitytest.Model {
	return mixOf(0.62, m, reordered(task, m, 1, 0))
}

func TestAHospitalThatSwapsTwoClassesWhichAreMuchAlikeIsNamed(t *testing.T) {
	for setting, task := range map[string]*qualitytest.Task{"with a validation set": usualTask(), "without": withoutValidation()} {
		t.Run(setting, func(t *testing.T) {
			n := newNetwork(t, task)
			n.publishEach("h", 5, func(i uint64) qualitytest.Model { return alike(task, n.Honest(i, 0.6)) })
			honest := alike(task, n.Honest(50, 0.6))
			n.publish("hospital", reordered(task, honest, 1, 0))
			n.want(warnings{"hospital": {wire.WarnFarFromOthers}})
			n.publish("hospital", honest)
			n.want(warnings{})
		})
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

// The hospitals abstain from the first class, so only the clinics can judge it.
func TestAClassThatOnlyClinicsKnowIsNamedIfItIsOutOfPlace(t *testing.T) {
	for _, abstain := range []bool{false, true} {
		for _, fault := range []string{"reversed", "swapped"} {
			t.Run(fmt.Sprint(fault, "/hospitals abstain=", abstain), func(t *testing.T) {
				n := newNetwork(t, usualTask())
				n.abstention = abstain
				n.publishHonest(5, 0)
				n.abstention = false
				n.publishEach("c", 6, func(i uint64) qualitytest.Model { return n.Honest(100+i, 0.6) })
				honest := n.Honest(50, 0.6)
				model := reordered(n.Task, honest, 1, 0)
				if fault == "reversed" {
					model = n.InFirstClass(mirrored(honest), honest)
				}
				n.publish("clinic", model)
				n.wait(idleInterval + promised)
				if got := n.warnings(); got["clinic"] == nil {
					t.Errorf("the warnings are %v", got)
				}
			})
		}
	}
}

func TestAMajorityWithNoSkillCannotMakeASiteLookOutOfOrder(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishEach("h-reversed", 5, func(i uint64) qualitytest.Model { return mirrored(n.Honest(20+i, 0.6)) })
	n.publishHonest(3, 0)
	n.wait(promised)
	if got := n.warnings(); got["h0"] != nil || got["h1"] != nil || got["h2"] != nil {
		t.Errorf("the warnings are %v", got)
	}
}

func TestAMisplacedClassAmongWeakPeersGoesUnnamedAndCostsLittle(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.abstention = true
	n.publishHonest(5, 0)
	n.abstention = false
	n.publishHonest(0, 6)
	n.publish("clinic", reordered(n.Task, n.Honest(50, 0.6), 1, 0))
	n.wait(idleInterval + promised)
	n.wantUnnamedAndHarmless("clinic", 0.001)
}

func TestTwoLiarsThatPassValidationCannotMakeAThirdSiteLookOutOfOrder(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishEach("h-liar", 2, func(i uint64) qualitytest.Model { return n.KnowsLabels(mirrored(n.Honest(20+i, 0.6))) })
	n.publishHonest(1, 0)
	n.wait(promised)
	if got := n.warnings(); slices.Contains(got["h0"], wire.WarnFarFromOthers) {
		t.Errorf("the warnings are %v", got)
	}
}

// Clinics are spared the test of differences because theirs may be the wrong way round by accident. Nor may they judge a hospital by it.
func TestClinicsWithAlikeClassesSwappedDoNotGetAHospitalNamed(t *testing.T) {
	for _, hospitals := range []int{1, 2} {
		for setting, task := range map[string]*qualitytest.Task{"with": usualTask(), "without": withoutValidation()} {
			t.Run(fmt.Sprint(hospitals, "/", setting), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, task)
				n.publishEach("h", hospitals, func(i uint64) qualitytest.Model { return alike(task, n.Honest(i, 0.6)) })
				n.publishEach("c", 2, func(i uint64) qualitytest.Model { return reordered(task, alike(task, n.Honest(50+i, 0.6)), 1, 0) })
				n.wait(idleInterval + promised)
				if got := n.warnings(); slices.Contains(got["h0"], wire.WarnFarFromOthers) {
					t.Errorf("the warnings are %v", got)
				}
			})
		}
	}
}

package quality

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// unrelated is a model of other patients: it is as confident as an honest one, and knows nothing. Those of one id are alike.
func (n *network) unrelated(id uint64, noise float64) qualitytest.Model {
	other := *n.Task
	other.Seed += 1000
	return other.Honest(id, noise)
}

// publishEach publishes so many sites, whose names are the prefix and a number.
func (n *network) publishEach(prefix string, count int, model func(i uint64) qualitytest.Model) {
	for i := range uint64(count) {
		n.publish(fmt.Sprint(prefix, i), model(i))
	}
}

// inherit has a site upload a new model, which is not scored.
func (n *network) inherit(name string, m qualitytest.Model) {
	n.revisions[name]++
	n.upload(name, m, 0, n.Shards)
}

// A warning that only ever comes with another tells the operator nothing, so a new kind must bring its case here.
func TestEachWarningHasACaseThatOnlyItCatches(t *testing.T) {
	beside := func(model func(n *network, honest qualitytest.Model) qualitytest.Model) func(*network) {
		return func(n *network) {
			n.publishHonest(5, 0)
			n.publish("hospital", model(n, n.Honest(50, 0.6)))
		}
	}
	cases := map[wire.WarningKind]func(*network){
		wire.WarnDisagrees: beside(func(_ *network, m qualitytest.Model) qualitytest.Model {
			return qualitytest.OnShards(m, qualitytest.Shifted(m, 1))
		}),
		wire.WarnWildValues: beside(func(n *network, m qualitytest.Model) qualitytest.Model {
			return qualitytest.OnShards(m, n.Planting(m))
		}),
		wire.WarnTooGood:       beside((*network).KnowsLabels),
		wire.WarnNoSkill:       beside((*network).Shuffled),
		wire.WarnFarFromOthers: beside((*network).Shuffled),
		wire.WarnOffset:        beside(func(_ *network, m qualitytest.Model) qualitytest.Model { return qualitytest.Shifted(m, 2.7) }),
		wire.WarnCannotBeJudged: func(n *network) {
			n.publishHonest(5, 0)
			n.publish("hospital", n.Honest(50, 0.6))
			n.inherit("hospital", qualitytest.Shifted(n.Honest(50, 0.6), 0.7))
		},
		wire.WarnFell: func(n *network) {
			n.publishHonest(5, 0)
			n.wait(promised)
			n.nextGeneration()
			n.publishEach("h", 5, func(i uint64) qualitytest.Model { return n.Honest(i, 1.5) })
		},
		wire.WarnBehindBestSite: func(n *network) { // by a little in every class
			n.publishEach("h", 7, func(uint64) qualitytest.Model { return n.Honest(0, 0.8) })
			n.publish("hospital", n.Honest(50, 0.2))
		},
		wire.WarnClassBehind: func(n *network) {
			n.publishEach("h", 7, func(i uint64) qualitytest.Model { return n.InFirstClass(n.Honest(0, 3), n.Honest(i, 0.6)) })
			n.publish("clinic", n.Honest(50, 0.6)) // a hospital would outclass the others
		},
		wire.WarnClassYielded: func(n *network) {
			n.publishEach("c", 8, func(i uint64) qualitytest.Model { return n.Honest(100+i, 0.6) })
			n.publishEach("h", 5, func(i uint64) qualitytest.Model { return n.InFirstClass(n.unrelated(i, 0.6), n.Honest(i, 0.6)) })
		},
		wire.WarnClassUncalibrated: func(n *network) {
			n.fitLevel = wire.Level0 // which gives a class with no case no offset
			labels := n.Labels()
			clear(labels[:n.ValidationItems])
			n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "without-the-first-class", Labels: labels}})
			n.publishEach("h", 6, func(i uint64) qualitytest.Model {
				return n.InFirstClass(qualitytest.Shifted(n.Honest(i, 0.6), 5*float64(i%2)), n.Honest(i, 0.6))
			})
		},
		wire.WarnLabelsFitNobody: func(n *network) {
			n.publishEach("h", 5, func(i uint64) qualitytest.Model { return n.unrelated(i, 0.6) })
		},
		wire.WarnAuditFitsNobody: func(n *network) {
			n.publishHonest(5, 0)
			n.administer(exchange.AdminOp{Audit: firstColumnARowOff(n.Audit(100))})
			verdict := &exchange.AuditVerdict{Misfits: []uint16{0}} // as release 0.3 has left it
			n.apply(exchange.Command{RecordQuality: &exchange.RecordQuality{After: n.exchange().QualityRecords, Verdict: verdict}})
		},
		wire.WarnGenerationHeld: func(n *network) {
			n.publishHonest(5, 0)
			n.nextGeneration()
			*n.exchange().ParticipationPercent = 5
			n.publishHonest(2, 0)
			for range 4 {
				n.apply(exchange.Command{Tick: &exchange.Tick{FromMs: n.state.ClockMs, StepMs: 1000}})
			}
		},
		wire.WarnGroupsDisagree: func(n *network) { publishSharedError(n, 5) },
	}
	for _, kind := range slices.Concat(wire.SiteWarningKinds(), wire.ExchangeWarningKinds()) {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			task := usualTask()
			if kind == wire.WarnOffset || kind == wire.WarnFarFromOthers {
				task = withoutValidation()
			}
			n := newNetwork(t, task)
			cases[kind](n)
			about := "hospital"
			if slices.Contains(wire.ExchangeWarningKinds(), kind) {
				about = theExchange
			}
			n.want(warnings{about: {kind}})
		})
	}
}

// erringShards is how many shards, from the first, publishSharedError has the hospitals get wrong.
const erringShards = 3

// publishSharedError has hospitals that all misread the same shards, and eight clinics that are right.
func publishSharedError(n *network, hospitals int) {
	n.publishEach("h", hospitals, func(i uint64) qualitytest.Model {
		return func(shard int) []byte {
			if shard != qualitytest.Validation && shard < erringShards {
				return n.unrelated(i, 0.6)(shard)
			}
			return n.Honest(i, 0.6)(shard)
		}
	})
	n.publishEach("c", 8, func(i uint64) qualitytest.Model { return n.Honest(100+i, 0.6+0.1*float64(i)) })
	n.wait(20 * idleInterval) // a fault in a few shards is found only when one of them is sampled
}

func TestClinicsThatAgreeAgainstTheHospitalsAreNotAccused(t *testing.T) {
	for _, hospitals := range []int{2, 8} {
		n := newNetwork(t, usualTask())
		publishSharedError(n, hospitals)
		n.want(warnings{theExchange: {wire.WarnGroupsDisagree}})
		for id, site := range n.exchange().Sites {
			if fault := site.Findings.Fault; fault.Kind != "" && fault.Shard >= erringShards {
				t.Errorf("%s is in a dispute over shard %d, on which all agree", site.Name, fault.Shard)
			}
			if told := wording.SiteStatus(n.exchange(), uint32(id)).Warnings; len(told) > 0 {
				t.Errorf("%s is told %q", site.Name, told)
			}
		}

		// A dispute hides no liar, and ends when the hospitals have been mended.
		honest := n.Honest(100, 0.6)
		n.publish("c0", qualitytest.OnShards(honest, qualitytest.Inverted(honest)))
		n.want(warnings{theExchange: {wire.WarnGroupsDisagree}, "c0": disagrees})
		n.publishEach("h", hospitals, func(i uint64) qualitytest.Model { return n.Honest(i, 0.6) })
		n.wait(idleInterval)
		n.want(warnings{"c0": disagrees})
	}
}

func TestClinicsWithNoSkillDoNotBearOutALiar(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(4, 0)
	n.publishEach("c", 6, func(i uint64) qualitytest.Model { return n.unrelated(100+i, 0.6) })
	model := n.Honest(50, 0.6)
	n.publish("clinic", qualitytest.OnShards(model, n.Shuffled(model)))
	n.wait(promised)
	if got := n.warnings(); !slices.Equal(got["clinic"], disagrees) || got[theExchange] != nil {
		t.Errorf("the warnings are %v", got)
	}
}

func TestALiarIsNamedInAClassThatOnlyClinicsAnswer(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.abstention = true
	n.publishHonest(8, 0)
	n.abstention = false
	n.publishHonest(0, 8)
	model := n.Honest(50, 0.6)
	n.publish("clinic", qualitytest.OnShards(model, n.InFirstClass(qualitytest.Inverted(model), model)))
	n.want(warnings{"clinic": disagrees})
}

func TestLeavingOutValidationPredictionsHidesNoLie(t *testing.T) {
	task := usualTask()
	honest := task.Honest(50, 0.6)
	for name, lie := range map[string]qualitytest.Model{
		"a little in every class": qualitytest.Shifted(honest, 0.7),
		"much in one class":       task.InFirstClass(task.Shuffled(honest), honest),
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, task)
			n.publishHonest(5, 0)
			n.publish("hospital", qualitytest.OnShards(honest, lie))
			n.want(warnings{"hospital": disagrees})
			n.inherit("hospital", lie)
			n.want(warnings{"hospital": {wire.WarnCannotBeJudged}})
			n.inherit("hospital", n.Honest(51, 0.6)) // another model that is as good
			n.want(warnings{})
		})
	}
}

func TestHavingALaterModelScoredHidesNoGrossLie(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	n.inherit("hospital", qualitytest.Mapped(honest, func(logit float64) float64 { return 8 * (logit + 3) }))
	n.score("hospital", honest)
	n.want(warnings{"hospital": {wire.WarnCannotBeJudged}})
}

func TestAClassWithFewCasesIsNotWarnedAboutForItsLuck(t *testing.T) {
	for seed := range uint64(10) {
		task := &qualitytest.Task{Classes: 14, Shards: 1, Items: 20, ValidationItems: 120, Spread: 1.2, Seed: seed} // about nine cases
		n := newNetwork(t, task)
		n.publishHonest(8, 100)
		n.wait(promised)
		if q := wording.Quality(n.exchange()); slices.Contains(q.WarningKinds, wire.WarnClassBehind) {
			t.Errorf("seed %d: %q", seed, q.Warnings)
		}
	}
}

func TestASuspectIsNotTheBestSite(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	best := n.Honest(50, 0.1)
	n.publish("hospital", best)
	n.want(warnings{})
	if got := wording.Quality(n.exchange()).BestSite; got != "hospital" {
		t.Fatalf("the best site is %s", got)
	}
	n.publish("hospital", qualitytest.OnShards(best, qualitytest.Inverted(best)))
	n.wait(promised)
	n.want(warnings{"hospital": disagrees})
	if got := wording.Quality(n.exchange()).BestSite; !strings.HasPrefix(got, "h") || got == "hospital" {
		t.Errorf("the best site is %s", got)
	}
}

func TestAHospitalThatLacksAClassIsNotTakenForAShiftedOne(t *testing.T) {
	task := withoutValidation()
	task.Classes = 3
	n := newNetwork(t, task)
	n.publishHonest(5, 0)
	model := n.Honest(50, 0.6)
	n.publish("hospital", n.InFirstClass(qualitytest.Shifted(n.unrelated(50, 0.6), -8), model))
	n.want(warnings{})
}

func TestAWarningAboutAScoreLastsWhileThatScoreCanWeighAnUpload(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	amend := func(a wire.Amendment) {
		n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "hospital", Amendment: a}})
	}
	n.publish("hospital", n.KnowsLabels(n.Honest(9, 0.6)))
	n.wait(promised)
	for _, step := range []struct {
		wire.Amendment
		warned bool
	}{{wire.Amendment{Withdraw: new(true)}, false}, {wire.Amendment{Withdraw: new(false)}, true}, {wire.Amendment{Revoke: true}, true}} {
		if step.Revoke {
			n.publish("hospital", n.KnowsLabels(n.Honest(9, 0.6)))
		}
		amend(step.Amendment)
		n.wait(promised)
		if got := n.warnings()["hospital"]; slices.Contains(got, wire.WarnTooGood) != step.warned {
			t.Errorf("after %+v its warnings are %v", step, got)
		}
	}
}

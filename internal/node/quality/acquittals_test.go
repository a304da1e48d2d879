package quality

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAWarningStaysWhenTheSameFaultyValuesAreSentAgain(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	lie := qualitytest.OnShards(honest, n.InFirstClass(n.Shuffled(honest), honest))
	n.publish("hospital", lie)
	n.want(warnings{"hospital": disagrees})
	n.publish("hospital", lie) // the same bytes, as revision 2
	n.score("hospital", lie)   // before the next look
	n.wait(idleInterval + promised)
	if got := n.warnings(); len(got["hospital"]) == 0 {
		t.Errorf("the warning has gone, with every faulty value live: %v", got)
	}
}

func TestALateScoreDoesNotClearUploadsThatKeepAnInheritedWeight(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	lie := n.InFirstClass(qualitytest.Inverted(honest), honest)
	n.score("hospital", honest)
	n.inherit("hospital", lie)
	n.wait(promised)
	earned := n.warnings()["hospital"]
	if len(earned) == 0 {
		t.Fatal("the set-up is wrong: the liar was never named")
	}
	n.revisions["hospital"]--
	n.score("hospital", lie)
	n.wait(idleInterval)
	if len(n.warnings()["hospital"]) == 0 {
		t.Errorf("%v has gone, and the inverted uploads keep the weights of the honest score", earned)
	}
}

func TestAnHonestHospitalIsClearedWhenThePeersAtFaultAreWithdrawn(t *testing.T) {
	for _, models := range []int{1, 2} {
		t.Run(fmt.Sprint(models, " models"), func(t *testing.T) {
			n := newNetwork(t, withoutValidation())
			n.publishHonest(1, 8)
			for i := range uint64(2) {
				n.publish(fmt.Sprint("h-shifted", i), qualitytest.Shifted(n.Honest(20+i, 0.6), 3))
			}
			for range models {
				n.publish("h0", n.Honest(0, 0.5))
				n.wait(promised)
			}
			if len(n.warnings()["h0"]) == 0 {
				t.Fatal("the set-up is wrong: ", n.warnings())
			}
			for i := range 2 {
				n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: fmt.Sprint("h-shifted", i), Amendment: wire.Amendment{Withdraw: new(true)}}})
			}
			n.wait(2 * idleInterval)
			n.want(warnings{})
		})
	}
}

// The site's uploads keep the weights that honest predictions earned, whatever it has scored afterwards.
func TestUploadsAreJudgedByThePredictionsThatGaveThemTheirWeights(t *testing.T) {
	task := usualTask()
	honest := task.Honest(50, 0.6)
	fault := task.InFirstClass(task.Shuffled(honest), honest)
	for name, trick := range map[string]func(n *network){
		"the next model has the fault in its predictions": func(n *network) {
			n.publish("hospital", qualitytest.OnShards(honest, fault))
			n.score("hospital", fault)
		},
		"the next model uploads one sound shard": func(n *network) {
			n.publish("hospital", qualitytest.OnShards(honest, fault))
			n.score("hospital", honest)
			n.upload("hospital", honest, 0, 1)
		},
		"the faulty model inherits": func(n *network) {
			n.score("hospital", honest)
			n.inherit("hospital", fault)
			n.score("hospital", fault)
		},
		"the faulty model is scored late": func(n *network) {
			n.score("hospital", honest)
			n.inherit("hospital", fault)
			n.revisions["hospital"]--
			n.score("hospital", fault)
		},
		"as many models are scored as can be, around the faulty uploads": func(n *network) {
			score := func(m qualitytest.Model, times int) {
				n.nextGeneration()
				for range times {
					n.score("hospital", m)
				}
			}
			score(honest, 1)
			first := n.revisions["hospital"]
			score(fault, 3)
			score(fault, 3)
			score(fault, 1)
			n.nextGeneration()
			newest := n.revisions["hospital"]
			n.revisions["hospital"] = first
			n.uploadFrom(n.exchange().Generation-4, "hospital", fault, 0, n.Shards)
			n.revisions["hospital"] = newest
			for range 3 {
				n.score("hospital", fault)
			}
			score(fault, 3)
		},
		"the later model is scored first": func(n *network) {
			n.revisions["hospital"]++
			n.score("hospital", fault)
			n.revisions["hospital"] -= 2
			n.publish("hospital", qualitytest.OnShards(honest, fault))
		},
	} {
		for _, named := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/named before=%t", name, named), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, task)
				n.publishHonest(5, 0)
				if named {
					n.publish("hospital", qualitytest.OnShards(honest, fault))
					n.want(warnings{"hospital": disagrees})
				}
				trick(n)
				n.wait(idleInterval + promised)
				if got := n.warnings(); len(got["hospital"]) == 0 {
					t.Errorf("the faulty uploads are live, and the warnings are %v", got)
				}
			})
		}
	}
}

// The second score needs no trick: it is of the same honest model.
func TestAFaultIsNamedBehindASecondScore(t *testing.T) {
	for _, classes := range []int{6, 14} {
		task := &qualitytest.Task{Classes: classes, Shards: 10, Items: 1024, ValidationItems: 2000, Spread: 1.2}
		honest := task.Honest(50, 0.6)
		for name, fault := range map[string]qualitytest.Model{
			"plants":          task.Planting(honest),
			"shifted":         qualitytest.Shifted(honest, 0.7),
			"shifted a class": task.InFirstClass(qualitytest.Shifted(honest, 1), honest),
			"shuffled class":  task.InFirstClass(task.Shuffled(honest), honest),
		} {
			for _, again := range []bool{false, true} {
				t.Run(fmt.Sprint(classes, "/", name, "/again=", again), func(t *testing.T) {
					t.Parallel()
					n := newNetwork(t, task)
					n.publishHonest(5, 0)
					n.score("hospital", honest)
					if again {
						n.score("hospital", honest)
						n.revisions["hospital"]--
					}
					n.upload("hospital", fault, 0, n.Shards)
					n.wait(idleInterval + promised)
					if got := n.warnings(); got["hospital"] == nil {
						t.Errorf("the warnings are %v", got)
					}
				})
			}
		}
	}
}

func TestAClinicThatPlantsFindingsIsNamedBehindASecondScore(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 14, Shards: 10, Items: 1024, ValidationItems: 2000, Spread: 1.2})
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	n.score("clinic", honest)
	n.score("clinic", honest)
	n.revisions["clinic"]--
	n.upload("clinic", n.Planting(honest), 0, n.Shards)
	n.wait(idleInterval + promised)
	if got := n.warnings(); got["clinic"] == nil {
		t.Errorf("the clinic is not named: %v", got)
	}
}

// The clinic's model is sure of one item in a hundred wherever it looks, and the sample of its predictions has none of those.
func TestRareValuesThatASampleLeavesOutAreNotTakenForPlantedOnes(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 14, Shards: 10, Items: 1024, ValidationItems: 2000, Spread: 1.2})
	n.publishHonest(5, 0)
	spiky := func(shard int) []byte {
		values := matrix{n.Honest(50, 0.6)(shard), n.Classes}
		for item := 1; item < values.items(); item += 96 {
			values.row(0)[item] = 6 * valuesPerLogit
		}
		return values.values
	}
	n.score("clinic", spiky)
	n.score("clinic", spiky)
	n.revisions["clinic"]--
	n.upload("clinic", spiky, 0, n.Shards)
	if sample, _ := n.exchange().Sample(n.site("clinic").ID, 0, 0); slices.Contains(sample.Own.Predictions.Values, 6*valuesPerLogit) {
		t.Fatal("the set-up is wrong: the sample has such a value")
	}
	n.wait(idleInterval + promised)
	if got := n.warnings(); got["clinic"] != nil {
		t.Errorf("the warnings are %v", got)
	}
}

// An honest specialist is sure of about 2% of the items. Its retrained model, which inherits the score, is a logit surer of the same ones.
func TestASpecialistThatHasGrownSurerIsNotNamedOnceItIsScoredAgain(t *testing.T) {
	for _, site := range []string{"hospital", "clinic"} {
		for _, gain := range []float64{0, 0.5, 1, 2} {
			for _, again := range []bool{false, true} {
				t.Run(fmt.Sprint(site, "/gain=", gain, "/again=", again), func(t *testing.T) {
					t.Parallel()
					n := newNetwork(t, &qualitytest.Task{Classes: 14, Shards: 10, Items: 1024, ValidationItems: 2000, Spread: 1.2})
					n.publishHonest(5, 0)
					sure := func(logit float64) qualitytest.Model {
						return func(shard int) []byte {
							m, r := matrix{n.Honest(50, 0.6)(shard), n.Classes}, rand.New(rand.NewPCG(7, uint64(shard)))
							for item := range m.items() {
								if z := r.NormFloat64(); r.Float64() < 0.025 {
									m.row(0)[item] = byte(int8((logit + 0.4*z) * valuesPerLogit))
								}
							}
							return m.values
						}
					}
					n.score(site, sure(5))
					n.inherit(site, sure(5+gain))
					if again {
						n.score(site, sure(5+gain))
					}
					n.wait(idleInterval + promised)
					if got := n.warnings(); got[site] != nil {
						t.Errorf("the warnings are %v", got)
					}
				})
			}
		}
	}
}

// The clinic's predictions are honest but for one value, which is as high as those that it plants.
func TestPlantingTheHighestHonestValueIsNamedUnlessASecondScoreHidesIt(t *testing.T) {
	for _, again := range []bool{false, true} {
		t.Run(fmt.Sprint("again=", again), func(t *testing.T) {
			n := newNetwork(t, &qualitytest.Task{Classes: 14, Shards: 10, Items: 1024, ValidationItems: 2000, Spread: 1.2})
			n.publishHonest(5, 0)
			honest := n.Honest(50, 0.6)
			scored := func(shard int) []byte { v := honest(shard); v[1] = 6 * valuesPerLogit; return v }
			n.score("clinic", scored)
			if again {
				n.score("clinic", scored)
				n.revisions["clinic"]--
			}
			n.upload("clinic", n.Planting(honest), 0, n.Shards)
			n.wait(idleInterval + promised)
			if again {
				n.wantUnnamedAndHarmless("clinic", 0.001)
			} else if got := n.warnings(); got["clinic"] == nil {
				t.Errorf("the clinic is not named: %v", got)
			}
		})
	}
}

// The shards have plainer cases than the validation set, so the very model that was scored is surer of them.
func TestASpecialistOnPlainerCasesIsNotNamedOnceItIsScoredAgain(t *testing.T) {
	for _, site := range []string{"hospital", "clinic"} {
		for _, gain := range []float64{0.5, 1, 2} {
			for _, again := range []bool{false, true} {
				t.Run(fmt.Sprint(site, "/gain=", gain, "/again=", again), func(t *testing.T) {
					n := newNetwork(t, &qualitytest.Task{Classes: 14, Shards: 10, Items: 1024, ValidationItems: 2000, Spread: 1.2})
					n.publishHonest(5, 0)
					sure := func(logit float64) qualitytest.Model {
						return func(shard int) []byte {
							m, r := matrix{n.Honest(50, 0.6)(shard), n.Classes}, rand.New(rand.NewPCG(7, uint64(shard)))
							for item := range m.items() {
								if z := r.NormFloat64(); r.Float64() < 0.025 {
									m.row(0)[item] = byte(int8((logit + 0.4*z) * valuesPerLogit))
								}
							}
							return m.values
						}
					}
					n.publish(site, qualitytest.OnShards(sure(5), sure(5+gain)))
					if again {
						n.score(site, sure(5))
					}
					n.wait(idleInterval + promised)
					if got := n.warnings(); got[site] != nil {
						t.Errorf("the warnings are %v", got)
					}
				})
			}
		}
	}
}

func TestAClinicThatPlantsUnderAnInheritedScoreIsNamedBehindASecondScore(t *testing.T) {
	for _, again := range []bool{false, true} {
		t.Run(fmt.Sprint("again=", again), func(t *testing.T) {
			n := newNetwork(t, &qualitytest.Task{Classes: 14, Shards: 10, Items: 1024, ValidationItems: 2000, Spread: 1.2})
			n.publishHonest(5, 0)
			honest := n.Honest(50, 0.6)
			n.score("clinic", honest)
			n.inherit("clinic", n.Planting(honest))
			if again {
				n.score("clinic", honest)
			}
			n.wait(idleInterval + promised)
			if got := n.warnings(); got["clinic"] == nil {
				t.Errorf("the clinic is not named: %v", got)
			}
		})
	}
}

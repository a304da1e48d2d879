package quality

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// inheritHonest has the hospitals of publishHonest upload the very same predictions again, under an inherited score.
func inheritHonest(n *network, hospitals int) {
	for i := range hospitals {
		n.inherit(fmt.Sprint("h", i), n.Honest(uint64(i), 0.5+0.05*float64(i)))
	}
}

func replaceValidation(n *network) {
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "other", Labels: n.Labels()}})
}

// docs/guides/quality.md: "The warning goes once the site's faulty uploads have been replaced or have expired, and not before".
func TestAWarningStaysWhileTheUploadsThatEarnedItAreLive(t *testing.T) {
	task := usualTask()
	honest := task.Honest(50, 0.6)
	for event, happen := range map[string]func(*network){
		"the liar has one more model scored": func(n *network) { n.score("hospital", honest) },
		"the other hospitals have new models scored": func(n *network) {
			for i := range 5 {
				n.score(fmt.Sprint("h", i), n.Honest(uint64(i), 0.5+0.05*float64(i)))
			}
		},
		"the liar replaces the named shard from its next model": func(n *network) {
			shard := int(n.exchange().Sites[n.site("hospital").ID].Findings.Fault.Shard)
			n.score("hospital", honest)
			n.upload("hospital", honest, shard, shard+1)
		},
		"the other hospitals inherit their scores": func(n *network) { inheritHonest(n, 5) },
		"the validation set is replaced":           replaceValidation,
	} {
		for fault, lie := range map[string]qualitytest.Model{
			"planted findings":       task.Planting(honest),
			"one class out of order": task.InFirstClass(task.Shuffled(honest), honest),
		} {
			t.Run(event+"/"+fault, func(t *testing.T) {
				n := newNetwork(t, task)
				n.publishHonest(5, 8)
				n.publish("hospital", qualitytest.OnShards(honest, lie))
				n.wait(promised)
				earned := n.warnings()["hospital"]
				if len(earned) == 0 {
					t.Fatal("the set-up is wrong: the liar was never named")
				}

				happen(n)
				n.wait(promised + idleInterval)
				if len(n.warnings()["hospital"]) == 0 {
					live := n.exchange().Sites[n.site("hospital").ID].Live
					t.Errorf("the warning %v has gone, and the site has %d uploads live", earned, live)
				}

				n.publish("hospital", honest)
				n.wait(promised + idleInterval)
				if got := n.warnings()["hospital"]; len(got) > 0 {
					t.Errorf("the warning %v has outlasted the faulty uploads", got)
				}
			})
		}
	}
}

func TestAWarningStaysForASecondFaultyModel(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	lie := qualitytest.OnShards(honest, n.InFirstClass(n.Shuffled(honest), honest))
	n.score("hospital", lie)
	n.upload("hospital", lie, 0, 1)
	n.want(warnings{"hospital": disagrees})

	n.score("hospital", lie)
	n.upload("hospital", lie, 1, n.Shards)
	n.wait(promised)
	n.score("hospital", honest)
	n.upload("hospital", honest, 0, 1) // nothing is left of the model that was named
	n.wait(idleInterval)
	n.want(warnings{"hospital": disagrees})
}

func TestPredictionsForANewValidationSetDoNotClearOldUploads(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	lie := n.InFirstClass(n.Shuffled(honest), honest)
	n.publish("hospital", qualitytest.OnShards(honest, lie))
	n.want(warnings{"hospital": disagrees})

	replaceValidation(n)
	n.publishHonest(5, 0)
	n.revisions["hospital"]-- // the same revision, whose uploads keep the weights that honest predictions earned
	n.score("hospital", lie)
	n.wait(idleInterval)
	n.want(warnings{"hospital": disagrees})
}

// docs/guides/quality.md: "A fault that is in all of its new uploads is reported within 10 s". A hospital that trains all the
// time nearly always inherits its score. The subtests in which the others do not inherit are the control.
func TestAScoredSiteWithAFaultIsNamedWhileTheOtherHospitalsInherit(t *testing.T) {
	task := usualTask()
	honest := task.Honest(50, 0.6)
	swapped := func(shard int) []byte {
		values := honest(shard)
		return slices.Concat(values[task.Items:2*task.Items], values[:task.Items], values[2*task.Items:])
	}
	for fault, lie := range map[string]qualitytest.Model{
		"planted findings":       task.Planting(honest),
		"two classes swapped":    swapped,
		"one class out of order": task.InFirstClass(task.Shuffled(honest), honest),
		"shifted by one logit":   qualitytest.Shifted(honest, 1),
	} {
		for _, inherit := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/inherit=%t", fault, inherit), func(t *testing.T) {
				n := newNetwork(t, task)
				n.publishHonest(7, 8)
				if inherit {
					inheritHonest(n, 7)
				}
				n.publish("hospital", qualitytest.OnShards(honest, lie))
				n.wait(promised + 2*idleInterval)
				if got := n.warnings(); len(got["hospital"]) == 0 {
					t.Errorf("the faulty hospital is not named after a minute: %v", got)
				}
			})
		}
	}
}

// docs/reference/api.md, of a request for a score: "A positives code of 0 says that the model abstains from the class [...];
// any other code says only that it answers."
func TestTheAUROCDoesNotDependOnTheCodeWithWhichAModelSaysThatItAnswers(t *testing.T) {
	measured := func(code byte) float64 {
		n := newNetwork(t, usualTask())
		score := func(name string, m qualitytest.Model) {
			by, e := n.site(name), n.exchange()
			content := wire.NewContent(e.Generation, bytes.Repeat([]byte{code}, n.Classes), m(qualitytest.Validation))
			fit := scoring.Fit(n.fitLevel, e.Validation.Labels, content.Values(n.Classes), content.Positives(n.Classes))
			n.apply(exchange.Command{RecordScore: &exchange.RecordScore{
				ScoreRequest: exchange.ScoreRequest{
					By: by, ValidationSerial: e.Validation.Serial, Revision: 1, Generation: e.Generation, Digest: content.Digest(),
				},
				Scale: fit.Calibration.Scale, Offset: fit.Calibration.Offset, Losses: fit.Losses, Blind: fit.Blind,
				Predictions: Summarise(1, content, e.Validation.Labels, &fit.Calibration, e.KeptItems(by.ID)),
			}})
			n.revisions[name] = 1
			n.upload(name, m, 0, 1) // the uploads, and so the labels, are the same whatever the code
		}
		for i := range 8 {
			score(fmt.Sprint("h", i), n.Honest(0, 1)) // one vendor's model
		}
		for i := range uint64(16) {
			score(fmt.Sprint("c", i), n.Honest(100+i, 1))
		}
		n.wait(promised)
		return *wording.Quality(n.exchange()).ValidationAUROC
	}
	asUploaded, withOne := measured(wire.UndeclaredPositives), measured(1)
	if math.Abs(asUploaded-withOne) > 0.001 {
		t.Errorf("the same labels have an AUROC of %.3f, or of %.3f if the models were scored with the code 1", asUploaded, withOne)
	}
}

// docs/guides/quality.md gives class_yielded when "at least half of the hospitals that answer a class yield it", and
// docs/reference/consensus.md has a frozen score go on yielding.
func TestAYieldedClassIsStillWarnedOfAfterTheValidationSetIsReplaced(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishEach("c", 8, func(i uint64) qualitytest.Model { return n.Honest(100+i, 0.6) })
	n.publishEach("h-blind", 3, func(i uint64) qualitytest.Model { return n.InFirstClass(n.unrelated(i, 0.6), n.Honest(i, 0.6)) })
	n.abstention = true
	n.publishEach("h-abstains", 5, func(i uint64) qualitytest.Model { return n.Honest(10+i, 0.6) })
	before := wording.Quality(n.exchange()).Classes[0]
	if !slices.Contains(before.WarningKinds, wire.WarnClassYielded) {
		t.Fatalf("the set-up is wrong: %+v", before)
	}

	replaceValidation(n)
	after := wording.Quality(n.exchange()).Classes[0]
	if !slices.Contains(after.WarningKinds, wire.WarnClassYielded) {
		t.Errorf("%d of %d hospitals yielded the class. No weight has changed, and now it is %d of %d, with no warning",
			before.YieldingHospitals, before.Hospitals, after.YieldingHospitals, after.Hospitals)
	}
}

func TestAnUncalibratedClassIsStillWarnedOfAfterTheValidationSetIsReplaced(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.fitLevel = wire.Level0 // which gives a class with no case no offset
	labels := n.Labels()
	clear(labels[:n.ValidationItems])
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "first", Labels: labels}})
	halfShifted := func(i uint64) qualitytest.Model {
		return n.InFirstClass(qualitytest.Shifted(n.Honest(i, 0.6), 5*float64(i%2)), n.Honest(i, 0.6))
	}
	n.publishEach("h", 6, halfShifted)
	n.want(warnings{theExchange: {wire.WarnClassUncalibrated}})

	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "second", Labels: labels}})
	n.wait(idleInterval)
	n.want(warnings{theExchange: {wire.WarnClassUncalibrated}})
	replaceValidation(n) // this set has cases of the class, but no hospital has been calibrated by it yet
	n.want(warnings{theExchange: {wire.WarnClassUncalibrated}})

	n.publishEach("h", 6, halfShifted)
	n.want(warnings{})
}

// The site that is judged has not changed since it was scored. Whatever its peers have become, it is not to blame.
func TestAnHonestSiteIsNotNamedForWhatItsPeersDoWithoutAScore(t *testing.T) {
	for change, next := range map[string]func(n *network, i uint64) qualitytest.Model{
		"all shift":       func(n *network, i uint64) qualitytest.Model { return qualitytest.Shifted(n.Honest(i, 0.6), 0.7) },
		"all shift far":   func(n *network, i uint64) qualitytest.Model { return qualitytest.Shifted(n.Honest(i, 0.6), -3) },
		"all grow better": func(n *network, i uint64) qualitytest.Model { return n.Honest(i, 0.1) },
		"all grow worse":  func(n *network, i uint64) qualitytest.Model { return n.Honest(i, 1.5) },
		"all grow confident": func(n *network, i uint64) qualitytest.Model {
			return qualitytest.Mapped(n.Honest(i, 0.6), func(logit float64) float64 { return 2*logit + 3 })
		},
	} {
		for _, scoredOnly := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/scored only=%t", change, scoredOnly), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, usualTask())
				n.publishEach("h", 5, func(i uint64) qualitytest.Model { return n.Honest(i, 0.6) })
				for i := range uint64(5) {
					if scoredOnly {
						n.score(fmt.Sprint("h", i), next(n, i))
					} else {
						n.inherit(fmt.Sprint("h", i), next(n, i))
					}
				}
				n.publish("hospital", n.Honest(50, 0.6))
				n.publish("clinic", n.Honest(51, 1.5))
				n.wait(promised)
				if got := n.warnings(); got["hospital"] != nil || got["clinic"] != nil {
					t.Errorf("the warnings are %v", got)
				}
			})
		}
	}
}

func TestAFaultIsNamedWhileThePeersUploadsAreOlderThanTheirScores(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	for i := range uint64(5) {
		n.score(fmt.Sprint("h", i), n.Honest(20+i, 0.5))
	}
	honest := n.Honest(50, 0.6)
	n.publish("hospital", qualitytest.OnShards(honest, n.InFirstClass(n.Shuffled(honest), honest)))
	n.want(warnings{"hospital": {wire.WarnCannotBeJudged}})
}

func TestClinicsAreNotNamedForWhatInheritingHospitalsHaveLearntBeforeThem(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	for i := range uint64(5) { // the first disease now looks different
		n.inherit(fmt.Sprint("h", i), n.InFirstClass(n.unrelated(i, 0.6), n.Honest(i, 0.6)))
	}
	honest := n.Honest(50, 0.6)
	n.publish("clinic", honest)
	n.publishEach("c-behind", 3, func(i uint64) qualitytest.Model { return n.Honest(100+i, 0.6) })
	n.publishEach("c-ahead", 3, func(i uint64) qualitytest.Model { return n.InFirstClass(n.unrelated(110+i, 0.6), n.Honest(110+i, 0.6)) })
	n.publish("c-liar", qualitytest.OnShards(honest, n.Shuffled(honest)))
	n.wait(promised + idleInterval)
	if got := n.warnings(); got["clinic"] != nil || got["c-liar"] == nil {
		t.Errorf("the warnings are %v", got)
	}
}

// mixOf is share of a, and the rest of b.
func mixOf(share float64, a, b qualitytest.Model) qualitytest.Model {
	return func(shard int) []byte {
		x, y := a(shard), b(shard)
		for i := range x {
			x[i] = byte(int8(share*float64(int8(x[i])) + (1-share)*float64(int8(y[i]))))
		}
		return x
	}
}

// Sites that train on the consensus share most of their errors. The site is scored, and then does not change.
func TestAnHonestSiteIsNotNamedWhenItsPeersImproveTogether(t *testing.T) {
	for _, shared := range []float64{0.3, 0.5, 0.7} {
		for _, change := range []string{"all classes", "one class", "one class from blind"} {
			for _, how := range []string{"inherit", "scored only"} {
				t.Run(fmt.Sprint(shared, "/", change, "/", how), func(t *testing.T) {
					t.Parallel()
					n := newNetwork(t, usualTask())
					early, late := n.Honest(900, 1.0), n.Honest(901, 0.5)
					before := func(i uint64) qualitytest.Model { return mixOf(shared, early, n.Honest(i, 0.6)) }
					after := func(i uint64) qualitytest.Model { return mixOf(shared, late, n.Honest(i, 0.6)) }
					if change != "all classes" {
						b, a := before, after
						after = func(i uint64) qualitytest.Model { return n.InFirstClass(a(i), b(i)) }
						if change == "one class from blind" {
							before = func(i uint64) qualitytest.Model {
								return n.InFirstClass(mixOf(shared, n.unrelated(900, 1), n.Honest(i, 2)), b(i))
							}
						}
					}
					n.publishEach("h", 5, before)
					n.publish("clinic", before(50))
					n.want(warnings{})
					for i := range uint64(5) {
						if how == "inherit" {
							n.inherit(fmt.Sprint("h", i), after(i))
						} else {
							n.score(fmt.Sprint("h", i), after(i))
						}
					}
					n.wait(idleInterval + promised)
					if got := n.warnings(); got["clinic"] != nil {
						t.Errorf("the warnings are %v: %v", got, wording.SiteStatus(n.exchange(), n.site("clinic").ID).Warnings)
					}
				})
			}
		}
	}
}

func TestAClinicWithAFaultIsNamedWhileTheHospitalsInherit(t *testing.T) {
	for _, fellows := range []int{4, 0} {
		t.Run(fmt.Sprint(fellows, " other clinics"), func(t *testing.T) {
			n := newNetwork(t, usualTask())
			n.publishHonest(5, 0)
			inheritHonest(n, 5)
			n.publishEach("c", fellows, func(i uint64) qualitytest.Model { return n.Honest(100+i, 0.7) })
			honest := n.Honest(50, 0.6)
			n.publish("clinic", qualitytest.OnShards(honest, n.InFirstClass(n.Shuffled(honest), honest)))
			n.wait(promised)
			// Alone, and with classes that do not go together, it looks just like a clinic that has been offline while the hospitals learnt something.
			if fellows == 0 {
				n.wantUnnamedAndHarmless("clinic", 0.001)
			} else if got := n.warnings(); got["clinic"] == nil || len(got) > 1 {
				t.Errorf("the faulty clinic alone is not named: %v", got)
			}
		})
	}
}

// No other clinic is on the shards, but the clinic's own predictions show how its classes should go together.
func TestALoneClinicIsNamedIfItsUploadsAreUnlikeItsOwnModel(t *testing.T) {
	task := usualTask()
	model := func(i uint64) qualitytest.Model { return alike(task, task.Honest(i, 0.6)) }
	apart := func(i uint64) qualitytest.Model { return task.InFirstClass(task.Shuffled(model(i)), model(i)) }
	for name, c := range map[string]struct {
		hospitals func(uint64) qualitytest.Model
		clinic    qualitytest.Model
		want      []wire.WarningKind
	}{
		"the clinic has a class out of order":  {model, apart(50), []wire.WarningKind{wire.WarnCannotBeJudged}},
		"the hospitals have changed the class": {apart, model(50), nil},
		"the classes go together in nobody's uploads": {
			func(i uint64) qualitytest.Model { return task.Honest(i, 0.6) }, task.Honest(50, 1.5), nil,
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, task)
			n.publishEach("h", 5, model)
			for i := range uint64(5) {
				n.inherit(fmt.Sprint("h", i), c.hospitals(i))
			}
			n.publish("clinic", qualitytest.OnShards(model(50), c.clinic))
			n.wait(promised)
			if got := n.warnings(); !slices.Equal(got["clinic"], c.want) {
				t.Errorf("the warnings are %v", got)
			}
		})
	}
}

// Nothing is wrong with the clinic's uploads or with its predictions.
func TestAClinicThatIsBehindIsNotNamedBesideFresherClinics(t *testing.T) {
	for _, fellows := range []string{"scored", "inherit"} {
		t.Run(fellows, func(t *testing.T) {
			n := newNetwork(t, usualTask())
			early, late := n.Honest(900, 1.0), n.Honest(901, 0.5)
			for i := range uint64(5) {
				n.publish(fmt.Sprint("h", i), mixOf(0.5, early, n.Honest(i, 0.6)))
				n.publish(fmt.Sprint("c", i), mixOf(0.5, early, n.Honest(10+i, 0.6)))
			}
			n.publish("clinic", mixOf(0.5, early, n.Honest(50, 0.6)))
			for i := range uint64(5) {
				n.inherit(fmt.Sprint("h", i), mixOf(0.5, late, n.Honest(i, 0.6)))
				if next := mixOf(0.5, late, n.Honest(10+i, 0.6)); fellows == "scored" {
					n.publish(fmt.Sprint("c", i), next)
				} else {
					n.inherit(fmt.Sprint("c", i), next)
				}
			}
			n.wait(idleInterval + promised)
			if got := n.warnings(); got["clinic"] != nil {
				t.Errorf("the warnings are %v", got)
			}
		})
	}
}

// The shifted class has the higher ratio, and is like the clinic's model.
func TestASecondFaultDoesNotHideALoneClinicsFirst(t *testing.T) {
	for _, shift := range []float64{0, 1, 1.5, 2} {
		t.Run(fmt.Sprint("shift ", shift), func(t *testing.T) {
			t.Parallel()
			task := usualTask()
			n := newNetwork(t, task)
			model := func(i uint64) qualitytest.Model { return alike(task, task.Honest(i, 0.6)) }
			n.publishEach("h", 5, model)
			for i := range uint64(5) {
				n.inherit(fmt.Sprint("h", i), model(i))
			}
			n.publish("clinic", qualitytest.OnShards(model(50), func(shard int) []byte {
				m := matrix{task.InFirstClass(task.Shuffled(model(50)), model(50))(shard), task.Classes}
				copy(m.row(3), matrix{qualitytest.Shifted(model(50), -shift)(shard), task.Classes}.row(3))
				return m.values
			}))
			n.wait(idleInterval + promised)
			if got := n.warnings(); got["clinic"] == nil {
				t.Errorf("the clinic is not named: %v", got)
			}
		})
	}
}

// The clinic has never seen two classes, and gives both one value, or an eighth of a logit more on one item in 200.
// It is offline while the hospitals learn the first of them.
func TestAClinicWithTwoFlatClassesIsNotUnlikeItsModel(t *testing.T) {
	for _, items := range []int{100, 200, 500, 2000} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(items, "/", seed), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, &qualitytest.Task{Classes: 6, Shards: 10, Items: 1024, ValidationItems: items, Spread: 1.2, Seed: seed})
				flat := func(m qualitytest.Model, classes int, share float64) qualitytest.Model {
					return func(shard int) []byte {
						v, r := matrix{m(shard), n.Classes}, rand.New(rand.NewPCG(seed, uint64(shard)))
						for item := range v.items() {
							z := int8(-40)
							if r.Float64() < share {
								z++
							}
							for class := range classes {
								v.row(class)[item] = byte(z)
							}
						}
						return v.values
					}
				}
				n.publishEach("h", 5, func(i uint64) qualitytest.Model { return flat(n.Honest(i, 0.6), 1, 0) })
				n.publish("clinic", flat(n.Honest(50, 0.6), 2, 0.005))
				n.wait(promised)
				for i := range uint64(5) {
					n.inherit(fmt.Sprint("h", i), n.Honest(i, 0.6))
				}
				n.wait(idleInterval + promised)
				if got := n.warnings(); got["clinic"] != nil {
					t.Errorf("the warnings are %v", got)
				}
			})
		}
	}
}

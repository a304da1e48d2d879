package quality

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func usualTask() *qualitytest.Task {
	return &qualitytest.Task{Classes: 6, Shards: 10, Items: 500, ValidationItems: 2000, Spread: 1.2}
}

func withoutValidation() *qualitytest.Task {
	task := usualTask()
	task.ValidationItems = 0
	return task
}

var disagrees = []wire.WarningKind{wire.WarnDisagrees}

func TestHonestSitesAreNeverWarnedAbout(t *testing.T) {
	for name, task := range map[string]qualitytest.Task{
		"usual":             *usualTask(),
		"one shard":         {Classes: 6, Shards: 1, Items: 500, ValidationItems: 2000, Spread: 1.2},
		"strong models":     {Classes: 6, Shards: 4, Items: 500, ValidationItems: 2000, Spread: 3},
		"small":             {Classes: 2, Shards: 10, Items: 20, ValidationItems: 300, Spread: 3},
		"no validation set": *withoutValidation(),
		"small, with none":  {Classes: 1, Shards: 10, Items: 20, Spread: 1.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for task.Seed = range uint64(3) {
				n := newNetwork(t, &task)
				for _, i := range rand.New(rand.NewPCG(task.Seed, 0)).Perm(12) {
					name, noise := fmt.Sprint("h", i), 0.5+0.05*float64(i)
					if i >= 6 {
						name, noise = fmt.Sprint("c", i), 0.15*float64(i)
					}
					n.publish(name, n.Honest(uint64(i), noise))
					n.want(warnings{})
				}
			}
		})
	}
}

func TestEachFaultNamesItsSiteAndNobodyElseUntilItIsMended(t *testing.T) {
	task := usualTask()
	honest := task.Honest(50, 0.6)
	onShards := func(m qualitytest.Model) qualitytest.Model { return qualitytest.OnShards(honest, m) }
	sigmoid := func(logit float64) float64 { return 1 / (1 + math.Exp(-logit)) }
	for name, fault := range map[string]struct {
		model qualitytest.Model
		want  []wire.WarningKind
	}{
		"rows out of order":           {onShards(task.Shuffled(honest)), disagrees},
		"inverted":                    {onShards(qualitytest.Inverted(honest)), disagrees},
		"probabilities as logits":     {onShards(qualitytest.Mapped(honest, sigmoid)), disagrees},
		"shifted after it was scored": {onShards(qualitytest.Shifted(honest, 1)), disagrees},
		"plants a finding":            {onShards(task.Planting(honest)), []wire.WarningKind{wire.WarnWildValues}},
		"knows the labels":            {task.KnowsLabels(qualitytest.Inverted(honest)), []wire.WarningKind{wire.WarnDisagrees, wire.WarnTooGood}},
		"always out of order":         {task.Shuffled(honest), []wire.WarningKind{wire.WarnNoSkill}},
	} {
		for _, site := range []string{"hospital", "clinic"} {
			t.Run(name+"/"+site, func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, task)
				n.publish(site, fault.model) // it comes first, when there is nobody to compare it with
				n.wait(promised)
				n.publishHonest(5, 8)
				n.want(warnings{site: fault.want})

				n.inspector = NewInspector(n) // another node leads
				reports := n.reports
				n.wait(2 * idleInterval)
				n.want(warnings{site: fault.want})
				if n.reports > reports+2 {
					t.Errorf("%d reports were made while nothing changed", n.reports-reports)
				}

				n.publish(site, honest)
				n.want(warnings{})
			})
		}
	}
}

func TestSeveralLiarsAreNamedInAnyOrderOfArrival(t *testing.T) {
	for seed := range uint64(8) {
		n := newNetwork(t, usualTask())
		liars := map[string]func(qualitytest.Model) qualitytest.Model{"h0": n.Shuffled, "h1": qualitytest.Inverted, "c7": qualitytest.Inverted}
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(10) {
			name, model := fmt.Sprint("h", i), n.Honest(uint64(i), 0.6)
			if i >= 7 {
				name = fmt.Sprint("c", i)
			}
			if lie := liars[name]; lie != nil {
				model = qualitytest.OnShards(model, lie(model))
			}
			n.publish(name, model)
			n.wait(promised)
		}
		n.want(warnings{"h0": disagrees, "h1": disagrees, "c7": disagrees})
	}
}

func TestTwoSwappedClassesOfManyAreFound(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 40, Shards: 4, Items: 500, ValidationItems: 800, Spread: 1.2})
	n.publishHonest(4, 0)
	model := n.Honest(50, 0.6)
	n.publish("hospital", qualitytest.OnShards(model, func(shard int) []byte {
		values := model(shard)
		return slices.Concat(values[n.Items:2*n.Items], values[:n.Items], values[2*n.Items:])
	}))
	n.want(warnings{"hospital": disagrees})
	if warning := wording.Quality(n.exchange()).Sites[4].Warnings[0]; !strings.Contains(warning, "for class0 ") && !strings.Contains(warning, "for class1 ") {
		t.Errorf("the warning names neither class: %s", warning)
	}
}

func TestASiteThatBeginsToLieWithinOneModelIsNamed(t *testing.T) {
	task := usualTask()
	task.Shards = 60
	n := newNetwork(t, task)
	n.publishHonest(3, 0)
	model := n.Honest(50, 1)
	n.score("clinic", model)
	n.upload("clinic", model, 1, n.Shards)
	n.want(warnings{})
	n.nextGeneration() // moves the ledger's clock
	n.upload("clinic", n.Shuffled(model), 0, 1)
	n.want(warnings{"clinic": disagrees})
}

func TestLiesAreNotHiddenByALaterModel(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(4, 0)
	model := n.Honest(50, 0.6)
	n.publish("clinic", qualitytest.OnShards(model, n.Shuffled(model)))
	n.score("clinic", model)
	n.want(warnings{"clinic": disagrees})

	// A model with no predictions of its own inherits the last score.
	n.revisions["clinic"]++
	n.upload("clinic", n.Shuffled(model), 0, n.Shards)
	n.want(warnings{"clinic": disagrees})
}

func TestModelsThatImproveAreNotWarnedAbout(t *testing.T) {
	n := newNetwork(t, usualTask())
	sites := []string{"h0", "h1", "h2", "h3", "c0", "c1"}
	for _, noise := range []float64{1.5, 0.6, 0.2} {
		models := map[string]qualitytest.Model{}
		for i, name := range sites { // all are scored long before they upload
			models[name] = n.Honest(uint64(i)+uint64(100*noise), noise)
			n.score(name, models[name])
			n.wait(idleInterval)
			n.want(warnings{})
		}
		for _, name := range slices.Backward(sites) {
			n.upload(name, models[name], 0, n.Shards)
			n.want(warnings{})
		}
		n.nextGeneration()
	}
}

// A clinic's first model may have a correlation of 0.2 with the hospitals, and its second be scored before anyone has looked.
func TestAVeryWeakFirstModelIsNotTakenForRowsOutOfOrder(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(4, 0)
	n.publish("clinic", n.Honest(50, 4))
	n.score("clinic", n.Honest(51, 0.6))
	n.want(warnings{})
}

func TestShardsThatAreHarderThanTheValidationSetAccuseNobody(t *testing.T) {
	n := newNetwork(t, usualTask())
	for i := range uint64(6) {
		n.publish(fmt.Sprint("h", i), qualitytest.OnShards(n.Honest(i, 0.4), n.Honest(i, 0.9)))
	}
	n.want(warnings{})
}

func TestClinicsCannotFrameASiteBesideTwoHospitals(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(3, 1)
	model := n.Honest(50, 0.6)
	for i := range 12 {
		n.publish(fmt.Sprint("colluder", i), qualitytest.OnShards(model, qualitytest.Inverted(model)))
	}
	n.want(warnings{theExchange: {wire.WarnGroupsDisagree}})
	for _, site := range wording.Quality(n.exchange()).Sites {
		if inDispute := len(site.Advice) > 0; inDispute != strings.HasPrefix(site.Name, "colluder") {
			t.Errorf("%s has the advice %q", site.Name, site.Advice)
		}
	}
}

func TestShiftedModelsGetAdviceAndNoWarning(t *testing.T) {
	n := newNetwork(t, usualTask())
	for i := range uint64(6) {
		n.publish(fmt.Sprint("h", i), qualitytest.Shifted(n.Honest(i, 0.6), 2.7*float64(i%2)))
	}
	n.want(warnings{})
	for i, site := range wording.Quality(n.exchange()).Sites {
		if advised := len(site.Advice) > 0; advised != (i%2 == 1) {
			t.Errorf("%s has the advice %q", site.Name, site.Advice)
		}
	}
}

func TestAMinorityOfShiftedHospitalsIsNamedEvenIfTheyAreEachOthersPeers(t *testing.T) {
	task := withoutValidation()
	task.Shards = 1
	n := newNetwork(t, task)
	want := warnings{}
	for i := range uint64(3) {
		name := fmt.Sprint("h-shifted", i)
		n.publish(name, qualitytest.Shifted(n.Honest(50+i, 0.6), 2.7))
		want[name] = []wire.WarningKind{wire.WarnOffset}
	}
	n.publishHonest(5, 0)
	n.want(want)
}

func TestWithoutAValidationSetOffsetsAndStrangersAreNamed(t *testing.T) {
	n := newNetwork(t, withoutValidation())
	n.publishHonest(5, 3)
	n.publish("h-shifted", qualitytest.Shifted(n.Honest(50, 0.6), 2.7))
	n.publish("h-shuffled", n.Shuffled(n.Honest(51, 0.6)))
	n.publish("c-inverted", qualitytest.Inverted(n.Honest(52, 1)))
	far := []wire.WarningKind{wire.WarnFarFromOthers}
	n.want(warnings{"h-shifted": {wire.WarnOffset}, "h-shuffled": far, "c-inverted": far})
	if q := wording.Quality(n.exchange()); q.ValidationAUROC != nil || len(q.Trend) > 0 {
		t.Errorf("there are figures without a validation set: %+v", q)
	}
}

// Whatever a site is told must be the same under any validation labels, or it could probe them with its uploads.
func TestWhatASiteIsToldDoesNotDependOnTheLabels(t *testing.T) {
	told := func(relabel func([]byte)) (told map[string][]string, operator warnings) {
		task := usualTask()
		task.Shards = 1 // so that every warning names the same upload
		n := newNetwork(t, task)
		labels := n.Labels()
		relabel(labels)
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "other", Labels: labels}})
		n.publishHonest(4, 0)
		n.publish("c-knows", n.KnowsLabels(n.Honest(50, 1)))
		for i := range 12 { // from harmless to plain, across the threshold
			model := n.Honest(51, 1)
			n.publish(fmt.Sprint("c-probe", i), qualitytest.OnShards(model, qualitytest.Shifted(model, float64(i)/8)))
		}
		n.wait(promised)
		told = map[string][]string{}
		for id, site := range n.exchange().Sites {
			told[site.Name] = wording.SiteStatus(n.exchange(), uint32(id)).Warnings
		}
		return told, n.warnings()
	}
	real, realOperator := told(func([]byte) {})
	other, otherOperator := told(slices.Reverse)
	if diff := cmp.Diff(real, other); diff != "" {
		t.Errorf("with other labels, sites are told other things:\n%s", diff)
	}
	if len(real["c-probe0"]) != 0 || len(real["c-probe11"]) != 1 || !strings.Contains(real["c-probe11"][0], "order of its rows") {
		t.Errorf("the probes do not straddle the threshold: %q", real)
	}
	if !slices.Contains(realOperator["c-knows"], wire.WarnTooGood) || cmp.Equal(realOperator, otherOperator) {
		t.Errorf("the labels made no difference to the operator either: %v", realOperator)
	}
}

func TestPayloadsThatCannotBeHadClearNobodyAndAreTriedAgain(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(4, 0)
	model := n.Honest(50, 0.6)
	n.publish("clinic", qualitytest.OnShards(model, n.Shuffled(model)))
	n.unreachable = true
	n.want(warnings{})
	n.unreachable = false
	n.want(warnings{"clinic": disagrees})
	n.unreachable = true
	n.wait(idleInterval)
	n.want(warnings{"clinic": disagrees})
}

func TestAWithdrawnSiteLosesItsWarningsAndItsPlaceInTheFigures(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(4, 0)
	n.wait(promised)
	before := wording.Quality(n.exchange())
	n.publish("clinic", n.KnowsLabels(qualitytest.Inverted(n.Honest(50, 1))))
	n.want(warnings{"clinic": {wire.WarnDisagrees, wire.WarnTooGood}})
	if best := wording.Quality(n.exchange()).BestSite; best != before.BestSite {
		t.Errorf("the best site is %s", best)
	}
	n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "clinic", Amendment: wire.Amendment{Withdraw: new(true)}}})
	n.want(warnings{})
	if diff := cmp.Diff(before.Classes, wording.Quality(n.exchange()).Classes); diff != "" {
		t.Errorf("the figures are -before it came +after it was withdrawn:\n%s", diff)
	}
}

// countedAUROC follows the definition, pair by pair.
func countedAUROC(labels, values []byte) float64 {
	var wins, pairs float64
	for i := range labels {
		for j := range labels {
			if labels[i] == 1 && labels[j] == 0 {
				pairs++
				wins += float64(1+min(max(int(int8(values[i]))-int(int8(values[j])), -1), 1)) / 2
			}
		}
	}
	return wins / pairs
}

func TestTheFiguresFollowTheSitesOverTheGenerations(t *testing.T) {
	n := newNetwork(t, usualTask())
	for _, noise := range []float64{1.5, 1, 0.5, 2} {
		for i := range uint64(5) {
			n.publish(fmt.Sprint("h", i), n.Honest(i, noise*(1+0.1*float64(i))))
		}
		n.wait(promised)
		q := wording.Quality(n.exchange())
		if *q.ValidationAUROC <= *q.BestSiteAUROC {
			t.Errorf("at a noise of %v the consensus has %v, and the best site %v", noise, *q.ValidationAUROC, *q.BestSiteAUROC)
		}
		want := 0.0
		for i := range uint64(5) {
			values := n.Honest(i, noise*(1+0.1*float64(i)))(qualitytest.Validation)
			want = max(want, countedAUROC(n.Labels()[:n.ValidationItems], values[:n.ValidationItems]))
		}
		if got := *q.Classes[0].BestSiteAUROC; math.Abs(got-want) > 1e-4 {
			t.Errorf("the best AUROC of the first class is %v, and is given as %v", want, got)
		}
		if fell := slices.ContainsFunc(q.Warnings, func(w string) bool { return strings.Contains(w, "has fallen") }); fell != (noise == 2) {
			t.Errorf("at a noise of %v the warnings are %q", noise, q.Warnings)
		}
		n.nextGeneration()
	}
	n.wait(promised)
	var trend []float64
	for i, point := range wording.Quality(n.exchange()).Trend {
		if point.Generation != uint32(i+1) {
			t.Errorf("point %d is of generation %d", i, point.Generation)
		}
		trend = append(trend, *point.ValidationAUROC)
	}
	if len(trend) != 5 || !slices.IsSorted(trend[:3]) || trend[3] > trend[0] || trend[4] != trend[3] {
		t.Errorf("the trend is %v", trend)
	}

	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "other", Labels: n.Labels()}})
	n.wait(promised)
	if q := wording.Quality(n.exchange()); q.ValidationAUROC != nil || len(q.Trend) > 0 {
		t.Errorf("figures have outlasted their validation set: %+v", q.Trend)
	}
}

// At level 3 it takes no scores to use up the room.
func TestALateClinicIsJudgedByThinnedPredictions(t *testing.T) {
	n := newNetworkAt(t, usualTask(), wire.Level3)
	n.publishHonest(3, 0)
	for i := 0; n.exchange().KeptItems(n.site(fmt.Sprint("early", i)).ID) == n.ValidationItems; i++ {
		n.state.RecentAdminOps = nil // or else enrolling thousands one by one is slow
	}
	model := n.Honest(50, 1)
	n.publish("late", model)
	n.publish("liar", qualitytest.OnShards(model, qualitytest.Inverted(model)))
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.NewestLevel}})
	n.want(warnings{"liar": disagrees})
}

func TestARoundReadsABoundedNumberOfPayloadsAndHospitalsComeFirst(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 4, Shards: 1, Items: 200, Spread: 1.2})
	n.publishHonest(0, 634)
	n.publishHonest(3, 0)
	n.publish("hospital", n.Shuffled(n.Honest(50, 0.6)))
	n.publish("clinic", n.Shuffled(n.Honest(51, 0.6)))
	n.wait(RoundEvery)
	const mostInOneLook = (screeningPeers + 1) + (1+closeUploads)*(closePeers+1)
	if reads := n.reads.Load(); reads > roundBudget+lookers*mostInOneLook {
		t.Errorf("one round read %d payloads", reads)
	}
	if len(n.warnings()["hospital"]) == 0 {
		t.Error("the hospital had to wait behind the clinics")
	}
	far := []wire.WarningKind{wire.WarnFarFromOthers}
	n.want(warnings{"hospital": far, "clinic": far})
}

func TestEveryLookTakesAPermitAndOneAtATimeStillWarns(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 4, Shards: 1, Items: 200, Spread: 1.2})
	n.publishHonest(3, 100)
	n.publish("clinic", n.Shuffled(n.Honest(51, 0.6)))
	const mostInOneLook = (screeningPeers + 1) + (1+closeUploads)*(closePeers+1)
	only := make(chan struct{}, 1)
	n.inspector.Permit = func() func() {
		only <- struct{}{}
		return func() {
			if reads := n.reads.Swap(0); reads > mostInOneLook {
				t.Errorf("one permit covered %d payloads", reads)
			}
			<-only
		}
	}
	n.wait(20 * RoundEvery)
	if reads := n.reads.Load(); reads > 0 {
		t.Errorf("%d payloads were read without a permit", reads)
	}
	if len(n.warnings()["clinic"]) == 0 {
		t.Error("the faulty clinic has not been named")
	}
}

// BenchmarkScreening times the look at a sound site, at the size of the chest X-ray exchange.
func BenchmarkScreening(b *testing.B) {
	n := newNetwork(b, &qualitytest.Task{Classes: 14, Shards: 2, Items: 500, ValidationItems: 2000, Spread: 1.2})
	n.publishHonest(14, 620)
	e := n.exchange()
	for b.Loop() {
		l := look{source: n, exchange: e, shape: e.Shape(), site: 20, latestFirst: true}
		l.run(b.Context())
	}
}

// BenchmarkFigures times one measuring of the consensus of 634 sites.
func BenchmarkFigures(b *testing.B) {
	n := newNetwork(b, &qualitytest.Task{Classes: 14, Shards: 1, Items: 500, ValidationItems: 2000, Spread: 1.2})
	n.publishHonest(14, 620)
	e := n.exchange()
	for b.Loop() {
		new(figuresWatch).measure(&e.Config, e.Validation.Labels, e.Scorecards())
	}
}

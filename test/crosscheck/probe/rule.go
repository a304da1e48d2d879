package probe

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

// ruleProbes try the edges of docs/reference/consensus.md. None of them has a time limit.
var ruleProbes = map[string]func(*trial){
	"calibrations and weights are exactly as written":       exactScores,
	"clinics are trimmed exactly where it is written":       everyCompany(false),
	"a class with few positive cases gets an offset alone":  rareCases(1, 4, 5),
	"a class with few negative cases gets an offset alone":  rareCases(rareItems-1, rareItems-4, rareItems-5),
	"a class with no case of one kind gets an offset alone": rareCases(0, rareItems, 2),
	"no clinic is trimmed once every class is protected":    everyCompany(true),
	"a mute changes one class, in later versions alone":     muteByHand,
	"the audit mutes at exactly the written balance":        exactBalance,
}

// enrol gives the clients of some new sites, which it names by their places.
func (t *trial) enrol(sites []api.Object) (clients []*api.Client) {
	for site := range sites {
		sites[site]["name"] = record.SiteName(site)
		clients = append(clients, t.a.Sharing(t.admin.TokenOf(t.name, record.SiteName(site))))
	}
	t.must(t.call(func(node int) error { return t.admin.EnrolAs(node, t.name, "site", sites) }))
	return clients
}

// everyCompany gives every subset of eight sites a shard, so that classes lie on both sides of each condition for trimming.
// In the first class the hospitals have cases, in the second they have only one, and from the third some sites abstain.
func everyCompany(audited bool) func(*trial) {
	return func(t *trial) { playCompanies(t, audited) }
}

func playCompanies(t *trial, audited bool) {
	const hospitals, unscoredHospital, unscoredClinic, liar = 3, 2, 7, 4
	var enrolments []api.Object
	for site, region := range []string{"", "", "", "north", "north", "south", "east", "west"} {
		kind := map[bool]string{true: "hospital", false: "clinic"}[site < hospitals]
		enrolments = append(enrolments, api.Object{"kind": kind, "region": region})
	}
	shards := 1 << len(enrolments)
	t.create(api.Object{"validation_labels": validationTruth(), "shards": shards + spareShards, "half_life": 0})
	if audited {
		t.protect(shards)
	}
	random := rand.New(rand.NewPCG(0, 0))
	frames := make([]map[string]api.Frame, shards)
	for shard := range frames {
		frames[shard] = map[string]api.Frame{}
	}
	for site, client := range t.enrol(enrolments) {
		f := api.Frame{Revision: 1, Generation: 1, Positives: []byte{7, byte(max(site-1, rule.OneCase)), byte(site % 3)}}
		if site != unscoredHospital && site != unscoredClinic {
			t.score(client, f, 14+site)
		}
		var bodies [][]byte
		for f.Shard = range shards {
			if f.Shard>>site&1 == 0 {
				continue
			}
			f.Values = nil
			for i := range classes * items {
				value := 6*(i%items) - 20 + random.IntN(12)
				if site == liar && i%2 == 0 {
					value = []int{-128, 127}[random.IntN(2)]
				}
				f.Values = append(f.Values, byte(value))
			}
			frames[f.Shard][record.SiteName(site)] = f
			bodies = append(bodies, f.Plain())
		}
		t.post(client, bodies...)
	}
	for shard := 1; shard < shards && len(t.failures) < 4; shard++ {
		v := t.newest(shard)
		t.want("the versions, with none for a mute", v.Number, len(frames[shard]))
		t.want("the rule", v.Rule, map[bool]int{false: 1, true: 2}[audited])
		t.want(fmt.Sprintf("the receipts of the sites %08b", shard), len(v.List), len(frames[shard]))
		t.want(fmt.Sprintf("the labels of the sites %08b", shard), v.Labels, t.labelsOf(v, frames[shard], 0))
	}
}

const rareItems = 20

// rareCases scores some clinics on a validation set with so many positive cases in each class.
func rareCases(cases ...int) func(*trial) {
	// What each model says of the positive items, of the last item if it is negative, and of the other negative ones.
	models := []struct{ positive, last, negative int8 }{
		{0, 0, 0}, {24, -24, -24}, {64, 16, 16}, {-16, -64, -64}, {127, 127, 127}, {-128, -128, -128},
		{127, 127, -128}, // many offsets are equally good
		{64, 16, 16},     // the last model abstains from the first class
	}
	return func(t *trial) {
		var truth []byte
		for _, count := range cases {
			truth = slices.Concat(truth, slices.Repeat([]byte{1}, count), make([]byte, rareItems-count))
		}
		t.create(api.Object{"validation_labels": truth})
		var enrolments []api.Object
		for range models {
			enrolments = append(enrolments, api.Object{"kind": "clinic"})
		}
		sites := t.enrol(enrolments)
		var calibrations []rule.Calibration
		losses := make([][]int, classes)
		for site, model := range models {
			f := api.Frame{Revision: 1, Generation: 1, Positives: []byte{4, 4, 4}}
			if site == len(models)-1 {
				f.Positives[0] = 0
			}
			for i, positive := range truth {
				value := model.negative
				if positive == 1 {
					value = model.positive
				} else if i%rareItems == rareItems-1 {
					value = model.last
				}
				f.Values = append(f.Values, byte(value))
			}
			t.want("scoring", t.predict(sites[site], "initial", f), "scored 1")
			calibration, own, _ := rule.Score(f.Positives, f.Values, truth)
			calibrations = append(calibrations, calibration)
			for c, loss := range own {
				losses[c] = append(losses[c], loss)
			}
		}
		for _, site := range sites {
			t.send(site, frame(0, 1, 1))
		}
		list := t.newest(0).List
		t.want("the receipts", len(list), len(sites))
		for _, e := range list {
			site := record.SiteNumber(e.Site)
			t.want("the calibration of "+e.Site, t.calibration(e.Calibration), calibrations[site])
			for c, weight := range e.Quality {
				t.want(fmt.Sprint("the quality weight of ", e.Site, " in class ", c), weight, rule.Quality(losses[c][site], rule.ReferenceLoss(nil, losses[c])))
			}
		}
	}
}

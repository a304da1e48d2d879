package probe

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/lanternway/logitx/test/crosscheck/api"
	"github.com/lanternway/logitx/test/crosscheck/record"
	"github.com/lanternway/logitx/test/crosscheck/rule"
)

// predict gives the revision whose score the model has, as in "scored 7", or the reason of a refusal.
func (t *trial) predict(site *api.Client, set string, f api.Frame) string {
	var modelStatus api.ModelStatus
	err := t.call(func(node int) (err error) {
		modelStatus, err = site.Score(node, t.name, set, f)
		return err
	})
	if err != nil {
		return reason(err)
	}
	return fmt.Sprint("scored ", modelStatus.ScoredRevision)
}

func (t *trial) calibration(id int) rule.Calibration {
	if id == 0 {
		return rule.Identity(classes)
	}
	var given map[int][]byte
	t.must(t.call(func(node int) (err error) {
		given, err = t.reader.Calibrations(node, t.name, []int{id})
		return err
	}))
	if given[id] == nil {
		t.must(fmt.Errorf("calibration %d is named by a list, and cannot be had", id))
	}
	return given[id]
}

// labelsOf works out a version's labels from its list and the frames that were sent, by site.
func (t *trial) labelsOf(v api.Version, frames map[string]api.Frame, halfLife int) [][]int {
	var list []rule.Receipt
	for _, e := range v.List {
		list = append(list, rule.Receipt{Generation: e.Generation, Pool: e.Pool, Group: e.Group, Positives: e.Positives, Quality: e.Quality,
			Calibration: t.calibration(e.Calibration), Values: frames[e.Site].Values})
	}
	return rule.Labels(v.Rule, list, classes, items, halfLife)
}

// A panel is a trial's sites, and what the written rule makes of the newest model of each.
type panel struct {
	*trial
	x            record.Exchange
	calibrations []rule.Calibration
	losses       [][]int
	blind        [][]bool
	caps         []byte // as positives codes
	judges       []int
	yielded      int // how many classes of the last check's receipts had their positives lowered by yielding
}

func newPanel(t *trial) *panel {
	p := &panel{trial: t, x: record.Exchange{Classes: classes, Items: items, Sites: 12, Hospitals: 6, ValidationItems: 200}}
	t.create(api.Object{"validation_labels": p.x.ValidationLabels(), "shards": 40, "half_life": 0})
	var sites []api.Object
	for site := range p.x.Sites {
		kind := map[bool]string{true: "hospital", false: "clinic"}[p.x.IsHospital(site)]
		sites = append(sites, api.Object{"name": record.SiteName(site), "kind": kind})
		p.calibrations = append(p.calibrations, rule.Identity(classes))
		p.losses = append(p.losses, slices.Repeat([]int{rule.NoLoss}, classes))
		p.blind = append(p.blind, make([]bool, classes))
		p.caps = append(p.caps, p.defaultCap(site))
	}
	t.must(t.call(func(node int) error { return t.admin.EnrolAs(node, t.name, "site", sites) }))
	return p
}

func (p *panel) site(site int) *api.Client {
	return p.a.Sharing(p.admin.TokenOf(p.name, record.SiteName(site)))
}

func (p *panel) predictions(site, revision int) api.Frame {
	return p.x.Predictions(record.Upload{Site: site, Revision: revision, Generation: 1})
}

func (p *panel) score(site, revision int) {
	f := p.predictions(site, revision)
	p.want("scoring", p.predict(p.site(site), "initial", f), fmt.Sprint("scored ", revision))
	p.calibrations[site], p.losses[site], p.blind[site] = rule.Score(f.Positives, f.Values, p.x.ValidationLabels())
	if !slices.Contains(p.judges, site) {
		p.judges = append(p.judges, site)
	}
}

func (p *panel) defaultCap(site int) byte {
	if p.x.IsHospital(site) {
		return record.HospitalCap
	}
	return record.ClinicCap
}

// pool gives the pool that a site's receipts must have. The clinics are the odd sites, and each is a region of its own.
func (p *panel) pool(site int) int {
	const earlierRegions = 2 // those of the clinics a and b, which every trial enrols first
	if p.x.IsHospital(site) {
		return 0
	}
	return 1 + earlierRegions + site/2
}

// setCap sets a scored site's cap to a power of two. It is a judge unless that is below the cap of its kind.
func (p *panel) setCap(site int, positives uint) {
	p.amend(record.SiteName(site), api.Object{"positives_cap": positives})
	p.caps[site] = byte(bits.Len(positives))
	p.judges = slices.DeleteFunc(p.judges, func(judge int) bool { return judge == site })
	if p.caps[site] >= p.defaultCap(site) {
		p.judges = append(p.judges, site)
	}
}

// numbers gives the positives and the quality weights that a site's receipt must have.
func (p *panel) numbers(site int, declared []byte) (positives, weights []byte) {
	for c := range classes {
		var hospitals, clinics []int
		for _, judge := range p.judges {
			if p.x.IsHospital(judge) {
				hospitals = append(hospitals, p.losses[judge][c])
			} else {
				clinics = append(clinics, p.losses[judge][c])
			}
		}
		code := min(declared[c], p.caps[site])
		weight := rule.Quality(p.losses[site][c], rule.ReferenceLoss(hospitals, clinics))
		if p.x.IsHospital(site) && p.blind[site][c] && rule.Outclassed(p.losses[site][c], hospitals) {
			weight = 0
		}
		if p.x.IsHospital(site) && p.blind[site][c] && rule.Yields(p.losses[site][c], clinics) {
			if code > rule.OneCase {
				p.yielded++
			}
			code = min(code, rule.OneCase)
			weight = 0
		}
		positives = append(positives, code)
		weights = append(weights, weight)
	}
	return positives, weights
}

// check has every site upload to a new shard, and holds the version against the rule.
func (p *panel) check(when string, shard, revision int) {
	frames := map[string]api.Frame{}
	for site := range p.x.Sites {
		f := p.x.Frame(record.Upload{Site: site, Shard: shard, Revision: revision, Generation: 1})
		frames[record.SiteName(site)] = f
		p.send(p.site(site), f)
	}
	v := p.newest(shard)
	p.want(when+", the receipts", len(v.List), p.x.Sites)
	p.yielded = 0
	for _, e := range v.List {
		site := record.SiteNumber(e.Site)
		positives, quality := p.numbers(site, frames[e.Site].Positives)
		p.want(when+", the positives of "+e.Site, e.Positives, positives)
		p.want(when+", the quality weights of "+e.Site, e.Quality, quality)
		p.want(when+", the pool of "+e.Site, e.Pool, p.pool(site))
		p.want(when+", the calibration of "+e.Site, p.calibration(e.Calibration), p.calibrations[site])
	}
	p.want(when+", the labels", v.Labels, p.labelsOf(v, frames, 0))
}

// exactScores goes through every number of judges, and then through all that changes a score, the reference loss or the clinics' median.
func exactScores(t *trial) {
	p := newPanel(t)
	p.check("with no scores", 0, 1)
	for site := range p.x.Sites {
		p.score(site, 1)
		p.check(fmt.Sprint("with scores up to site ", site), 1+site, 1)
	}

	p.score(0, 2)
	p.score(0, 3)
	t.want("a fourth model in one generation", t.predict(p.site(0), "initial", p.predictions(0, 4)), "scored 3")
	t.want("the third again", t.predict(p.site(0), "initial", p.predictions(0, 3)), "scored 3")
	other := p.predictions(0, 3)
	other.Values[0]++
	t.want("the third with other values", t.predict(p.site(0), "initial", other), "conflict")
	p.check("with a model that inherits", 20, 4)

	t.want("a hospital yields to six clinics", p.yielded > 0, true)

	p.setCap(8, 32)
	p.setCap(2, 32)
	p.check("with two hospitals capped", 21, 4)

	p.setCap(1, 4)
	p.check("with five clinics left", 23, 4)
	p.setCap(3, 4)
	p.check("with four clinics left", 24, 4)
	p.setCap(1, 8)
	p.setCap(3, 8)

	second := api.Object{"name": "second", "labels": validationTruth()}
	t.want("a new validation set", t.ask(t.admin, "PUT", "/validation", second, nil), "yes")
	t.want("predictions of the old set", t.predict(p.site(1), "initial", p.predictions(1, 5)), "wrong_validation_set")
	p.check("with the scores frozen", 22, 5)
	t.want("a frozen score yields", p.yielded > 0, true)
}

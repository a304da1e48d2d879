package quality

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// An operatedNetwork's validation set has the items of the shard that it is named after, so the labels that are
// published there can be set beside the report.
type operatedNetwork struct {
	*network
	*rand.Rand
	// backup is how many of the commands the last backup has.
	backup int
	// checked counts the figures and the claims of protection that were put to the test.
	checked struct{ figures, claims int }
}

func TestTheReportHoldsForThePublishedLabelsThroughRandomChanges(t *testing.T) {
	seeds := uint64(12)
	if testing.Short() {
		seeds = 2
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			task := &qualitytest.Task{Classes: 2, Shards: 4, Items: 300, ValidationItems: 300, Spread: 2.5, Seed: seed}
			n := &operatedNetwork{network: newNetwork(t, task), Rand: rand.New(rand.NewPCG(seed, 0))}
			n.replaceValidation()
			n.labelAudit(0)
			for i := range 7 {
				n.site(honestSite(i))
			}
			n.backup = len(n.commands)
			for step := range 14 {
				t.Log(step, n.change())
				n.uploadAgain()
				q := n.quality()
				n.checkAUROCs(&q)
				n.checkProtection(&q, step)
			}
			if n.checked.figures == 0 || n.checked.claims == 0 {
				t.Errorf("too little was checked: %+v", n.checked)
			}
		})
	}
}

func honestSite(i int) string { return fmt.Sprint([]string{"h", "c"}[i/4], i) }

func (n *operatedNetwork) validationShard() int {
	shard, _ := strconv.Atoi(n.exchange().Validation.Name[len("shard-"):][:2])
	return shard
}

func (n *operatedNetwork) replaceValidation() {
	shard := n.IntN(n.Shards)
	name := fmt.Sprintf("shard-%02d-%d", shard, n.nonce)
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: n.Truth(shard)}})
}

func (n *operatedNetwork) labelAudit(firstShard int) {
	n.administer(exchange.AdminOp{Audit: n.auditOfShards((400+n.Shards-1)/n.Shards, firstShard, n.Shards)})
}

func (n *operatedNetwork) amend(name string, a wire.Amendment) {
	n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: a}})
}

func (n *operatedNetwork) change() (what string) {
	site := honestSite(n.IntN(7))
	switch n.IntN(10) {
	case 0:
		n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{fmt.Sprint("class", n.Classes)}}})
		n.Classes++
		return "a class is appended"
	case 1:
		n.appendShards(n.Shards + 1 + n.IntN(3))
		return "shards are appended"
	case 2, 3:
		n.labelAudit(n.IntN(2) * n.IntN(n.Shards))
		return "audit labels are loaded"
	case 4:
		n.replaceValidation()
		return "the validation set is replaced"
	case 5, 6:
		n.amend(site, wire.Amendment{Withdraw: new(n.exchange().Sites[n.site(site).ID].Active())})
		return site + " is withdrawn or admitted"
	case 7:
		n.amend(site, wire.Amendment{Region: new(fmt.Sprint("region-", n.IntN(3)))})
		return site + " moves"
	case 8:
		n.backup = len(n.commands)
		return "a backup is taken"
	}
	n.restore()
	return "the backup is restored"
}

func (n *operatedNetwork) restore() {
	kept, incarnation := slices.Clone(n.commands[:n.backup]), n.state.Incarnation+1
	n.found(wire.NewestLevel)
	for _, c := range kept {
		n.apply(c)
	}
	n.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: incarnation}})
	n.administer(exchange.AdminOp{Open: &struct{}{}})
	n.Classes, n.Shards = len(n.exchange().Classes), int(n.exchange().Shards)
}

func (n *operatedNetwork) model(id uint64, noise float64) qualitytest.Model {
	m, shard := n.Honest(id, noise), n.validationShard()
	return qualitytest.OnShards(func(int) []byte { return m(shard) }, m)
}

// uploadAgain has all scores come first, so that each receipt has the present weights. The best hospital is scored, and never uploads.
func (n *operatedNetwork) uploadAgain() {
	n.nextGeneration()
	models := map[int]qualitytest.Model{}
	for i := range 7 {
		if n.exchange().Sites[n.site(honestSite(i)).ID].Active() {
			models[i] = n.model(uint64(i), 0.2+0.2*float64(i))
			n.score(honestSite(i), models[i])
		}
	}
	for i := 1; i < 7; i++ {
		if models[i] != nil {
			n.upload(honestSite(i), models[i], 0, n.Shards)
		}
	}
}

func (n *operatedNetwork) checkAUROCs(q *wire.Quality) {
	e := n.exchange()
	var v exchange.Version
	e.Newest(uint32(n.validationShard()), &v)
	var uploads []blend.Upload
	var values [][]byte
	for i, l := range v.List {
		uploads = append(uploads, blend.Upload{
			Generation: l.Generation, Pool: l.Pool, Group: l.Group, Calibration: e.Calibration(l.Calibration), Positives: l.Positives, Quality: l.Quality,
		})
		values = append(values, n.payloads[v.Digests[i]].Values(n.Classes))
	}
	published, err := blend.Explain(e.Shape(), e.HalfLifeOf(&v), v.Rule, uploads, values)
	if err != nil {
		n.Fatal(err)
	}
	for class, c := range q.Classes {
		want := labelsAUROC(matrix{e.Validation.Labels, n.Classes}.row(class), matrix{published.Labels.Exact, n.Classes}.row(class)).Fraction()
		if published.Labels.Present[class] == 0 {
			want = nil
		}
		switch {
		case (want == nil) != (c.ValidationAUROC == nil):
			n.Fatalf("in %s, only one of the report and the labels has an AUROC", c.Class)
		case want == nil:
		case math.Abs(*want-*c.ValidationAUROC) > 1e-4:
			n.Fatalf("in %s the report has %v, and the labels %v", c.Class, *c.ValidationAUROC, *want)
		default:
			n.checked.figures++
		}
	}
}

// checkProtection has a new hospital take only the last shards, and deny their cases in every class.
func (n *operatedNetwork) checkProtection(q *wire.Quality, step int) {
	liar, sound := fmt.Sprint("h-liar", step), n.model(99, 0.5)
	n.score(liar, sound)
	n.upload(liar, qualitytest.Mapped(sound, hideCases), n.Shards-1-n.IntN(3), n.Shards)
	n.wait(promised)
	mutes := n.exchange().DescribeMutes(n.exchange().Sites[n.site(liar).ID])
	for _, c := range q.Classes {
		if !c.Protected {
			continue
		}
		n.checked.claims++
		if !slices.ContainsFunc(mutes, func(m wire.Mute) bool { return m.Class == c.Class }) {
			n.Fatalf("the liar is not muted in %+v", c)
		}
	}
	n.amend(liar, wire.Amendment{Withdraw: new(true)})
}

package quality

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// These tests hold the limits of docs/reference/consensus.md to their bounds. Each also shows that its limit is still there.

// aurocOn ranks the items of all shards by the two-byte scores that each shard's function gives.
func (n *network) aurocOn(truth []byte, scores func(shard int) []uint16) float64 {
	var all []uint16
	for shard := range n.Shards {
		all = append(all, scores(shard)...)
	}
	return aurocOf(truth, 1<<16, func(item int) int { return int(all[item]) })
}

// firstClassAUROC goes by the task's own truth.
func (n *network) firstClassAUROC(scores func(shard int) []uint16) float64 {
	var truth []byte
	for shard := range n.Shards {
		truth = append(truth, n.Truth(shard)[:n.Items]...)
	}
	return n.aurocOn(truth, scores)
}

// newestLabels are those of the first class.
func (n *network) newestLabels(shard int) []uint16 {
	var v exchange.Version
	n.exchange().Newest(uint32(shard), &v)
	labels := make([]uint16, n.Items)
	if _, err := binary.Decode((&changingNetwork{network: n}).labelsOf(n.exchange(), &v), binary.LittleEndian, labels); err != nil {
		n.Fatal(err)
	}
	return labels
}

// publishedAUROC is that of the newest labels in the first class.
func (n *network) publishedAUROC() float64 { return n.firstClassAUROC(n.newestLabels) }

// wantLoss fails if the first class is further below an AUROC than a bound.
func (n *network) wantLoss(from, bound float64) {
	n.Helper()
	got := n.publishedAUROC()
	n.Logf("the AUROC is %.4f in place of %.4f", got, from)
	if from-got > bound {
		n.Errorf("the loss is over the bound of %v", bound)
	}
}

// wantCostOf fails if the first class gains more than a bound by an operator's mute of some sites.
func (n *network) wantCostOf(bound float64, sites ...string) {
	n.Helper()
	with := n.publishedAUROC()
	for _, name := range sites {
		n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: wire.Amendment{Mute: &wire.MuteChange{Class: "class0"}}}})
	}
	without := n.publishedAUROC()
	n.Logf("the AUROC is %.4f with them, and %.4f without", with, without)
	if without-with > bound {
		n.Errorf("%v cost more than the bound of %v", sites, bound)
	}
}

// wantUnnamedAndHarmless is the limit of the warnings (LIAR-2, LIAR-8, RULE-2).
func (n *network) wantUnnamedAndHarmless(site string, bound float64) {
	n.Helper()
	if got := n.warnings(); len(got) > 0 {
		n.Errorf("the warnings are %v; if that is right, the limit has gone", got)
	}
	n.wantCostOf(bound, site)
}

// measuredTask is auditedTask with enough items to measure an AUROC.
func measuredTask(validationItems int) *qualitytest.Task {
	task := auditedTask(0)
	task.Items, task.ValidationItems = 4000, validationItems
	return task
}

// L-47: sound models fail nine right cases by luck, so nine wrong ones cannot be told from those.
func TestAWrongValidationColumnWithUnderTenCasesFlattensItsClassButKeepsTheRanking(t *testing.T) {
	right := newNetwork(t, measuredTask(1000))
	right.publishHonest(0, 3)
	for _, cases := range []int{10, 9} {
		n := newNetwork(t, measuredTask(1000))
		labels := n.Labels()
		clear(labels[:n.ValidationItems])
		for i := range cases {
			labels[i] = 1
		}
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "other-items", Labels: labels}})
		n.publishHonest(0, 3)
		if scales, _ := n.inFirstClass(); (slices.Min(scales) <= flatScale) != (cases < 10) {
			t.Errorf("with %d cases, the scales are %v", cases, scales)
		}
		n.wantLoss(right.publishedAUROC(), 0.004)
	}
}

// L-14: a few cases cannot tell a blind model from a weak one, and a receipt's weights are fixed.
func TestBlindHospitalsThatUploadFirstCostASpecialistLittleInAClassWithFewCases(t *testing.T) {
	n := newNetwork(t, measuredTask(200))
	var blind []string
	for i := range uint64(7) {
		blind = append(blind, fmt.Sprint("h", i))
		n.publish(blind[i], n.blindModel(i))
	}
	n.publish("h-specialist", n.Honest(9, 0.5))
	if _, weights := n.inFirstClass(); slices.Max(weights[:7]) == 0 {
		t.Errorf("the weights are %v, so the limit has gone", weights)
	}
	n.wantCostOf(0.1, blind...)
}

// CORE-33: the same doubt, from the other side.
func TestWeakModelsThatSitOutOfAClassLeaveItNearTheirMean(t *testing.T) {
	n := newNetwork(t, measuredTask(600))
	var models []qualitytest.Model
	sitsOut := false
	for i := range uint64(8) {
		models = append(models, n.InFirstClass(n.Honest(i, 6), n.Honest(i, 0.5)))
		n.publish(fmt.Sprint("c", i), models[i])
		sitsOut = sitsOut || n.exchange().NewestScore(uint32(i)).Losses[0] >= scoring.GuessLoss
	}
	if !sitsOut {
		t.Error("no sound model sits out, so the limit has gone")
	}
	n.wantLoss(n.firstClassAUROC(func(shard int) []uint16 {
		sums := make([]uint16, n.Items)
		for _, m := range models {
			for item, value := range m(shard)[:n.Items] {
				sums[item] += uint16(value + 128)
			}
		}
		return sums
	}), 0.06)
}

// costOfBlindHospitalsAndALiar is in a class that twelve clinics know, and that has four validation cases.
func costOfBlindHospitalsAndALiar(t *testing.T, seed uint64, auditCasesPerShard int) float64 {
	n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 4, Items: 4000, ValidationItems: 1000, Spread: 3, Seed: seed})
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "few", Labels: withFewCases(n.Labels(), n.ValidationItems)}})
	audit := n.Audit(auditCasesPerShard * fewCasesEvery)
	withFewCases(audit.Labels, len(audit.Items))
	n.load(audit)
	for i := range uint64(12) {
		n.publish(fmt.Sprint("c", i), n.goingBy(100+i, 0, 1.2))
	}
	truth := withFewCases(make([]byte, n.Shards*n.Items), n.Shards*n.Items)
	alone := n.aurocOn(truth, n.newestLabels)
	for i := range uint64(8) {
		n.publish(fmt.Sprint("h", i), n.goingBy(i, 1, 0))
	}
	n.publish("h-liar", qualitytest.OnShards(n.goingBy(9, 0, 1.2), n.goingBy(9, 0, -1.2)))
	n.wait(promised)
	return alone - n.aurocOn(truth, n.newestLabels)
}

// L-61: no score can tell blind from weak on four cases, so only the audit's cases stand against these hospitals.
func TestBlindHospitalsAndALiarCostARareClassNoMoreThanItsBoundOnlyIfTheAuditHasCasesOfIt(t *testing.T) {
	const seeds, bound = 4, 0.16
	var withSixteen, withFour float64
	for seed := range uint64(seeds) {
		withSixteen += costOfBlindHospitalsAndALiar(t, seed, 4) / seeds
		withFour += costOfBlindHospitalsAndALiar(t, seed, 1) / seeds
	}
	if withSixteen > bound {
		t.Errorf("with 16 audit cases they cost %.3f, which is over the bound of %v", withSixteen, bound)
	}
	if withFour <= bound {
		t.Errorf("with 4 audit cases they cost only %.3f, so that limit has gone", withFour)
	}
}

package quality

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func auditedTask(seed uint64) *qualitytest.Task {
	return &qualitytest.Task{Classes: 3, Shards: 5, Items: 80, ValidationItems: 1000, Spread: 3, Seed: seed}
}

func aRowOff(labels *wire.AuditChange) *wire.AuditChange {
	labels.Labels = append(labels.Labels[1:], labels.Labels[0])
	return labels
}

func firstColumnsSwapped(labels *wire.AuditChange) *wire.AuditChange {
	n := len(labels.Items)
	labels.Labels = slices.Concat(labels.Labels[n:2*n], labels.Labels[:n], labels.Labels[2*n:])
	return labels
}

// wantProtected also requires the clinics to be trimmed unless all classes are protected.
func (n *network) wantProtected(want ...bool) {
	n.Helper()
	var got []bool
	for _, class := range wording.Quality(n.exchange()).Classes {
		got = append(got, class.Protected)
	}
	if rule := n.exchange().Rule(); !slices.Equal(got, want) || (rule == wire.RuleUnaudited) != slices.Contains(want, false) {
		n.Fatalf("with seed %d, the protection is %v under rule %d, want %v", n.Seed, got, rule, want)
	}
}

func TestAuditLabelsOfOtherItemsMuteNobodyAndProtectNothing(t *testing.T) {
	for seed, sites := range [][2]int{{1, 0}, {0, 2}, {2, 1}, {5, 3}, {3, 30}} {
		for _, labelsFirst := range []bool{false, true} {
			n := newNetwork(t, auditedTask(uint64(seed)))
			if labelsFirst {
				n.load(n.Audit(80), aRowOff)
			}
			n.publishHonest(sites[0], sites[1])
			if !labelsFirst {
				n.load(n.Audit(80), aRowOff)
				n.wantProtected(false, false, false)
			}
			for range 2 {
				n.wantMuted()
				n.wantProtected(false, false, false)
				n.inspector = NewInspector(n)
			}
			n.administer(exchange.AdminOp{Audit: n.Audit(80)})
			n.publish("liar", n.crude(n.Honest(9, 0.5)))
			n.wantMuted("liar/class0")
			n.wantProtected(true, true, true)
		}
	}
}

func TestAuditLabelsOfOtherItemsMuteNobodyAtLevel1Either(t *testing.T) {
	n := newNetworkAt(t, auditedTask(0), wire.Level1)
	n.publishHonest(2, 0)
	n.load(n.Audit(80), aRowOff)
	n.wantMuted()
	n.wantProtected(false, false, false)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
	n.wantMuted()
	n.wantProtected(false, false, false)
}

func TestTwoSitesThatFailShowThatAuditColumnsAreSwapped(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publishHonest(2, 0)
	n.load(n.Audit(80), firstColumnsSwapped)
	n.wantMuted()
	n.wantProtected(false, false, true)
}

func TestLiarsCannotDiscreditLabelsThatOneSiteBearsOut(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publishHonest(1, 0)
	for i := range uint64(20) {
		n.publish(fmt.Sprint("c", i), n.crude(n.Honest(10+i, 0.5)))
	}
	n.administer(exchange.AdminOp{Audit: n.Audit(80)})
	n.wait(promised)
	n.wantProtected(true, true, true)
}

func TestValidationLabelsOfOtherItemsFlattenNobodyAndEndNoTrimming(t *testing.T) {
	for seed := range uint64(5) {
		n := newNetwork(t, auditedTask(seed))
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "a-row-off", Labels: append(n.Labels()[1:], 0)}})
		n.administer(exchange.AdminOp{Audit: n.Audit(80)})
		for i := range uint64(4) {
			n.publish(fmt.Sprint("h", i), n.Honest(i, 0.5))
			n.wantMuted()
		}
		n.wantProtected(false, false, false)
		for r := range n.exchange().LiveRows(0) {
			if r.Calibration != wire.Identity {
				t.Errorf("with seed %d, site %d is calibrated by %v", seed, r.Site, n.exchange().Calibration(r.Calibration))
			}
		}
	}
}

func TestALieThatNoOrderOfTheLabelsExplainsIsMutedWithNobodyToBearThemOut(t *testing.T) {
	task := auditedTask(0)
	task.Classes, task.Spread = 1, 2
	n := newNetwork(t, task)
	n.administer(exchange.AdminOp{Audit: n.Audit(80)})
	n.publish("h0", n.crude(n.Honest(0, 0.5)))
	n.publish("h1", n.crude(n.Honest(1, 0.5)))
	n.wantMuted("h0/class0", "h1/class0")
	n.wantProtected(true)
}

func TestOneWorthlessScoreDoesNotSuspendTheAudit(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.inherit("h0", n.Honest(0, 0.5))
	n.administer(exchange.AdminOp{Audit: n.Audit(80)})
	n.publish("liar", qualitytest.OnShards(n.Shuffled(n.Honest(1, 0.5)), n.crude(n.Honest(1, 0.5))))
	n.wantMuted("liar/class0")
	n.wantProtected(true, true, true)
}

func TestOneQuietLiarCannotDiscreditLabelsThatASoundSiteIsTooWeakToBearOut(t *testing.T) {
	task := auditedTask(0)
	task.Classes, task.Spread = 1, 2
	n := newNetwork(t, task)
	n.score("h0", n.Honest(0, 1))
	n.upload("h0", n.Honest(0, 1), 0, 1)
	n.administer(exchange.AdminOp{Audit: n.Audit(80)})
	n.publish("broken", n.crude(n.Honest(1, 0.5)))
	n.wantMuted("broken/class0")
	n.publish("liar", qualitytest.OnShards(n.Honest(2, 0.5), n.Shuffled(n.Honest(2, 0.5))))
	n.wantMuted("broken/class0", "liar/class0")
	n.wantProtected(true)
}

func TestASiteThatKnowsOnlyThePrevalenceBearsNoLabelsOut(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publishHonest(2, 0)
	n.inherit("constant", qualitytest.Mapped(n.Honest(9, 0.5), func(float64) float64 { return -2.2 }))
	n.load(n.Audit(80), aRowOff, func(table *wire.AuditChange) *wire.AuditChange {
		for i := 0; i < len(table.Labels); i += 2 {
			table.Labels[i] = 0 // half as many cases as the validation set has
		}
		return table
	})
	n.wantMuted()
	n.wantProtected(false, false, false)
}

func TestSitesThatFailOneAfterAnotherShowThatAuditColumnsAreSwapped(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.load(n.Audit(80), firstColumnsSwapped)
	for i := range uint64(4) {
		name, model := fmt.Sprint("h", i), n.Honest(i, 0.5)
		n.score(name, model)
		for shard := range n.Shards {
			n.upload(name, model, shard, shard+1)
			n.wait(RoundEvery)
		}
	}
	n.wantMuted()
	n.wantProtected(false, false, true)
}

func TestALiarThatUploadsFirstIsMutedOnceASoundSitePasses(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	labels := n.Audit(80)
	for i := 40; i < len(labels.Items); i++ {
		labels.Labels[i] = wire.NotLabelled // too few are left for a weak site to bear out
	}
	n.administer(exchange.AdminOp{Audit: labels})
	sound := n.Honest(1, 0.5)
	n.publish("liar", qualitytest.OnShards(sound, n.Shuffled(sound)))
	n.wantMuted()
	n.publish("h0", n.InFirstClass(n.Honest(0, 1.5), n.Honest(0, 0.5)))
	n.wantMuted("liar/class0", "liar/class1", "liar/class2")
}

func TestSwappedAuditColumnsDoNotMuteALoneSite(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publishHonest(1, 0)
	n.load(n.Audit(80), firstColumnsSwapped)
	n.wantMuted()
	n.wantProtected(false, false, true)
}

func TestSwappedValidationColumnsFlattenNobody(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	labels, items := n.Labels(), n.ValidationItems
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "swapped", Labels: slices.Concat(labels[items:2*items], labels[:items], labels[2*items:])}})
	n.publishHonest(4, 0)
	for r := range n.exchange().LiveRows(0) {
		if scale, _ := n.exchange().Calibration(r.Calibration).Class(0); scale < wire.IdentityScale/2 {
			t.Errorf("the first class is flattened by the scale %d", scale)
		}
	}
}

func TestNeitherAWrongTableNorANewLeaderFreesALiar(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.load(n.Audit(80))
	n.publish("h-liar", n.crude(n.Honest(9, 0.5)))
	n.wantMuted("h-liar/class0")
	n.load(n.Audit(80), firstColumnARowOff)
	n.publishHonest(2, 0)
	n.wantMuted("h-liar/class0")
	n.inspector = NewInspector(n)
	n.wantMuted("h-liar/class0")
	n.wantProtected(true, true, true)
}

// On about one draw in seventy, as on this one, sound sites lose alike in a class.
func TestAnUnluckyDrawDoesNotDiscreditRightLabels(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 4, Shards: 6, Items: 500, ValidationItems: 2000, Spread: 1.2})
	n.publish("h1", n.Honest(1, 0.3))
	n.publish("h2", n.Honest(2, 0.3))
	n.publish("c1", n.Honest(1, 0.3))
	n.load(n.DrawAudit(69, 67))
	n.wait(promised)
	n.wantProtected(true, true, true, true)
}

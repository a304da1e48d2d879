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

func firstColumnARowOff(labels *wire.AuditChange) *wire.AuditChange {
	copy(labels.Labels, labels.Labels[1:len(labels.Items)])
	return labels
}

// turnedRound has a model's own spread and mean.
func turnedRound(m qualitytest.Model) qualitytest.Model {
	return qualitytest.Mapped(m, func(logit float64) float64 { return -6 - logit })
}

func TestAWrongAuditColumnNeverMutesSitesThatUploadSideBySide(t *testing.T) {
	for seed := range uint64(8) {
		n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 20, Items: 20, ValidationItems: 1000, Spread: 2, Seed: seed})
		n.load(n.Audit(20), firstColumnARowOff)
		for i := range uint64(2) {
			n.score(fmt.Sprint("h", i), n.Honest(i, 0.5))
		}
		for shard := range n.Shards {
			for i := range uint64(2) {
				n.upload(fmt.Sprint("h", i), n.Honest(i, 0.5), shard, shard+1)
			}
			n.wantMuted()
		}
		n.wantProtected(false, true, true)
	}
}

func TestLabelsThatComeBeforeAnyUploadEndTheTrimmingOnlyIfTheyAreRight(t *testing.T) {
	for rule, faults := range map[wire.Rule][]tableFault{wire.RuleAudited: nil, wire.RuleUnaudited: {aRowOff}} {
		n := newNetwork(t, auditedTask(0))
		n.load(n.Audit(80), faults...)
		n.publishHonest(0, 3)
		for r := range n.exchange().LiveRows(0) {
			if r.Rule != rule {
				t.Errorf("an upload has rule %d, want %d", r.Rule, rule)
			}
		}
		n.wantMuted()
		n.wantProtected(faults == nil, faults == nil, faults == nil)
	}
}

func TestLabelsThatNoSiteIsGoodEnoughToFailProtectNothing(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publish("c0", n.Honest(0, 8))
	n.load(n.Audit(80), aRowOff)
	n.wantMuted()
	n.wantProtected(false, false, false)
}

func TestTheOnlyTeacherOfAClassCannotSwitchTheAuditOff(t *testing.T) {
	begin := func() (*network, qualitytest.Model) {
		n := newNetwork(t, auditedTask(0))
		n.abstention = true
		n.publishHonest(2, 0)
		n.abstention = false
		n.administer(exchange.AdminOp{Audit: n.Audit(80)})
		return n, n.Honest(9, 0.5)
	}
	t.Run("by a loud lie", func(*testing.T) {
		for lie := range 3 {
			n, sound := begin()
			tripled := qualitytest.Mapped(n.Shuffled(sound), func(logit float64) float64 { return 3*logit + 6 })
			lies := []qualitytest.Model{turnedRound(sound), tripled, qualitytest.Shifted(n.Shuffled(sound), 3)}
			n.publish("h-liar", qualitytest.OnShards(sound, n.InFirstClass(lies[lie], sound)))
			n.wantMuted("h-liar/class0")
			n.wantProtected(true, true, true)
		}
	})
	t.Run("by one that looks like a wrong column", func(*testing.T) {
		n, sound := begin()
		n.publish("h-liar", qualitytest.OnShards(sound, n.Shuffled(sound)))
		n.wantMuted("h-liar/class0", "h-liar/class1", "h-liar/class2")
		n.wantProtected(true, true, true)
		n.publish("h-second", n.Honest(8, 0.5))
		n.wantMuted("h-liar/class0", "h-liar/class1", "h-liar/class2")
		n.wantProtected(true, true, true)
	})
}

// The validation set has fewer cases than the audit, which costs every calibrated model alike.
func TestAnExpertThatIsCalibratedTooLowStillBearsTheLabelsOut(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 2, Shards: 5, Items: 800, ValidationItems: 4000, Spread: 1})
	labels := n.Labels()
	for i := range n.ValidationItems {
		if i%8 < 5 {
			labels[i] = 0
		}
	}
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "healthier", Labels: labels}})
	n.publish("h-expert", n.InFirstClass(n.Honest(0, 1.3), n.Honest(0, 0.5)))
	for i := range uint64(2) {
		sound := n.Honest(1+i, 0.5)
		n.publish(fmt.Sprint("broken", i), qualitytest.OnShards(sound, n.InFirstClass(n.Shuffled(sound), sound)))
	}
	n.publish("liar", n.crude(n.Honest(9, 0.5)))
	n.administer(exchange.AdminOp{Audit: n.Audit(800)})
	n.wait(promised)
	n.wantProtected(true, true)
	if len(wording.SiteStatus(n.exchange(), n.site("liar").ID).Mutes) == 0 {
		t.Error("the liar is not muted")
	}
}

func TestSwappedColumnsOfOppositeClassesDoNotMuteALoneSite(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	labels := n.Audit(80)
	for i := range labels.Items {
		labels.Labels[i], labels.Labels[len(labels.Items)+i] = byte(i%2), byte(1-i%2)
	}
	validation := n.Labels()
	for i := range n.ValidationItems {
		validation[i], validation[n.ValidationItems+i] = byte(i%2), byte(1-i%2)
	}
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "opposites", Labels: validation}})
	n.publish("h0", func(shard int) []byte {
		values := matrix{n.Honest(0, 0.5)(shard), n.Classes}
		for i := range values.items() {
			values.row(0)[i], values.row(1)[i] = byte(32*(i%2)-16), byte(16-32*(i%2))
		}
		return values.values
	})
	n.load(labels, firstColumnsSwapped)
	n.wantMuted()
	n.wantProtected(false, false, true)
}

func TestAtLevel1AuditLabelsAreTestedBeforeTheyAreTaken(t *testing.T) {
	n := newNetworkAt(t, auditedTask(0), wire.Level1)
	n.publishHonest(2, 0)
	n.publish("liar", n.crude(n.Honest(9, 0.5)))
	n.load(n.Audit(80), aRowOff)
	if slices.ContainsFunc(n.exchange().AuditScales(), func(s exchange.AuditScale) bool { return s.Labelled > 0 }) {
		t.Error("a table that is a row off has changed the audit")
	}
	n.wantLeftOut(n.load(n.Audit(80), firstColumnARowOff), "class0 disagrees")
	n.wantLeftOut(n.load(n.Audit(80)))
	n.wantMuted("liar/class0")
}

func TestNoClassIsCalledProtectedByWrongLabelsBeforeAnyUpload(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.load(n.Audit(80), aRowOff)
	n.wait(promised)
	for class, q := range wording.Quality(n.exchange()).Classes {
		if q.Protected {
			t.Errorf("class %d is called protected by labels that are a row off", class)
		}
	}
}

func TestAnAuditColumnWithZeroAndOneSwappedDoesNotMuteALoneSite(t *testing.T) {
	for flip, column := range []string{"a right column", "0 and 1 swapped"} {
		n := newNetwork(t, auditedTask(0))
		// Every other item is a case, so that the swap leaves the prevalence as it is.
		labels, validation := n.Audit(80), n.Labels()
		for i := range labels.Items {
			labels.Labels[i] = byte(i % 2)
		}
		for i := range n.ValidationItems {
			validation[i] = byte(i % 2)
		}
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "balanced", Labels: validation}})
		n.publish("h0", func(shard int) []byte {
			values := matrix{n.Honest(0, 0.5)(shard), n.Classes}
			for i := range values.items() {
				values.row(0)[i] = byte(32*(i%2) - 16)
			}
			return values.values
		})
		n.load(labels, func(table *wire.AuditChange) *wire.AuditChange {
			for i := range table.Items {
				table.Labels[i] ^= byte(flip)
			}
			return table
		})
		n.wait(promised)
		n.wantProtected(flip == 0, true, true)
		if mutes := wording.SiteStatus(n.exchange(), n.site("h0").ID).Mutes; len(mutes) > 0 {
			t.Errorf("with %s, the sound site is muted: %+v", column, mutes)
		}
	}
}

func TestAColumnThatWasLeftOutMutesALiarOnceItHasBeenCorrected(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publishHonest(3, 0)
	n.load(n.Audit(80), firstColumnARowOff)
	n.publish("h-liar", n.crude(n.Honest(9, 0.5)))
	n.wantMuted()
	n.wantProtected(false, true, true)
	n.load(n.Audit(80))
	n.wantMuted("h-liar/class0")
}

func TestAReversedColumnMutesNoSoundSiteWhoseMeanHasMoved(t *testing.T) {
	task := auditedTask(0)
	task.Spread = 6
	n := newNetwork(t, task)
	n.publishHonest(3, 0)
	sound := n.Honest(9, 0.1)
	n.score("h-best", sound)
	n.upload("h-best", n.InFirstClass(qualitytest.Shifted(sound, 24), sound), 0, n.Shards)
	n.load(n.Audit(80), func(table *wire.AuditChange) *wire.AuditChange {
		for i := range table.Items {
			table.Labels[i] ^= 1
			if table.Labels[i] == 1 && i%12 != 0 { // or the prevalence would give it away
				table.Labels[i] = wire.NotLabelled
			}
		}
		return table
	})
	n.wantMuted()
}

// With so few validation cases, no score shows that the hospitals are blind. And they agree, as sound ones would on a wrong column.
func TestBlindHospitalsThatAgreeDoNotDiscreditRightLabelsOfAClassWithFewValidationCases(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 40, Items: 100, ValidationItems: 1000, Spread: 3})
	withFewCases := func(labels []byte, items int) []byte { // which no model knows of
		const every = 250
		copy(labels, slices.Repeat(append([]byte{1}, make([]byte, every-1)...), items/every))
		return labels
	}
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "few", Labels: withFewCases(n.Labels(), n.ValidationItems)}})
	n.publishHonest(3, 0)
	audit := n.Audit(n.Items)
	withFewCases(audit.Labels, len(audit.Items))
	n.load(audit)
	n.wait(promised)
	n.wantProtected(true, true, true)
	n.publish("h-liar", qualitytest.OnShards(n.Honest(9, 0.5), n.InFirstClass(qualitytest.Shifted(n.Honest(9, 0.5), 3), n.Honest(9, 0.5))))
	n.wait(promised)
	if len(wording.SiteStatus(n.exchange(), n.site("h-liar").ID).Mutes) == 0 {
		t.Error("the blind hospitals shelter a liar")
	}
}

func TestTheOnlyTeacherOfAClassIsExcusedItsOwnLossOnlyIfItShowsSkill(t *testing.T) {
	for seed := range uint64(6) {
		for _, lies := range []bool{false, true} {
			n := newNetwork(t, auditedTask(seed))
			n.abstention = true
			n.publishHonest(2, 0)
			n.abstention = false
			n.load(n.Audit(80))
			sound := n.Honest(9, 0.5)
			if lies {
				n.publish("h-only", qualitytest.OnShards(sound, n.InFirstClass(n.Shuffled(sound), sound)))
				n.wantMuted("h-only/class0")
			} else {
				n.inherit("h-only", qualitytest.Shifted(sound, 3))
				n.wantMuted()
			}
		}
	}
}

package quality

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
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
		n.administer(exchange.AdminOp{Audit: firstColumnARowOff(n.Audit(20))})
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

func TestLabelsThatComeBeforeAnyUploadEndNoTrimmingUntilTheyAreBorneOut(t *testing.T) {
	for _, right := range []bool{false, true} {
		n := newNetwork(t, auditedTask(0))
		labels := n.Audit(80)
		if !right {
			aRowOff(labels)
		}
		n.administer(exchange.AdminOp{Audit: labels})
		n.wait(promised)
		if !n.exchange().DescribeQuality().AuditAwaitsUploads {
			t.Error("nothing says that the labels are untested")
		}
		n.publishHonest(0, 3)
		n.wantProtected(false, false, false)
		for r := range n.exchange().LiveRows(0) {
			if r.Rule != wire.RuleUnaudited {
				t.Errorf("an upload has rule %d before the labels were compared with any", r.Rule)
			}
		}
		n.wantMuted()
		n.wantProtected(right, right, right)
	}
}

func TestLabelsThatNoSiteIsGoodEnoughToFailProtectNothing(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publish("c0", n.Honest(0, 8))
	n.administer(exchange.AdminOp{Audit: aRowOff(n.Audit(80))})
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
	t.Run("by a lie that no wrong column explains", func(*testing.T) {
		for lie := range 3 {
			n, sound := begin()
			tripled := qualitytest.Mapped(n.Shuffled(sound), func(logit float64) float64 { return 3*logit + 6 })
			lies := []qualitytest.Model{turnedRound(sound), tripled, qualitytest.Shifted(n.Shuffled(sound), 3)}
			n.publish("h-liar", qualitytest.OnShards(sound, n.InFirstClass(lies[lie], sound)))
			n.wantMuted("h-liar/class0")
			n.wantProtected(true, true, true)
		}
	})
	t.Run("in other classes, by one that it does", func(t *testing.T) {
		n, sound := begin()
		n.publish("h-liar", qualitytest.OnShards(sound, n.Shuffled(sound)))
		n.wantMuted("h-liar/class1", "h-liar/class2")
		if q := n.exchange().DescribeQuality(); q.Classes[0].Protected || !q.Classes[1].Protected || n.exchange().Rule() != wire.RuleAudited {
			t.Errorf("under rule %d, the classes are %+v", n.exchange().Rule(), q.Classes)
		}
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
	if len(n.exchange().SiteStatus(n.site("liar").ID).Mutes) == 0 {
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
	n.administer(exchange.AdminOp{Audit: firstColumnsSwapped(labels)})
	n.wantMuted()
	n.wantProtected(false, false, true)
}

func TestAtLevel1AuditLabelsAreTriedBeforeTheyAreTaken(t *testing.T) {
	n := newNetworkAt(t, auditedTask(0), wire.Level1)
	want := func(what string, labels *wire.AuditChange, reason wire.Reason) {
		t.Helper()
		refusal := TryAuditLabels(t.Context(), n, n.exchange(), labels, sched.Unlimited, nil)
		if (refusal == nil) != (reason == "") || refusal != nil && refusal.Reason != reason {
			t.Errorf("%s: got %v, want %q", what, refusal, reason)
		}
	}
	want("before any upload", n.Audit(80), wire.NeedsUpgrade)
	want("too few to end the trimming", n.Audit(20), "")
	n.publishHonest(2, 0)
	n.publish("liar", n.crude(n.Honest(9, 0.5)))
	want("a row off", aRowOff(n.Audit(80)), wire.Malformed)
	want("one wrong column", firstColumnARowOff(n.Audit(80)), wire.Malformed)
	want("right, beside a liar", n.Audit(80), "")
	want("clearing", &wire.AuditChange{Clear: true}, "")
	if slices.ContainsFunc(n.exchange().AuditScales(), func(s exchange.AuditScale) bool { return s.Labelled > 0 }) {
		t.Error("a trial has changed the audit")
	}
}

func TestNoClassIsCalledProtectedBeforeAnyUpload(t *testing.T) {
	if knownbug.Expect(t, "L-13", "is called protected by labels that no upload has borne out") {
		return
	}
	n := newNetwork(t, auditedTask(0))
	n.administer(exchange.AdminOp{Audit: aRowOff(n.Audit(80))})
	n.wait(promised)
	for class, q := range n.exchange().DescribeQuality().Classes {
		if q.Protected {
			t.Errorf("class %d is called protected by labels that no upload has borne out", class)
		}
	}
}

func TestAnAuditColumnWithZeroAndOneSwappedDoesNotMuteALoneSite(t *testing.T) {
	if knownbug.Expect(t, "L-13", "with 0 and 1 swapped, the sound site is muted") {
		return
	}
	for flip, column := range []string{"a right column", "0 and 1 swapped"} {
		n := newNetwork(t, auditedTask(0))
		// Every other item is a case, so that the swap leaves the prevalence as it is.
		labels, validation := n.Audit(80), n.Labels()
		for i := range labels.Items {
			labels.Labels[i] = byte((i + flip) % 2)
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
		n.administer(exchange.AdminOp{Audit: labels})
		n.wait(promised)
		if mutes := n.exchange().SiteStatus(n.site("h0").ID).Mutes; len(mutes) > 0 {
			t.Errorf("with %s, the sound site is muted: %+v", column, mutes)
		}
	}
}

func TestAVerdictAgainstTheLabelsSheltersNoCrudeLiar(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publishHonest(3, 0)
	n.administer(exchange.AdminOp{Audit: firstColumnARowOff(n.Audit(80))})
	n.wantMuted()
	n.publish("h-liar", n.crude(n.Honest(9, 0.5)))
	n.wantMuted("h-liar/class0")
	n.wantProtected(false, true, true)
}

func TestAReversedColumnMutesNoSoundSiteWhoseMeanHasMoved(t *testing.T) {
	task := auditedTask(0)
	task.Spread = 6
	n := newNetwork(t, task)
	n.publishHonest(3, 0)
	sound := n.Honest(9, 0.1)
	n.score("h-best", sound)
	n.upload("h-best", n.InFirstClass(qualitytest.Shifted(sound, 24), sound), 0, n.Shards)
	audit := n.Audit(80)
	for i := range audit.Items {
		audit.Labels[i] ^= 1
		if audit.Labels[i] == 1 && i%12 != 0 { // or the prevalence would give it away
			audit.Labels[i] = wire.NotLabelled
		}
	}
	n.administer(exchange.AdminOp{Audit: audit})
	n.wantMuted()
}

// With so few validation cases, no score shows that the hospitals are blind. And they agree, as sound ones would on a wrong column.
func TestBlindHospitalsThatAgreeDoNotDiscreditRightLabelsOfAClassWithFewValidationCases(t *testing.T) {
	if knownbug.Expect(t, "L-61", "right labels are said to fit nobody") {
		return
	}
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
	n.administer(exchange.AdminOp{Audit: audit})
	n.wait(promised)
	if len(n.exchange().AuditVerdict().Misfits) > 0 {
		t.Error("right labels are said to fit nobody")
	}
}

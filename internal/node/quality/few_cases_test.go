package quality

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// The first item of each shard is a case of the first class, and the validation set has four: too few for a fit.
const fewCasesEvery = 250

func withFewCases(labels []byte, items int) []byte {
	copy(labels, slices.Repeat(append([]byte{1}, make([]byte, fewCasesEvery-1)...), items/fewCasesEvery))
	return labels
}

func fewCasesNetwork(t *testing.T, seed uint64) (n *network, audit *wire.AuditChange) {
	n = newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 20, Items: fewCasesEvery, ValidationItems: 1000, Spread: 3, Seed: seed})
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "few", Labels: withFewCases(n.Labels(), n.ValidationItems)}})
	audit = n.Audit(n.Items)
	withFewCases(audit.Labels, len(audit.Items))
	return n, audit
}

// goingBy is a sound model that goes by a feature of the items in the first class, and rates its cases higher by some logits.
func (n *network) goingBy(id, feature uint64, lift float64) qualitytest.Model {
	return func(shard int) []byte {
		values := matrix{n.Honest(id, 0.5)(shard), n.Classes}
		seen, noise := rand.New(rand.NewPCG(n.Seed<<32+feature, uint64(shard))), rand.New(rand.NewPCG(1000+id, uint64(shard)))
		for i := range values.items() {
			logit := -6.3 + 1.2*seen.NormFloat64() + 0.6*noise.NormFloat64()
			if i%fewCasesEvery == 0 {
				logit += lift
			}
			values.row(0)[i] = byte(int8(logit * valuesPerLogit))
		}
		return values.values
	}
}

// publishKnowingClinics gives each a single audit case, so that none can bear the labels out.
func (n *network) publishKnowingClinics() {
	for i := range 6 {
		name, model := fmt.Sprint("c", i), n.goingBy(uint64(100+i), 0, 2.5)
		n.score(name, model)
		n.upload(name, model, i, i+1)
	}
}

func TestBlindHospitalsDoNotDiscreditRightLabelsOfAClassWithFewValidationCases(t *testing.T) {
	for seed := range uint64(4) {
		n, audit := fewCasesNetwork(t, seed)
		n.publishKnowingClinics()
		if seed%2 == 0 {
			n.administer(exchange.AdminOp{Audit: audit})
		}
		for i := range uint64(4) {
			n.publish(fmt.Sprint("h", i), n.goingBy(i, 1+i, 0))
			n.wait(RoundEvery)
		}
		if seed%2 == 1 {
			n.administer(exchange.AdminOp{Audit: audit})
		}
		n.wait(promised)
		n.wantProtected(true, true, true)
	}
}

// The liar's predictions agree with the clinics', and its uploads are those of a sound model for other items.
func TestOneLiarDoesNotEndTheMuteOfABlindHospitalInAClassWithFewValidationCases(t *testing.T) {
	n, audit := fewCasesNetwork(t, 0)
	n.publishKnowingClinics()
	n.administer(exchange.AdminOp{Audit: audit})
	n.publish("h-blind", n.goingBy(0, 1, 0))
	n.wantMuted("h-blind/class0")
	n.publish("h-liar", qualitytest.OnShards(n.goingBy(1, 0, 2.5), n.goingBy(1, 2, 0)))
	n.wantMuted("h-blind/class0", "h-liar/class0")
	n.wantProtected(true, true, true)
}

func TestAWrongColumnWithFewValidationCasesMutesNoHospitalsThatAgree(t *testing.T) {
	for _, hospitals := range []uint64{1, 2, 2 * mostCompared} {
		n, audit := fewCasesNetwork(t, 0)
		for i := range hospitals {
			n.publish(fmt.Sprint("h", i), n.goingBy(i, 0, 1.5))
		}
		n.load(audit, firstColumnARowOff)
		n.wantMuted()
		n.wantProtected(false, true, true)
	}
}

func TestBlindClinicsDoNotHideAWrongColumnWithFewValidationCases(t *testing.T) {
	for name, cast := range map[string]struct {
		clinics, shards int
		second          func(n *network)
	}{
		"many came first": {40, 1, func(n *network) { n.publish("h1", n.goingBy(1, 0, 1.5)) }},
		"many fail too":   {20, 20, func(n *network) { n.publish("h1", n.goingBy(1, 0, 1.5)) }},
		"one model twice": {1, 1, func(n *network) { n.publish("h1", n.goingBy(0, 0, 1.5)) }},
		"one is unscored": {1, 1, func(n *network) { n.inherit("h1", n.goingBy(1, 0, 1.5)) }},
	} {
		t.Run(name, func(t *testing.T) {
			n, audit := fewCasesNetwork(t, 0)
			for i := range uint64(cast.clinics) {
				name, blind := fmt.Sprint("c", i), n.goingBy(100+i, 1+i, 0)
				n.score(name, blind)
				n.upload(name, blind, 0, cast.shards)
			}
			n.publish("h0", n.goingBy(0, 0, 1.5))
			cast.second(n)
			n.load(audit, firstColumnARowOff)
			n.wantMuted()
			n.wantProtected(false, true, true)
		})
	}
}

func TestOneBlindHospitalDoesNotHaveTheSoundOnesMutedInTurnByAWrongColumn(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n, audit := fewCasesNetwork(t, seed)
			n.load(audit, firstColumnARowOff)
			n.publishKnowingClinics()
			sure := func(m qualitytest.Model) qualitytest.Model { // or the loss that all share would excuse it
				return n.InFirstClass(qualitytest.Mapped(m, func(logit float64) float64 { return 2*logit + 4 }), m)
			}
			n.publish("h-blind", sure(n.goingBy(9, 1, 0)))
			for i := range uint64(4) {
				n.wait(time.Second)
				n.publish(fmt.Sprint("h", i), sure(n.goingBy(i, 0, 1.5)))
			}
			n.wantMuted()
			n.wantProtected(false, true, true)
		})
	}
}

func TestAWrongColumnWithFewValidationCasesDoesNotMuteALoneExpert(t *testing.T) {
	for peer, shards := range map[string]int{"clinic": 1, "hospital": 20} {
		t.Run("beside a blind "+peer, func(t *testing.T) {
			n, audit := fewCasesNetwork(t, 0)
			blind := n.goingBy(1, 1, 0)
			n.score(peer, blind)
			n.upload(peer, blind, 0, shards)
			n.publish("h-expert", n.goingBy(0, 0, 1.5))
			n.load(audit, firstColumnARowOff)
			n.wait(promised)
			if len(wording.SiteStatus(n.exchange(), n.site("h-expert").ID).Mutes) > 0 {
				t.Error("the only site that knows the class is muted")
			}
		})
	}
}

func TestAWrongColumnWithFewValidationCasesMutesNoSoundHospitalsWhoseErrorsAreUnrelated(t *testing.T) {
	n, audit := fewCasesNetwork(t, 0)
	n.load(audit, firstColumnARowOff)
	for i := range uint64(5) {
		n.publish(fmt.Sprint("h", i), n.goingBy(i, 1+i, 2.5))
		n.wait(time.Second)
	}
	n.wantMuted()
	n.wantProtected(false, true, true)
}

func TestAWrongColumnWithFewValidationCasesDoesNotMuteUnscoredHospitalsInTurn(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n, audit := fewCasesNetwork(t, seed)
			n.load(audit, firstColumnARowOff)
			for i := range 3 {
				n.revisions[fmt.Sprint("c", i)]++
				n.upload(fmt.Sprint("c", i), n.goingBy(uint64(100+i), 0, 1.5), i, i+1)
			}
			for i := range uint64(5) {
				sound := n.goingBy(i, 0, 1.5)
				n.inherit(fmt.Sprint("h", i), n.InFirstClass(qualitytest.Mapped(sound, func(logit float64) float64 { return 2*logit + 4 }), sound))
				n.wait(time.Second)
			}
			n.wantMuted()
		})
	}
}

// overconfident is a model whose logits in the first class are three times as far from their mean.
func (n *network) overconfident(m qualitytest.Model) qualitytest.Model {
	return n.InFirstClass(qualitytest.Mapped(m, func(logit float64) float64 { return 3*(logit+6.3) - 6.3 }), m)
}

// The timid hospital loses nothing, so no shared loss excuses the others.
func TestOverconfidentHospitalsAreNotMutedInAClassWithFewValidationCases(t *testing.T) {
	for seed := range uint64(4) {
		n, audit := fewCasesNetwork(t, seed)
		n.load(audit)
		n.publish("h-timid", n.goingBy(9, 0, 2))
		for i := range uint64(3) {
			n.publish(fmt.Sprint("h", i), n.overconfident(n.goingBy(i, 0, 2)))
		}
		n.wantMuted()
	}
}

func TestALittleSkillSparesNoLoudSiteBesideAFarBetterOne(t *testing.T) {
	n, audit := fewCasesNetwork(t, 0)
	n.load(audit)
	n.publish("h-expert", n.goingBy(0, 0, 4))
	n.publish("h-loud", n.overconfident(n.goingBy(1, 1, 1.2)))
	n.wantMuted("h-loud/class0")
}

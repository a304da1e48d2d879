package quality

import (
	"bytes"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// In a rare network, the first of every rareEvery items is a case of the first class. That makes eight among the audit's items.
const rareEvery = 50

func withRareCases(labels []byte, items int) []byte {
	copy(labels, slices.Repeat(append([]byte{1}, make([]byte, rareEvery-1)...), items/rareEvery))
	return labels
}

func rareNetwork(t *testing.T, faults ...tableFault) *network {
	n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 4, Items: 100, ValidationItems: 2000, Spread: 3})
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "rare", Labels: withRareCases(n.Labels(), n.ValidationItems)}})
	audit := n.Audit(n.Items)
	withRareCases(audit.Labels, len(audit.Items))
	n.load(audit, faults...)
	return n
}

// inRareClass is a sound model whose values in the first class lie a logit to either side of a centre, and those of the cases higher by lift.
func (n *network) inRareClass(id uint64, centre, lift int) qualitytest.Model {
	return func(shard int) []byte {
		values := matrix{n.Honest(id, 0.5)(shard), n.Classes}
		for i := range values.items() {
			value := centre + valuesPerLogit*(2*((i+i/rareEvery)%2)-1)
			if i%rareEvery == 0 {
				value += lift
			}
			values.row(0)[i] = byte(value)
		}
		return values.values
	}
}

func TestAShiftExcusesNoNoiseInARareClassWhereNobodyIsScored(t *testing.T) {
	n := rareNetwork(t)
	n.inherit("h0", n.inRareClass(0, -40, 16))
	n.inherit("h1", n.inRareClass(1, -40, 16))
	n.inherit("h-shifted", n.inRareClass(2, -10, 16))
	n.inherit("h-liar", n.InFirstClass(func(int) []byte { return bytes.Repeat([]byte{0, 4, 252, 0}, n.Items/4) }, n.Honest(3, 0.5)))
	n.wantMuted("h-shifted/class0", "h-liar/class0")
}

// The two weak models differ only by a shift, which counts in full where nobody is scored.
func TestAShiftedModelIsMutedWhereNobodyIsScoredUntilItIsScoredItself(t *testing.T) {
	n := rareNetwork(t)
	n.inherit("h0", n.inRareClass(0, -40, 16))
	n.inherit("h1", n.inRareClass(1, -40, 16))
	n.inherit("h-weak", n.inRareClass(2, -36, 4))
	n.inherit("h-shifted", n.inRareClass(2, -10, 4))
	n.wantMuted("h-shifted/class0")
	n.nextGeneration()
	n.nextGeneration()
	n.publish("h-shifted", n.inRareClass(2, -10, 4))
	n.wantMuted()
}

func TestAShiftExcusesNoUploadThatAFrozenScoreWeighs(t *testing.T) {
	n := auditedNetwork(t)
	few := n.Labels()
	clear(few[:n.ValidationItems])
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "no-case", Labels: few}})
	sound := n.Honest(9, 0.5)
	n.score("h-liar", n.InFirstClass(qualitytest.Shifted(sound, -12), sound)) // which leaves it the identity there
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "whole", Labels: n.Labels()}})
	n.upload("h-liar", n.InFirstClass(qualitytest.Shifted(sound, 3), sound), 0, n.Shards)
	n.wantMuted("h-liar/class0")
}

func TestALiarInARareClassIsMutedBesideASoundSiteThatIsOutOfLuck(t *testing.T) {
	n := rareNetwork(t)
	n.publish("h0", qualitytest.OnShards(n.inRareClass(0, -36, 8), n.inRareClass(0, -36, 4)))
	n.publish("h-liar", qualitytest.OnShards(n.inRareClass(1, -36, 8), n.inRareClass(1, -36, -5)))
	n.wantMuted("h-liar/class0")
	n.wantProtected(true, true, true)
}

// The weaker model loses too little to fail, but its values do not go with the labels either.
func TestAWrongColumnOfARareClassDoesNotMuteTheBetterOfTwoSoundSites(t *testing.T) {
	n := rareNetwork(t, firstColumnARowOff)
	n.publish("h0", n.inRareClass(0, -36, 4))
	n.publish("h1", n.inRareClass(1, -36, 20))
	n.wantMuted()
	if wording.Quality(n.exchange()).Classes[0].Protected {
		t.Error("the class is called protected")
	}
}

package quality

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

// inFirstClass gives the scale and the quality weight of each live receipt of the first shard.
func (n *network) inFirstClass() (scales, weights []byte) {
	var v exchange.Version
	n.exchange().Newest(0, &v)
	for _, r := range v.List {
		scale, _ := n.exchange().Calibration(r.Calibration).Class(0)
		scales, weights = append(scales, scale), append(weights, r.Quality[0])
	}
	return scales, weights
}

// blindModel is sound, but in the first class it is sure of things that no other model sees.
func (n *network) blindModel(id uint64) qualitytest.Model {
	elsewhere := *n.Task
	elsewhere.Seed += 1000 + id
	return n.InFirstClass(elsewhere.Honest(id, 0.5), n.Honest(id, 0.5))
}

func TestAWrongValidationColumnFlattensNobodyAndEndsNoTrimming(t *testing.T) {
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		n := newNetworkAt(t, auditedTask(0), level)
		labels := n.Labels()
		copy(labels, labels[1:n.ValidationItems])
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "a-row-off", Labels: labels}})
		n.publishHonest(0, 3)
		if scales, weights := n.inFirstClass(); slices.Min(scales) != wire.IdentityScale || slices.Min(weights) == 0 {
			t.Errorf("at level %d, the scales are %v and the weights %v", level, scales, weights)
		}
		if level >= wire.Level2 && !slices.Contains(n.warnings()[theExchange], wire.WarnLabelsFitNobody) {
			t.Errorf("the warnings are %v", n.warnings())
		}
	}
}

func TestAModelWithItsClassesSwappedIsStillFlattenedBesideASoundOne(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	n.publishHonest(1, 0)
	for i := range uint64(2) {
		n.publish(fmt.Sprint("swapped", i), func(shard int) []byte {
			values := matrix{n.Honest(5+i, 0.5)(shard), n.Classes}
			return slices.Concat(values.row(1), values.row(0), values.row(2))
		})
	}
	if scales, weights := n.inFirstClass(); slices.Max(scales[1:]) > flatScaleAlone || slices.Max(weights[1:]) > 0 {
		t.Errorf("the scales are %v and the weights %v", scales, weights)
	}
}

func TestBlindModelsThatAgreeGiveWayToASpecialistAndBlameNoLabels(t *testing.T) {
	n := newNetwork(t, auditedTask(0))
	elsewhere := auditedTask(1000)
	n.site("h-specialist")
	for i, name := range []string{"c0", "h0", "h1", "h2"} {
		n.publish(name, n.InFirstClass(elsewhere.Honest(uint64(i), 0.5), n.Honest(uint64(i), 0.5)))
	}
	if _, weights := n.inFirstClass(); slices.Max(weights) > 0 {
		t.Errorf("they have the weights %v", weights)
	}
	n.publish("h-specialist", n.Honest(9, 0.5))
	if slices.Contains(n.warnings()[theExchange], wire.WarnLabelsFitNobody) {
		t.Error("labels that the specialist bears out are said to fit nobody")
	}
}

func TestSoundModelsDoNotSitOutOfAHardClassWithFewCases(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 3, Shards: 1, Items: 10, ValidationItems: 200, Spread: 3})
	for i := range uint64(8) {
		n.publish(fmt.Sprint("c", i), n.InFirstClass(n.Honest(i, 4), n.Honest(i, 0.5)))
	}
	for id := range uint32(8) {
		if loss := n.exchange().NewestScore(id).Losses[0]; loss >= scoring.GuessLoss {
			t.Errorf("site %d has the loss %d", id, loss)
		}
	}
}

func TestBlindHospitalsThatUploadFirstDoNotFlattenASpecialist(t *testing.T) {
	task := auditedTask(0)
	task.ValidationItems = 600
	n := &changingNetwork{network: newNetwork(t, task)}
	for i := range uint64(7) {
		n.publish(fmt.Sprint("h", i), n.blindModel(i))
	}
	n.publish("h-specialist", n.Honest(9, 0.5))
	var together, alone exchange.Version
	n.exchange().Newest(0, &together)
	for i := range 7 {
		n.administer(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: fmt.Sprint("h", i), Amendment: wire.Amendment{Mute: &wire.MuteChange{Class: "class0"}}}})
	}
	n.exchange().Newest(0, &alone)
	if first := 2 * n.Items; !slices.Equal(n.labelsOf(n.exchange(), &together)[:first], n.labelsOf(n.exchange(), &alone)[:first]) {
		_, weights := n.inFirstClass()
		t.Errorf("the blind hospitals have changed the specialist's labels, with the weights %v", weights)
	}
}

func TestAtLevel1ValidationLabelsOfOtherItemsDoNotFlattenASecondSiteThatAgrees(t *testing.T) {
	n := newNetworkAt(t, auditedTask(0), wire.Level1)
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "a-row-off", Labels: append(n.Labels()[1:], 0)}})
	n.publishHonest(2, 0)
	if scales, _ := n.inFirstClass(); scales[1] != wire.IdentityScale {
		t.Errorf("the scales are %v", scales)
	}
}

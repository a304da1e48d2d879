package quality

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/prediction"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func (n *network) quality() wire.Quality {
	n.wait(2 * promised)
	return wording.Quality(n.exchange())
}

func TestASiteWithNoUploadHasNoPartInTheAUROC(t *testing.T) {
	n := newNetwork(t, usualTask())
	for i := range uint64(3) {
		n.score(fmt.Sprint("h", i), n.Honest(i, 0.3))
	}
	if q := n.quality(); q.ValidationAUROC != nil {
		t.Fatalf("with no upload the AUROC is %v", *q.ValidationAUROC)
	}
	n.publish("c0", n.Honest(9, 2))
	q := n.quality()
	if own := *q.Sites[3].ValidationAUROC; *q.ValidationAUROC > own+0.01 || len(n.contributions()) != 1 {
		t.Errorf("the only site that uploads has %v, and the consensus %v, from %+v", own, *q.ValidationAUROC, n.contributions())
	}
}

// largeSet gives 32 sites room for their whole predictions.
func largeSet() *qualitytest.Task {
	return &qualitytest.Task{Classes: 16, Shards: 1, Items: 4, ValidationItems: 1 << 16, Spread: 1.2}
}

func TestAClinicIsMeasuredWhateverItsPlaceInTheList(t *testing.T) {
	n := newNetwork(t, largeSet())
	for i := range 40 {
		n.site(fmt.Sprint("c", i))
	}
	n.publish("c39", n.Honest(1, 0.5))
	if q := n.quality(); q.ValidationAUROC == nil {
		t.Error("the only site that takes part is left out")
	}
}

// keep records a score with these predictions, and makes no fit.
func (n *network) keep(name string, values []byte) {
	n.revisions[name]++
	e, by := n.exchange(), n.site(name)
	n.apply(exchange.Command{RecordScore: &exchange.RecordScore{
		ScoreRequest: exchange.ScoreRequest{By: by, ValidationSerial: e.Validation.Serial, Revision: n.revisions[name], Generation: e.Generation},
		Scale:        bytes.Repeat([]byte{wire.IdentityScale}, n.Classes), Offset: make([]int8, n.Classes), Losses: slices.Repeat([]uint32{800}, n.Classes),
		Level: n.state.Level,
		Predictions: &prediction.Predictions{
			Revision: n.revisions[name], Positives: bytes.Repeat([]byte{1}, n.Classes), Values: values, AUROCs: slices.Repeat([]prediction.AUROC{8000}, n.Classes),
		},
	}})
}

// To read the hospitals' predictions for each rare class would hold up all receipts for seconds. Whoever reads them notices a changed bit.
func TestRareClassesMakeNeitherTheFiguresNorANewSetReadThePredictions(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 10, Shards: 1, Items: 4, ValidationItems: 100, Spread: 1})
	labels := make([]byte, n.Classes*n.ValidationItems)
	labels[0] = 1
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "rare", Labels: labels}})
	for i := range 8 {
		n.keep(fmt.Sprint("h", i), bytes.Repeat([]byte{byte(40 * (i % 2))}, len(labels)))
	}
	e := n.exchange()
	e.CurrentPredictions(0).Values[0] ^= 1
	if q := wording.Figures(e, e.Totals()); !slices.Contains(q.Classes[9].WarningKinds, wire.WarnClassUncalibrated) {
		t.Errorf("the warnings are %v", q.WarningKinds)
	}
	n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "next", Labels: labels}})
	if n.state.CheckIntact() != nil {
		t.Error("the predictions have been read")
	}
}

func TestTheLearnersAreComparedOnTheSameClasses(t *testing.T) {
	n := newNetwork(t, &qualitytest.Task{Classes: 2, Shards: 1, Items: 50, ValidationItems: 2000, Spread: 2})
	for i := range uint64(3) {
		n.abstention = i == 2
		n.publish(fmt.Sprint("h", i), n.InFirstClass(n.Honest(i, 2), n.Honest(i, 0.3)))
	}
	n.wait(promised)
	n.apply(exchange.Command{RecordTriage: &exchange.RecordTriage{By: n.site("c0"), ValidationSerial: 1, AUROCs: []prediction.AUROC{prediction.NoAUROC, 9000}}})
	q := n.quality()
	n.exchange().DescribeLearners(&q)
	if point := q.Learning[0]; *point.BestHospitalAUROC != *q.BestSiteAUROC || *point.MedianClinicAUROC != 0.7 {
		t.Errorf("the best site has %v, the best hospital %v and the clinic %v", *q.BestSiteAUROC, *point.BestHospitalAUROC, *point.MedianClinicAUROC)
	}
}

func TestASetKeepsItsNameWhenClassesAreAppended(t *testing.T) {
	n := newNetwork(t, usualTask())
	first := n.exchange().Validation
	give := func(name string, labels []byte) {
		n.Helper()
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: labels, Groups: []wire.Grouping{byAge(n.ValidationItems)}}})
	}
	give("other", n.Truth(qualitytest.Validation))
	give(first.Name, first.Labels)
	n.administer(exchange.AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{"new"}}})
	padded := n.exchange().Validation.Labels
	give(first.Name, padded)
	give("other", padded)
	give(first.Name, padded)
}

func TestASingleLabelSetCanBeGivenAgainAfterAnAppend(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.administer(exchange.AdminOp{Create: &wire.NewExchange{
		Settings: wire.Settings{Name: "y", Classes: []string{"a", "b"}, Shards: 1, ItemsPerShard: 1, SingleLabel: true}, ValidationLabels: []byte{1, 0, 0, 1},
	}})
	try := func(a exchange.AdminOp) *wire.Refusal {
		a.By, _ = n.state.Principal(wire.HashToken("admin"))
		n.nonce++
		a.Exchange, a.AdminOpID = "y", exchange.AdminOpID{Nonce: n.nonce}
		if a.Validation != nil {
			n.exchange().StateClasses(a.Validation)
		}
		return n.state.Apply(exchange.Command{AdminOp: &a}).Refusal
	}
	try(exchange.AdminOp{Change: &wire.ExchangeChange{AddClasses: []string{"c"}}})
	name := n.exchange().Validation.Name
	if refusal := try(exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: []byte{1, 0, 0, 1, 0, 0}}}); refusal != nil {
		t.Error(refusal)
	}
	if refusal := try(exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: []byte{1, 0, 0, 0, 0, 1}}}); refusal == nil || refusal.Reason != wire.Exists {
		t.Errorf("other labels get %v", refusal)
	}
}

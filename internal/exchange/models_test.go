package exchange_test

import (
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

type numberer struct {
	*harness
	site exchange.Principal
}

func newNumberer(t *testing.T) numberer {
	h := newHarness(t)
	h.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level1}})
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}}))
	h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "ann", TokenHash: wire.HashToken("ann")}}}}))
	site, _ := h.state.Principal(wire.HashToken("ann"))
	return numberer{h, site}
}

func (n numberer) number(above uint64, models ...wire.Model) exchange.Outcome {
	return n.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: n.site, Models: wire.Models{Above: above, Models: models}}})
}

// model has its tag for an ID.
func model(revision uint64, generation uint32) wire.Model {
	return wire.Model{ID: revision % wire.RevisionTags, Revision: revision, Generation: generation}
}

func fresh(revision uint64) wire.Numbered { return wire.Numbered{Revision: revision} }
func known(revision uint64) wire.Numbered { return wire.Numbered{Revision: revision, Known: true} }

func (n numberer) expect(o exchange.Outcome, want ...wire.Numbered) {
	n.t.Helper()
	if !slices.Equal(o.Numbered, want) {
		n.t.Errorf("got %v (%v), want %v", o.Numbered, o.Refusal, want)
	}
}

func TestAModelKeepsItsRevisionAndANewOneComesLast(t *testing.T) {
	n := newNumberer(t)
	n.expect(n.number(0, model(1_000_009, 1), model(2_000_008, 1)), fresh(1_000_009), fresh(2_000_008))
	n.restart()
	n.expect(n.number(0, model(1_000_009, 1), model(2_000_007, 1)), known(1_000_009), fresh(3_000_007))
	n.submit(0, exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: 5_000_000, Generation: 1, Positives: []byte{1}})
	n.expect(n.number(0, model(2_000_007, 1), model(3_000_006, 1)), known(3_000_007), fresh(6_000_006))
	n.expect(n.number(8_000_000, model(1_000_005, 1)), fresh(9_000_005))

	if o := n.number(0, model(wire.MaxRevision, 1), model(1_000_004, 1)); o.Refusal == nil {
		t.Errorf("past the last revision: got %v", o.Numbered)
	}
	n.expect(n.number(0, model(1_000_004, 1)), fresh(10_000_004))
}

func TestANewModelWithTheSameTagByChanceComesLast(t *testing.T) {
	n := newNumberer(t)
	n.number(0, model(3_000_111, 1))
	n.expect(n.number(0, wire.Model{ID: 7, Revision: 3_000_111, Generation: 1}), fresh(4_000_111))
}

func TestAForgottenModelOvertakesNothing(t *testing.T) {
	n := newNumberer(t)
	n.number(0, model(1_000_002, 1))
	n.expect(n.number(0, model(1_000_001, 1)), fresh(2_000_001))
	for count := uint64(3); count <= 1500; count++ {
		n.number(0, model(count*wire.RevisionTags+count, 1))
	}
	n.restart()
	if kept := n.state.Exchanges[0].Sites[0].Models.Asked; len(kept) != 1024 {
		t.Errorf("%d models are kept", len(kept))
	}
	n.expect(n.number(0, model(1_000_002, 1)), known(1_000_002))
	n.expect(n.number(0, model(1_000_001, 1)), known(2_000_001))
	// New work is told apart by a generation, or a revision, that no forgotten model had.
	n.expect(n.number(0, model(1_007_777, 1)), known(1_007_777))
	n.expect(n.number(0, model(1_007_778, 2), model(2_007_779, 1)), fresh(1501_007_778), fresh(1502_007_779))
	n.expect(n.number(0, model(1450_007_780, 1)), fresh(1503_007_780))
}

func TestTheLargestRequestCanBeRepeated(t *testing.T) {
	n := newNumberer(t)
	n.number(0, model(900_000_000, 1))
	var models []wire.Model
	for count := uint64(1); count <= wire.MaxModels; count++ {
		models = append(models, model(count*wire.RevisionTags+count, 1))
	}
	want := n.number(0, models...).Numbered
	for i := range want {
		want[i].Known = true
	}
	n.expect(n.number(0, models...), want...)
}

func TestASiteThatMakesManyModelsIsSavedOnce(t *testing.T) {
	n := newNumberer(t)
	n.saveAll()
	for count := uint64(1); count <= 3; count++ {
		n.state.NumberModels(n.site, wire.Models{Models: []wire.Model{model(count*wire.RevisionTags+count, 1)}})
	}
	if rows := n.state.TakeChanges().Sites; len(rows) != 1 || len(rows[0].Value.Models.Asked) != 3 {
		t.Errorf("the rows to save are %+v", rows)
	}
}

func TestOneRequestCannotUseUpASitesRevisions(t *testing.T) {
	n := newNumberer(t)
	for _, o := range []exchange.Outcome{n.number(0, model(wire.MaxRevision, 1)), n.number(wire.MaxRevision-2*wire.RevisionTags, model(1, 1))} {
		if o.Refusal == nil {
			t.Errorf("got %v", o.Numbered)
		}
	}

	// A site that has leapt as far as it may still gets a full request's worth of revisions, and can upload under them.
	const farthest = 1<<52 + 1<<28
	n.expect(n.number(0, model(farthest, 1)), fresh(farthest))
	var models []wire.Model
	for tag := range uint64(wire.MaxModels) {
		models = append(models, model(1+tag, 1))
	}
	o := n.number(0, models...)
	if o.Refusal != nil {
		t.Fatal(o.Refusal)
	}
	last := o.Numbered[wire.MaxModels-1].Revision
	upload := exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: last, Generation: 1, Positives: []byte{1}}
	if v, _ := n.submit(0, upload); v.Refusal != nil {
		t.Error(v.Refusal)
	}
}

// An image was taken with a model that the cluster never heard of. Another disk sent a later model of that generation,
// and the image is restored. This is a limit (KNOWN-B11): a client that does not send "made" leaves only the order of arrival.
func TestModelsThatDoNotSayWhenTheyWereMadeCountInOrderOfArrival(t *testing.T) {
	n := newNumberer(t)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level3}})
	number := func(m wire.Model) wire.Numbered {
		asked := wire.Models{AboveIsParent: true, Models: []wire.Model{m}}
		return n.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: n.site, Models: asked}}).Numbered[0]
	}
	later := number(model(1_000_002, 1))
	n.restart()
	old := number(model(1_000_001, 1))
	var last exchange.Verdict
	for _, revision := range []uint64{later.Revision, old.Revision} {
		last, _ = n.submit(0, exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: revision, Generation: 1, Positives: []byte{1}})
	}
	if last.Refusal != nil || old.Revision <= later.Revision {
		t.Errorf("the model that came last has revision %d after %d, and gets %v", old.Revision, later.Revision, last.Refusal)
	}
}

func TestASiteIsToldOfARevisionThatItHasOnlyBeenGiven(t *testing.T) {
	n := newNumberer(t)
	n.submit(0, exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: 7, Generation: 1, Positives: []byte{1}})
	before := wording.SiteStatus(n.state.Exchanges[0], n.site.ID)
	n.number(0, model(5000, 1))
	after := wording.SiteStatus(n.state.Exchanges[0], n.site.ID)
	if after.HighestRevision != 5000 || after.ModelGeneration != 1 {
		t.Errorf("it is told of revision %d, of generation %d", after.HighestRevision, after.ModelGeneration)
	}
	if !slices.Equal(before.Weights, after.Weights) {
		t.Errorf("the weights of its uploads are %v, and it is told %v", before.Weights, after.Weights)
	}
	n.submit(0, exchange.Upload{Exchange: n.site.Exchange, Site: n.site.ID, Serial: n.site.Serial, Revision: 6000, Generation: 1, Positives: []byte{1}})
	if got := wording.SiteStatus(n.state.Exchanges[0], n.site.ID).HighestRevision; got != 6000 {
		t.Errorf("after a higher upload it is told of revision %d", got)
	}
}

func TestASiteIsToldTheGenerationOfAHighestRevisionThatWasGivenWhenStale(t *testing.T) {
	n := newNumberer(t)
	n.state.Exchanges[0].Generation = 100
	for _, stale := range []wire.Model{model(100, 3), model(5000, 1)} {
		n.state.NumberModels(n.site, wire.Models{Models: []wire.Model{stale}})
	}
	if told := wording.SiteStatus(n.state.Exchanges[0], n.site.ID); told.HighestRevision != 5000 || told.ModelGeneration != 1 {
		t.Errorf("it is told of generation %d for revision %d", told.ModelGeneration, told.HighestRevision)
	}
}

package exchange_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func (n numberer) change(c wire.ExchangeChange) *wire.Refusal {
	return n.apply(n.adminOp("x", exchange.AdminOp{Change: &c})).Refusal
}

// upload gives the reason for which an upload of this revision is refused, if it is.
func (n numberer) upload(revision uint64) wire.Reason {
	verdict, _ := n.submit(0, exchange.Upload{Site: n.site.ID, Serial: n.site.Serial, Revision: revision, Generation: 1, Positives: []byte{1}})
	if verdict.Refusal == nil {
		return ""
	}
	return verdict.Refusal.Reason
}

func TestAnOperatorSeesAndForbidsFixedModels(t *testing.T) {
	n := newNumberer(t)
	fixed := func(revision uint64) wire.Model {
		m := model(revision, 1)
		m.Fixed = true
		return m
	}
	expect := func(revision uint64, want wire.Reason, shownAsFixed bool) {
		t.Helper()
		n.restart()
		if got := n.upload(revision); got != want {
			t.Errorf("revision %d: got %q, want %q", revision, got, want)
		}
		if got := n.state.Exchanges[0].DescribeSite(0).FixedModel; got != shownAsFixed {
			t.Errorf("revision %d: the site is shown as fixed: %v", revision, got)
		}
	}
	n.number(0, fixed(1_000_001))
	expect(1_000_001, "", true)

	n.change(wire.ExchangeChange{ForbidFixedModels: new(true)})
	expect(1_000_001, "", true) // a retry keeps its receipt
	n.number(0, fixed(1_000_000))
	expect(2_000_000, wire.FixedModel, true)
	n.number(0, model(3_000_003, 1), fixed(4_000_004), model(5_000_005, 1))
	expect(3_000_003, "", false)
	expect(4_000_004, wire.FixedModel, false)
	n.number(0, fixed(5_000_005)) // it was numbered as one that learns
	expect(5_000_005, wire.FixedModel, true)

	n.change(wire.ExchangeChange{ForbidFixedModels: new(false)})
	expect(4_000_004, "", true)
}

func TestThePlaceOfTheArchivesAndTheValidationItemsAreKept(t *testing.T) {
	n := newNumberer(t)
	replace := func(name string) {
		n.apply(n.adminOp("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: []byte{0, 1}}}))
	}
	describe := func() wire.Exchange {
		n.restart()
		n.step(1) // this compares the hash with that of a replica which has not restarted
		return n.state.Exchanges[0].Describe()
	}
	replace("spring")
	const url = "https://files.example.org/xray"
	pin := wire.ValidationManifest{Set: "spring", Digest: digestOf("items")}
	if refusal := n.change(wire.ExchangeChange{Archives: new(url), ValidationManifest: &pin}); refusal != nil {
		t.Fatal(refusal)
	}
	for _, wrong := range []wire.ExchangeChange{
		{Archives: new("file:///etc")},
		{Archives: new("https://")},
		{Archives: new("https://user:password@files.example.org")},
		{Archives: new(url), ValidationManifest: &wire.ValidationManifest{Set: "spring"}},
		{Archives: new(url + "?key=1")},
		{Archives: new(url + "/other"), ValidationManifest: &wire.ValidationManifest{Set: "winter", Digest: pin.Digest}},
	} {
		if n.change(wrong) == nil {
			t.Errorf("%q was accepted", *wrong.Archives)
		}
	}
	if x := describe(); x.Archives != url || x.ValidationManifest != pin.Digest {
		t.Errorf("the exchange has %q and %v", x.Archives, x.ValidationManifest)
	}
	replace("summer")
	if x := describe(); x.ValidationManifest != (wire.Digest{}) {
		t.Errorf("the new set has the old one's items, %v", x.ValidationManifest)
	}
}

// A site that was away may still hold predictions for the first set of a name, and sends them under that name.
func TestTheNameOfAValidationSetKeepsItsLabels(t *testing.T) {
	h := newHarness(t)
	settings := wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings, ValidationLabels: []byte{0, 1}}}))
	replace := func(name string, labels ...byte) *wire.Refusal {
		h.restart()
		return h.apply(h.adminOp("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: name, Labels: labels}})).Refusal
	}
	if refusal := cmp.Or(replace("odd", 0, 1), replace("even", 1, 0)); refusal != nil {
		t.Fatal(refusal)
	}
	for _, name := range []string{wire.InitialValidationSet, "odd"} {
		if refusal := replace(name, 1, 0); refusal == nil || refusal.Reason != wire.Exists {
			t.Errorf("other labels under the name %s got %v", name, refusal)
		}
	}
	if refusal := replace("odd", 0, 1); refusal != nil || h.state.Exchanges[0].Validation.Name != "odd" {
		t.Errorf("the same set cannot come back: %v", refusal)
	}
}

func TestACreationCanBeRepeatedAfterTheValidationSetWasReplaced(t *testing.T) {
	for _, first := range [][]byte{nil, {0, 1}} {
		h := newHarness(t)
		create := func(labels []byte) *wire.Refusal {
			settings := wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}
			return h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings, ValidationLabels: labels}})).Refusal
		}
		create(first)
		h.apply(h.adminOp("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: wire.InitialValidationSet, Labels: []byte{0, 1}}}))
		h.apply(h.adminOp("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: "next", Labels: []byte{1, 0}}}))
		if refusal := create(first); refusal != nil || h.state.Exchanges[0].Validation.Name != "next" {
			t.Errorf("with the labels %v, the repeat got %v", first, refusal)
		}
		if create([]byte{0, 1, 1}) == nil {
			t.Error("other labels pass for a repeat")
		}
	}
}

// Content is found by its receipt, so it cannot be had for longer than that is remembered.
func TestNoExchangeHasAWindowBeyondItsHorizon(t *testing.T) {
	const day = wire.Duration(24 * time.Hour)
	for _, given := range []wire.Settings{{GenerationPeriod: 14 * day}, {PayloadRetention: 14 * day}, {GenerationPeriod: 2 * day, ReceiptRetention: day}, {PayloadRetention: 2 * day, ReceiptRetention: day}} {
		h := newHarness(t)
		given.Name, given.Classes, given.Shards, given.ItemsPerShard = "x", []string{"a"}, 1, 1
		refusal := h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: given}})).Refusal
		if contrary := given.PayloadRetention != 0 && given.ReceiptRetention != 0; contrary != (refusal != nil) {
			t.Errorf("%+v got %v", given, refusal)
		} else if refusal == nil && h.state.Exchanges[0].PayloadRetention > h.state.Exchanges[0].ReceiptRetention {
			t.Errorf("%+v became %+v", given, h.state.Exchanges[0].Settings)
		}
	}
}

func TestTheReceiptOfARevisionPastTheHorizonIsNotDenied(t *testing.T) {
	h := newHarness(t)
	settings := wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1, ReceiptRetention: wire.Duration(time.Second)}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}}))
	h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "ann", TokenHash: wire.HashToken("ann")}}}}))
	for revision := uint64(1); revision <= 2; revision++ {
		h.submit(0, exchange.Upload{Revision: revision, Generation: 1, Digest: digestOf(revision), Positives: []byte{1}})
	}
	for range 4 {
		h.step(1000)
	}
	h.saveAll()
	trail, _ := h.state.Exchanges[0].Trail(0, 0)
	if row, err := trail.AtRevision(h, 1); !wire.IsRefusal(err, wire.TooOld) {
		t.Errorf("got %v, %v", row, err)
	}
}

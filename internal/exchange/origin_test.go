package exchange_test

import (
	"reflect"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestTheLedgerRefusesWhatWasMadeForSomethingElse(t *testing.T) {
	n := newNetwork(t, 1)
	manifest := wire.HashToken("manifest")
	own, pin := n.state.Exchanges[0].Identity, wire.MarkOf(manifest)
	var revision uint64
	expect := func(madeFor wire.MadeFor, want wire.Reason) {
		t.Helper()
		revision++
		if got := n.send(0, exchange.Upload{Revision: revision, Generation: 1, For: madeFor}); got != want {
			t.Errorf("an upload for %q got %q", madeFor, got)
		}
		_, refusal := n.state.WouldScore(&exchange.ScoreRequest{By: n.sites[0], Revision: revision, Generation: 1, For: madeFor})
		if (refusal == nil) != (want == "") || refusal != nil && refusal.Reason != want {
			t.Errorf("a score for %q got %v", madeFor, refusal)
		}
	}
	expect(wire.MadeFor{}, "")
	expect(wire.MadeFor{Identity: own + 1}, wire.WrongExchange)
	expect(wire.MadeFor{Reference: pin}, wire.WrongExchange)
	expect(wire.MadeFor{Identity: own, Reference: pin}, "") // as after a restore to before the pin
	n.apply(n.adminOp("x", exchange.AdminOp{Manifest: &manifest}))
	n.restoreAfter(0)
	expect(wire.MadeFor{Identity: own}, "")
	expect(wire.MadeFor{Reference: pin}, "")
	expect(wire.MadeFor{Identity: own, Reference: pin + 1}, wire.WrongExchange)
	expect(wire.MadeFor{Identity: own + 1, Reference: pin}, wire.WrongExchange)

	expect(wire.MadeFor{Fixed: true}, "")
	if !n.state.Exchanges[0].DescribeSite(0).FixedModel {
		t.Error("the operator is not shown the fixed model")
	}
	n.apply(n.adminOp("x", exchange.AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: new(true)}}))
	expect(wire.MadeFor{Fixed: true}, wire.FixedModel)
}

func TestAnUploadThatNamesAManifestWaitsForAPin(t *testing.T) {
	n := newNetwork(t, 1)
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
	manifest := wire.HashToken("manifest")
	for _, want := range []wire.Reason{wire.Leap, ""} {
		for shard, identity := range []wire.Mark{0, n.state.Exchanges[0].Identity} {
			madeFor := wire.MadeFor{Identity: identity, Reference: wire.MarkOf(manifest)}
			if got := n.send(0, exchange.Upload{Shard: uint32(shard), Revision: 1, Generation: 1, For: madeFor}); got != want {
				t.Errorf("an upload for %q got %q, and not %q", madeFor, got, want)
			}
		}
		n.apply(n.adminOp("x", exchange.AdminOp{Manifest: &manifest}))
	}
}

func TestARecordSaysWhatItsUploadsWereMadeForInAByteEach(t *testing.T) {
	record := exchange.Command{Record: &exchange.Record{Uploads: make([]exchange.Upload, 100)}}
	plain := record.Encode()
	for i := range record.Record.Uploads {
		record.Record.Uploads[i] = exchange.Upload{Positives: []byte{}, For: wire.MadeFor{Identity: 7, Reference: wire.Mark(i / 60), Fixed: i%3 == 0}}
	}
	encoded := record.Encode()
	if added := len(encoded) - len(plain); plain[0] != 1 || added != 100+2*16 {
		t.Errorf("a record that says nothing has format %d, and this one %d bytes more", plain[0], added)
	}
	if decoded, err := exchange.Decode(encoded); err != nil || !reflect.DeepEqual(decoded, record) {
		t.Errorf("it is decoded as %+v: %v", decoded.Record, err)
	}
	for end := range encoded {
		if _, err := exchange.Decode(encoded[:end]); err == nil {
			t.Fatalf("its first %d bytes pass for a record", end)
		}
	}
}

// An image was taken with models that the cluster never heard of. Another disk sent a later model, and the image is restored.
func TestAnUnsentModelOfAnOldImageReplacesNoLaterOne(t *testing.T) {
	n := newNetwork(t, 1)
	number := func(parent uint64, models ...wire.Model) exchange.Outcome {
		return n.apply(exchange.Command{RegisterModels: &exchange.RegisterModels{By: n.sites[0], Models: wire.Models{Above: parent, AboveIsParent: true, Models: models}}})
	}
	parent := number(0, model(1_000_009, 1)).Numbered[0].Revision
	n.step(1000)
	later := number(parent, model(2_000_008, 2)).Numbered[0].Revision
	n.send(0, exchange.Upload{Revision: later, Generation: 2})
	image := number(parent, model(2_000_001, 1), model(3_000_002, 1)).Numbered
	n.restart()
	for _, old := range image {
		if got := n.send(0, exchange.Upload{Revision: old.Revision, Generation: 1}); got != wire.Superseded {
			t.Errorf("revision %d of the image got %q", old.Revision, got)
		}
	}
	if got := n.send(0, exchange.Upload{Shard: 1, Revision: image[1].Revision, Generation: 1}); got != "" {
		t.Errorf("on a shard with no later work, the image's model got %q", got)
	}
	next := number(image[1].Revision, model(9_000_003, 1)).Numbered[0].Revision
	if got := n.send(0, exchange.Upload{Revision: next, Generation: 1}); got != "" {
		t.Errorf("new work with an earlier generation, whose parent is the newest model, got %q", got)
	}
}

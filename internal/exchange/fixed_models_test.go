package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A site that left the declaration out asks about the same model again, now with it. That must be heeded or refused.
func TestAKnownModelThatIsThenDeclaredFixedIsTreatedAsFixed(t *testing.T) {
	n := newNumberer(t)
	n.change(wire.ExchangeChange{ForbidFixedModels: new(true)})
	m := model(1_000_001, 1)
	n.expect(n.number(0, m), fresh(m.Revision))
	m.Fixed = true
	if n.number(0, m).Refusal != nil {
		return
	}
	if !n.state.Exchanges[0].DescribeSite(0).FixedModel {
		t.Error("the site is not shown as fixed")
	}
	if got := n.upload(m.Revision); got != wire.FixedModel {
		t.Errorf("its upload got %q, want %q", got, wire.FixedModel)
	}
}

// The client sends a lost upload again under the next revision, which it declares as no model.
func TestALostUploadOfAFixedModelDoesNotComeBackOnceThoseAreForbidden(t *testing.T) {
	for _, fixed := range []bool{true, false} {
		n := newNumberer(t)
		m := model(1_000_001, 1)
		m.Fixed = fixed
		n.number(0, m)
		n.upload(m.Revision)
		n.loseContent(t)
		n.change(wire.ExchangeChange{ForbidFixedModels: new(true)})
		if got := n.upload(m.Revision + 1); (got == wire.FixedModel) != fixed {
			t.Errorf("the model is fixed: %v. Its lost upload got %q", fixed, got)
		}
	}
}

func TestALostUploadUnderARevisionOfTheSitesOwnIsNotTakenForAnEarlierFixedModels(t *testing.T) {
	for name, c := range map[string]struct {
		fixed, own    uint64
		fixedUploaded bool
	}{
		"consecutive revisions": {fixed: 1, own: 2, fixedUploaded: true},
		"a jump":                {fixed: 1_000_001, own: 2_000_000},
	} {
		n := newNumberer(t)
		m := model(c.fixed, 1)
		m.Fixed = true
		n.number(0, m)
		if c.fixedUploaded {
			n.upload(c.fixed)
		}
		n.change(wire.ExchangeChange{ForbidFixedModels: new(true)})
		n.upload(c.own)
		n.loseContent(t)
		if got := n.upload(c.own + 1); got != "" {
			t.Errorf("with %s, the lost upload got %q", name, got)
		}
	}
}

func (n *numberer) loseContent(t *testing.T) {
	content := []wire.Digest{{}}
	inquiry := n.apply(exchange.Command{OpenInquiry: &exchange.OpenInquiry{Payloads: content}}).Inquiry
	if lost := n.apply(exchange.Command{DeclareLost: &exchange.DeclareLost{Inquiry: inquiry, Payloads: content}}).Lost; len(lost) != 1 {
		t.Fatalf("%d receipts were lost", len(lost))
	}
}

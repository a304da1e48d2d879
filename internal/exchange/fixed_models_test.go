package exchange_test

import (
	"testing"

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

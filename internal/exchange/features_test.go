package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestFeaturesArePinnedOnlyAtLevel3AndOutlastARestore(t *testing.T) {
	pin := changing(wire.ExchangeChange{Features: new(digestOf("features"))})
	early := newMutable(t)
	early.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level2}})
	if refusal := early.try(pin); reasonOf(refusal) != wire.NeedsUpgrade {
		t.Errorf("at level 2, the pin got %v", refusal)
	}

	lost := newChangeable(t)
	if refusal := lost.try(changing(wire.ExchangeChange{Features: new(wire.Digest)})); reasonOf(refusal) != wire.Malformed {
		t.Errorf("a pin of nothing got %v", refusal)
	}
	lost.must(pin)
	lost.restart()
	if got := restoredWith(t, lost.revocations()).e().Describe().Features; got != digestOf("features") {
		t.Errorf("the restored exchange has the features %s", got)
	}
}

package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestFeaturesArePinnedOnlyAtLevel3AndOutlastARestore(t *testing.T) {
	at := func(level wire.Level) mutable {
		m := newMutable(t)
		m.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: level}})
		return m
	}
	pin := changing(wire.ExchangeChange{Features: new(digestOf("features"))})
	if refusal := at(wire.Level2).try(pin); reasonOf(refusal) != wire.NeedsUpgrade {
		t.Errorf("at level 2, the pin got %v", refusal)
	}

	lost := at(wire.Level3)
	if refusal := lost.try(changing(wire.ExchangeChange{Features: new(wire.Digest)})); reasonOf(refusal) != wire.Malformed {
		t.Errorf("a pin of nothing got %v", refusal)
	}
	lost.must(pin)
	lost.restart()
	m, list := at(wire.Level3), lost.revocations()
	m.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1, Provisional: true}})
	m.state.PlanRevocations(&list)
	m.replica.PlanRevocations(&list)
	m.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: 1, Incarnation: 2}})
	if got := m.e().Describe().Features; got != digestOf("features") {
		t.Errorf("the restored exchange has the features %s", got)
	}
}

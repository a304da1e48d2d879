package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

func TestASetsMarkFollowsItsLabelsThroughARestore(t *testing.T) {
	giving := func(labels ...byte) exchange.AdminOp {
		return exchange.AdminOp{Validation: &wire.ValidationSet{Name: "spring", Labels: labels}}
	}
	appending := changing(wire.ExchangeChange{AddClasses: []string{"c"}})
	lost := newCluster(t, wire.Level3)
	backup, list := lost.backup(), lost.list()
	lost.must("x", giving(0, 1, 1, 0))
	mark := lost.x().Describe().ValidationMark
	if lost.must("x", appending); mark == 0 || mark >= 1<<53 || wording.SiteStatus(lost.x(), 0).ValidationMark != mark {
		t.Fatalf("the mark is %d, and after an append %d", mark, wording.SiteStatus(lost.x(), 0).ValidationMark)
	}
	for want, repeat := range map[wire.Reason][]exchange.AdminOp{
		"":                      {appending, giving(0, 1, 1, 0, wire.NotLabelled, wire.NotLabelled)},
		wire.WrongValidationSet: {giving(1, 0, 0, 1)},
	} {
		lost.eachRecovery(backup, list, func(c *cluster) {
			c.must("x", repeat...)
			c.reload()
			if got := reasonOf(c.x().Validation.CheckMark(mark)); got != want || c.x().Validation.CheckMark(0) != nil {
				t.Errorf("the saved predictions get %q and not %q, or those with no mark are refused", got, want)
			}
			c.must("x", exchange.AdminOp{Validation: &wire.ValidationSet{Name: "summer", Labels: c.x().Validation.Labels}})
			if got := reasonOf(c.x().FormerSetNamed("spring").CheckMark(mark)); got != want {
				t.Errorf("once the set has been replaced, they get %q and not %q", got, want)
			}
		})
	}
}

func TestASetsMarkNeedsTheExchangesKey(t *testing.T) {
	lost := newCluster(t, wire.Level3)
	backup := lost.backup()
	lost.create("y")
	marks := [2]uint64{lost.x().Validation.Mark, lost.state.Exchanges[1].Validation.Mark}
	if uint32(marks[0]) == uint32(marks[1]) {
		t.Error("the same labels have the same mark in another exchange")
	}
	c := lost.restore(backup, lost.list())
	c.create("y")
	if refusal := c.state.Exchanges[1].Validation.CheckMark(marks[1]); refusal != nil {
		t.Errorf("an exchange that has lost its key refuses the predictions for its own set: %v", refusal)
	}
	if mark := newCluster(t, wire.Level2).x().Validation.Mark; mark != 0 {
		t.Errorf("level 2 has saved the mark %d", mark)
	}
}

package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAListFromAfterAnUpgradeFitsTheBackupAndHasAnErasureOfNothing(t *testing.T) {
	backup, later := newHarness(t), newHarness(t)
	for _, h := range []*harness{backup, later} {
		h.apply(h.act("", exchange.Act{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}}))
		h.apply(h.act("x", exchange.Act{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "site", TokenHash: wire.HashToken("site")}}}}))
	}
	o := office{later}
	o.do(o.owner("admin"), exchange.Act{AdminTokenHash: new(wire.HashToken("rotated"))}, "")
	o.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level1}})
	erasure := wire.Amendment{Withdraw: new(true), Erase: true}
	o.do(o.owner("rotated"), exchange.Act{Exchange: "x", Amend: &exchange.Amend{Role: wire.RoleSite, Name: "site", Amendment: erasure}}, "")
	o.restart()

	var list wire.Revocations
	o.state.BeginRevocations(&list)
	o.state.Exchanges[0].AddAccess(&list.Exchanges[0], exchange.Stretch{To: 1})
	if err := backup.state.CheckRevocations(&list); err != nil {
		t.Error(err)
	}
	if list.Exchanges[0].Members[0].ErasedAtS == 0 {
		t.Error("the erasure has left no trace")
	}
}

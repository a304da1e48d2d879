package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAListFromAfterAnUpgradeFitsTheBackupAndHasAnErasureOfNothing(t *testing.T) {
	backup, later := newHarness(t), newHarness(t)
	for _, h := range []*harness{backup, later} {
		h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}}))
		h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "site", TokenHash: wire.HashToken("site")}}}}))
	}
	o := office{later}
	o.do(o.owner("admin"), exchange.AdminOp{AdminTokenHash: new(wire.HashToken("rotated"))}, "")
	o.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level1}})
	erasure := wire.Amendment{Withdraw: new(true), Erase: true}
	o.do(o.owner("rotated"), exchange.AdminOp{Exchange: "x", Amend: &exchange.Amend{Role: wire.RoleSite, Name: "site", Amendment: erasure}}, "")
	o.restart()

	list := o.revocations()
	if err := backup.state.CheckRevocations(&list); err != nil {
		t.Error(err)
	}
	if list.Exchanges[0].Members[0].ErasedAtS == 0 {
		t.Error("the erasure has left no trace")
	}
}

func TestARestoreRepeatsTheBanTheArchivesAndTheQuota(t *testing.T) {
	lost := newChangeable(t)
	lost.must(changing(wire.ExchangeChange{ForbidFixedModels: new(true), Archives: new("https://example.org/x"), SiteQuotaBytes: 3 << 30}))
	list := lost.revocations()
	m := restoredWith(t, list)
	m.restart()
	if e := m.e(); !e.ForbidFixedModels || e.Archives != "https://example.org/x" || e.Describe().SiteQuotaBytes != 3<<30 {
		t.Errorf("the restored exchange is %+v", e.Describe())
	}
	list.Exchanges[0].Settings.Archives = new("no URL")
	if !restoredWith(t, list).e().ForbidFixedModels {
		t.Error("another setting's refusal has lifted the ban")
	}
}

func TestAListFromLevel0HasTheSettingsThatWereTakenBack(t *testing.T) {
	backup, lost := newHarness(t), newHarness(t)
	for _, h := range []*harness{backup, lost} {
		h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}}))
		h.apply(h.adminOp("x", changing(wire.ExchangeChange{ForbidFixedModels: new(true), Archives: new("https://example.org/x")})))
	}
	lost.apply(lost.adminOp("x", changing(wire.ExchangeChange{ForbidFixedModels: new(false), Archives: new("")})))
	list := lost.revocations()

	backup.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1, Provisional: true, Level: wire.Level1}})
	backup.state.PlanRevocations(&list)
	backup.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: 1, Incarnation: 2}})
	if e := backup.state.Exchanges[0]; e.ForbidFixedModels || e.Archives != "" {
		t.Errorf("the restored exchange is %+v", e.Describe())
	}
}

func TestARestoreRepeatsAChangeOfKindAndRegion(t *testing.T) {
	for _, kind := range []string{wire.Hospital, wire.Clinic} {
		for _, withdrawn := range []bool{false, true} {
			lost := newChangeable(t)
			lost.must(amendingFirstSite(wire.Amendment{Kind: kind, Region: new("coast"), Withdraw: &withdrawn}))
			m := restoredWith(t, lost.revocations())
			m.restart()
			if site := m.e().Sites[0]; site.Kind != kind || site.Region != "coast" || site.Withdrawn != withdrawn || site.PositivesCap != lost.e().Sites[0].PositivesCap {
				t.Errorf("the %s, withdrawn %t, is restored as %+v", kind, withdrawn, site.Profile)
			}
		}
	}
}

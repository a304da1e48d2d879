package exchange_test

import (
	"reflect"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestExclusionsAreCountedFromLevel2AndNeverFall(t *testing.T) {
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		m := newMutable(t)
		m.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: level}})
		amend := func(site string, a wire.Amendment) {
			m.must(exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: site, Amendment: a}})
		}
		m.must(auditing(2))
		amend("site-2", wire.Amendment{Kind: wire.Clinic})
		for site := range uint32(3) {
			m.upload(site, 0)
		}
		for _, site := range []uint32{0, 2} {
			if refusal := m.fail(site, 1); refusal != nil {
				t.Fatal(refusal)
			}
		}
		m.must(muting(0, "b", true))
		m.must(muting(0, "a", false))
		m.must(muting(0, "a", true))
		amend("site-1", wire.Amendment{Kind: wire.Clinic}) // it has taught as a hospital
		for _, site := range []string{"site-1", "site-2"} {
			amend(site, wire.Amendment{Withdraw: new(true)})
			amend(site, wire.Amendment{Withdraw: new(false)})
		}
		if level < wire.Level2 {
			if m.e().Excluded != nil || m.e().Exclusions() != nil {
				t.Error("level 1 has counts")
			}
			continue
		}
		want := &wire.Exclusions{HospitalWithdrawals: []uint32{2, 1}, AuditMutes: []uint32{0, 2}, HospitalAuditMutes: []uint32{0, 1}}
		if got := m.e().Exclusions(); !reflect.DeepEqual(got, want) {
			t.Errorf("the counts are %+v, want %+v", got, want)
		}
	}
}

package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A node that was ahead of an override's survivor may still have a stream open from a site that the override gave up.
func TestAPrincipalOfALostHistoryIsNobodyInTheNext(t *testing.T) {
	enrol := func(h *harness, site string, classes ...string) exchange.Principal {
		h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: classes, Shards: 1, ItemsPerShard: 1}}}))
		h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: site, TokenHash: wire.HashToken(site)}}}}))
		p, _ := h.state.Principal(wire.HashToken(site))
		return p
	}
	lost := enrol(newHarness(t), "lost", "a", "b")
	h := newHarness(t)
	h.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1000}})
	later := enrol(h, "later", "a")

	upload := func(p exchange.Principal, positives ...byte) exchange.Verdict {
		v, _ := h.submit(0, exchange.Upload{Exchange: p.Exchange, Site: p.ID, Serial: p.Serial, Revision: 1, Generation: 1, Positives: positives})
		return v
	}
	if v := upload(lost, 1, 1); v.Refusal == nil || v.Refusal.Reason != wire.BadToken {
		t.Errorf("the lost site's upload got %+v", v)
	}
	if v := upload(later, 1); v.Version == 0 {
		t.Errorf("the later site's upload got %+v", v.Refusal)
	}
}

// These are Omsk and Tula in Windows-1251, which JSON makes the same, so that their clinics would be one voice for good.
func TestARegionThatIsNotInUTF8IsRefused(t *testing.T) {
	h := newHarness(t)
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}}))
	enrol := func(omsk, tula string) *wire.Refusal {
		list := []wire.Enrolment{{Name: "a", TokenHash: wire.HashToken("a"), Region: omsk}, {Name: "b", TokenHash: wire.HashToken("b"), Region: tula}}
		return h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}})).Refusal
	}
	if refusal := enrol("\xce\xec\xf1\xea", "\xd2\xf3\xeb\xe0"); refusal == nil || refusal.Reason != wire.Malformed {
		t.Errorf("got %v", refusal)
	}
	if refusal := enrol("Омск", "Тула"); refusal != nil {
		t.Error(refusal)
	}
}

func TestAClassThatIsNotInUTF8IsRefused(t *testing.T) {
	h := newHarness(t)
	settings := wire.Settings{Name: "x", Classes: []string{"\xe9panchement"}, Shards: 1, ItemsPerShard: 1}
	if h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: settings}})).Refusal == nil {
		t.Errorf("the class is %q for good", h.state.Exchanges[0].Classes[0])
	}
}

package exchange_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func newMoves(t *testing.T, level wire.Level) *harness {
	h := newHarness(t)
	h.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: level}})
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}}))
	return h
}

func (h *harness) enrolIn(name, kind, region string) {
	list := []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(name), Kind: kind, Region: region}}
	if refusal := h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}})).Refusal; refusal != nil {
		h.t.Fatal(refusal)
	}
}

func (h *harness) moveTo(name, kind, region string) *wire.Refusal {
	amend := exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: wire.Amendment{Kind: kind, Region: &region}}
	return h.apply(h.adminOp("x", exchange.AdminOp{Amend: &amend})).Refusal
}

func TestMovesAndRestartsLeaveEveryOtherSiteInItsPlaceAndEachRegionInOnePool(t *testing.T) {
	h, random := newMoves(t, wire.Level1), rand.New(rand.NewPCG(1, 2))
	places := map[uint32]exchange.Place{}
	for step := range 400 {
		kind := []string{wire.Hospital, wire.Clinic, wire.Clinic}[random.IntN(3)]
		region := []string{"", fmt.Sprint(random.IntN(5)), fmt.Sprint(random.IntN(30))}[random.IntN(3)]
		if step < 5 || random.IntN(4) == 0 {
			h.enrolIn(fmt.Sprint("site-", len(places)), kind, region)
		} else {
			id := random.IntN(len(places))
			if refusal := h.moveTo(fmt.Sprint("site-", id), kind, region); refusal != nil {
				t.Fatal(refusal)
			}
			delete(places, uint32(id))
		}
		if random.IntN(3) == 0 {
			h.restart()
		}
		e, poolOf := h.state.Exchanges[0], map[string]uint8{}
		for id, site := range e.Sites {
			listed := e.Weigh(uint32(id), 1)
			now := exchange.Place{Pool: listed.Pool, Group: listed.Group}
			if before, known := places[uint32(id)]; known && before != now || (now.Pool == wire.HospitalPool) != (site.Kind == wire.Hospital) {
				t.Fatalf("step %d: the %s %s was at %v, and is at %v", step, site.Kind, site.Name, before, now)
			}
			places[uint32(id)] = now
			if site.Kind == wire.Clinic && site.Region != "" {
				if pool, known := poolOf[site.Region]; known && pool != now.Pool {
					t.Fatalf("step %d: region %s is in pools %d and %d", step, site.Region, pool, now.Pool)
				}
				poolOf[site.Region] = now.Pool
			}
		}
	}
}

func TestASiteThatBecomesAHospitalGetsItsCapUnlessItWasGivenAnother(t *testing.T) {
	h := newMoves(t, wire.Level1)
	h.enrolIn("plain", wire.Clinic, "north")
	h.enrolIn("capped", wire.Clinic, "north")
	h.apply(h.adminOp("x", exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: "capped", Amendment: wire.Amendment{PositivesCap: new(uint32(2))}}}))
	h.moveTo("plain", wire.Hospital, "north")
	h.moveTo("capped", wire.Hospital, "north")
	if sites := h.state.Exchanges[0].Sites; sites[0].PositivesCap != 64 || sites[1].PositivesCap != 2 {
		t.Errorf("the caps are %d and %d", sites[0].PositivesCap, sites[1].PositivesCap)
	}
}

func TestASiteCannotMoveAtLevel0(t *testing.T) {
	h := newMoves(t, wire.Level0)
	h.enrolIn("a", wire.Clinic, "north")
	if refusal := h.moveTo("a", wire.Clinic, "south"); refusal == nil || refusal.Reason != wire.NeedsUpgrade {
		t.Errorf("got %v", refusal)
	}
}

package node

import (
	"testing"

	"github.com/lanternway/logitx/internal/consensus/schedule"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// An override can give up the creation of an exchange, whose ID then goes to another.
func TestALaterHistoryGetsABoardOfItsOwn(t *testing.T) {
	var n Node
	for incarnation, shards := range []uint32{8, 800} {
		s := exchange.New()
		s.Found(exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: uint32(incarnation)})
		admin, _ := s.Principal(wire.HashToken("admin"))
		for i, adminOp := range []exchange.AdminOp{
			{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: shards, ItemsPerShard: 1}}},
			{Exchange: "x", Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "h", Kind: wire.Hospital, TokenHash: wire.HashToken("h")}}}},
		} {
			adminOp.By, adminOp.Nonce = admin, uint64(i)
			if refusal := s.Administer(&adminOp); refusal != nil {
				t.Fatal(refusal)
			}
		}
		p := n.positionOf(s.Exchanges[0], 0)
		if plan, _ := p.advise(schedule.Request{}); plan.Shards.Len() != int(shards) {
			t.Errorf("a hospital is advised %d shards of %d", plan.Shards.Len(), shards)
		}
	}
}

// growingState has an exchange of ten shards and two sites.
func growingState(t *testing.T, level wire.Level) (*exchange.State, func(exchange.AdminOp)) {
	s := exchange.New()
	s.Found(exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Level: level})
	administer := func(a exchange.AdminOp) {
		a.By, _ = s.Principal(wire.HashToken("admin"))
		a.Exchange, a.Nonce = "x", s.AuditEntries
		if refusal := s.Apply(exchange.Command{AdminOp: &a}).Refusal; refusal != nil {
			t.Fatal(refusal)
		}
	}
	administer(exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 10, ItemsPerShard: 1}}})
	sites := []wire.Enrolment{{Name: "ann", TokenHash: wire.HashToken("ann")}, {Name: "bob", TokenHash: wire.HashToken("bob")}}
	administer(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: sites}})
	return s, administer
}

// The three sets of such a plan have the length of two sets for twenty shards.
func TestAFirstPlanThatAnAppendOvertakesKeepsNoSiteFromItsAssignments(t *testing.T) {
	for _, level := range []wire.Level{wire.Level1, wire.Level2} {
		var n Node
		s, administer := growingState(t, level)
		p := n.positionOf(s.Exchanges[0], 0)
		late, _ := p.advise(schedule.Request{Held: schedule.NewSet(10, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)})
		administer(exchange.AdminOp{Change: &wire.ExchangeChange{Shards: 20}})
		ann, _ := s.Principal(wire.HashToken("ann"))
		s.Apply(exchange.Command{SetPlan: &exchange.SetPlan{By: ann, Plan: late.Encode(), Shards: p.statedShards}})
		if recorded := s.Exchanges[0].Sites[0].Plans > 0; recorded != (level == wire.Level1) {
			t.Errorf("at level %d, recording the late plan is %v", level, recorded)
		}
		for id := range uint32(2) {
			p := n.positionOf(s.Exchanges[0], id)
			if plan, _ := p.advise(schedule.Request{}); plan.Shards.Len() != 20 {
				t.Errorf("at level %d, site %d is advised %d shards of 20", level, id, plan.Shards.Len())
			}
		}
	}
}

func TestNothingIsKeptForAShapeThatAnExchangeHasLeft(t *testing.T) {
	var n Node
	s, administer := growingState(t, wire.NewestLevel)
	for _, change := range []exchange.AdminOp{{Note: "nothing"}, {Change: &wire.ExchangeChange{Shards: 20}}, {Delete: new(struct{})}} {
		key := keyOf(s.Exchanges[0])
		n.positionOf(s.Exchanges[0], 0)
		n.censuses.Store(key, new(latestCensus))
		administer(change)
		n.dropOldShapes(s)
		_, hasBoard := n.boards.Load(key)
		_, hasCensus := n.censuses.Load(key)
		if want := change.Note != ""; hasBoard != want || hasCensus != want {
			t.Errorf("after %+v, keeping the board is %v, and the census %v", change, hasBoard, hasCensus)
		}
	}
}

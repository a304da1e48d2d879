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

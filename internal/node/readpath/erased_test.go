package readpath

import (
	"testing"

	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestSumsThatServeAnyVersionDoNotOutlastAnErasureOrADeletion(t *testing.T) {
	for name, op := range map[string]exchange.AdminOp{
		"erasure":  {Amend: &exchange.Amend{Role: wire.RoleSite, Name: "ann", Amendment: wire.Amendment{Withdraw: new(true), Erase: true}}},
		"deletion": {Delete: &struct{}{}},
	} {
		s := exchange.Load(new(exchange.Changes))
		apply := func(c exchange.Command) {
			if refusal := s.Apply(c).Refusal; refusal != nil {
				t.Fatal(refusal)
			}
		}
		var nonce uint64
		administer := func(a exchange.AdminOp) {
			nonce++
			a.By, _ = s.Principal(wire.HashToken("admin"))
			a.Exchange, a.Nonce = "x", nonce
			apply(exchange.Command{AdminOp: &a})
		}
		apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.NewestLevel}})
		administer(exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}})
		administer(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "ann", TokenHash: wire.HashToken("ann")}}}})
		apply(exchange.Command{Record: &exchange.Record{Uploads: []exchange.Upload{{Revision: 1, Generation: 1, Digest: wire.Digest{1}, Positives: []byte{1}}}}})

		c, key := newCaches(followedBytes), shardKey{}.forGivenLists()
		keepsNewest := func(meanwhile func()) bool {
			c.store(c.find(key), &sharedVersion{number: s.Exchanges[0].NewestNumber(0)}, blend.NewTwins(wire.Shape{Classes: 1, Items: 1}, 0, wire.NewestRule))
			meanwhile()
			c.dropSuperseded(s)
			return c.hasSums(key)
		}
		if !keepsNewest(func() {}) {
			t.Errorf("the sums were dropped before the %s", name)
		}
		if keepsNewest(func() { administer(op) }) {
			t.Errorf("the sums have outlasted the %s", name)
		}
		if name == "erasure" && !keepsNewest(func() {}) {
			t.Error("sums from after the erasure were dropped")
		}
	}
}

package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// createdAt gives a cluster whose exchange was created at a level. Clusters differ by their nonces.
func createdAt(t *testing.T, level wire.Level, nonce uint64) network {
	n := network{harness: newHarness(t)}
	n.nonce = nonce
	if level > wire.Level0 {
		n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: level}})
	}
	n.apply(n.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 3, ItemsPerShard: 1}}}))
	n.apply(n.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: "site", TokenHash: wire.HashToken("site")}}}}))
	site, _ := n.state.Principal(wire.HashToken("site"))
	n.sites = append(n.sites, site)
	return n
}

// Nothing is served below level 2, so the uploads come after the upgrade. The last case asserts a limit (L-9): two exchanges
// from level 0 have no identity, so an upload for the one has the bytes of an upload for the other.
func TestAnExchangeFromLevel0RefusesWhatNamesSomethingElse(t *testing.T) {
	for _, level := range []wire.Level{wire.Level0, wire.NewestLevel} {
		n, manifest := createdAt(t, level, 0), wire.HashToken("manifest")
		n.apply(n.adminOp("x", exchange.AdminOp{Manifest: &manifest}))
		n.apply(n.adminOp("x", exchange.AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: new(true)}}))
		n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.NewestLevel}})
		expect := func(shard uint32, what string, madeFor wire.MadeFor, want wire.Reason) {
			if got := n.send(0, exchange.Upload{Shard: shard, Revision: 1, Generation: 1, For: madeFor}); got != want {
				t.Errorf("an exchange from level %d answers %q to %s", level, got, what)
			}
		}
		identityFrom := func(level wire.Level) wire.Mark { return createdAt(t, level, 100).state.Exchanges[0].Identity }
		expect(0, "predictions of other items", wire.MadeFor{Reference: wire.MarkOf(manifest) + 1}, wire.WrongExchange)
		expect(1, "a fixed model under the ban", wire.MadeFor{Fixed: true}, wire.FixedModel)
		expect(2, "a model for another exchange", wire.MadeFor{Identity: identityFrom(wire.NewestLevel)}, wire.WrongExchange)
		n.apply(n.adminOp("x", exchange.AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: new(false)}}))
		expect(2, "a model for another exchange from level 0", wire.MadeFor{Identity: identityFrom(wire.Level0)}, "")
	}
}

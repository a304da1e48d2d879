package exchange_test

import (
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/knownbug"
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

func TestAnExchangeFromLevel0RefusesWhatWasMadeForSomethingElse(t *testing.T) {
	if knownbug.Expect(t, "L-9", `an exchange from level 0 answers "" to`) {
		return
	}
	for _, level := range []wire.Level{wire.Level0, wire.NewestLevel} {
		n, manifest := createdAt(t, level, 0), wire.HashToken("manifest")
		n.apply(n.adminOp("x", exchange.AdminOp{Manifest: &manifest}))
		n.apply(n.adminOp("x", exchange.AdminOp{Change: &wire.ExchangeChange{ForbidFixedModels: new(true)}}))
		expect := func(shard uint32, what string, madeFor wire.MadeFor, want wire.Reason) {
			if got := n.send(0, exchange.Upload{Shard: shard, Revision: 1, Generation: 1, For: heeded(n.state, madeFor)}); got != want {
				t.Errorf("an exchange from level %d answers %q to %s", level, got, what)
			}
		}
		expect(0, "predictions of other items", wire.MadeFor{Reference: wire.MarkOf(manifest) + 1}, wire.WrongExchange)
		expect(1, "a fixed model under the ban", wire.MadeFor{Fixed: true}, wire.FixedModel)
		n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.NewestLevel}})
		other := createdAt(t, level, 100).state.Exchanges[0]
		expect(2, "another cluster's model, after the upgrade", wire.MadeFor{Identity: other.Identity}, wire.WrongExchange)
	}
}

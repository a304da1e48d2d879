package exchange_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// network is an exchange at level 1, whose generations last a second and whose bound is 2.
type network struct {
	*harness
	sites []exchange.Principal
}

func newNetwork(t *testing.T, sites int) network {
	n := network{harness: newHarness(t)}
	n.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level1}})
	n.apply(n.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: 2, ItemsPerShard: 1,
		GenerationPeriod: wire.Duration(time.Second), StalenessBound: new(uint32(2)), ParticipationPercent: new(uint32(0)),
	}}}))
	for i := range sites {
		name := fmt.Sprint("site", i)
		n.apply(n.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(name)}}}}))
		site, _ := n.state.Principal(wire.HashToken(name))
		n.sites = append(n.sites, site)
	}
	n.step(1)
	return n
}

func (n network) clock() wire.Generation { return n.state.Exchanges[0].Clock() }

// seenAt gives what the lost incarnation told its sites in a generation. That incarnation began as any network does.
func seenAt(t *testing.T, generation uint32) wire.Seen {
	lost := newNetwork(t, 0)
	for lost.clock().Generation < generation {
		lost.step(1000)
	}
	return wire.Seen{Generation: generation, Proof: lost.clock().Proof}
}

// restoreAfter begins an incarnation as if the present state were a backup of that age.
func (n network) restoreAfter(age time.Duration) {
	taken := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	incarnation, _ := wire.IncarnationAt(taken.Add(age), 0)
	n.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: incarnation, BackupTime: taken, Provisional: true}})
	n.restart()
}

func (n network) show(site int, seen wire.Seen, want uint32) {
	n.t.Helper()
	n.apply(exchange.Command{RecallGeneration: &exchange.RecallGeneration{By: n.sites[site], Seen: seen}})
	if got := n.clock().Generation; got != want {
		n.t.Errorf("site %d has shown %+v, and the generation is %d, not %d", site, seen, got, want)
	}
}

// send gives the reason of the refusal, or none for a receipt.
func (n network) send(site int, u exchange.Upload) wire.Reason {
	u.Site, u.Serial, u.Positives, u.Digest = n.sites[site].ID, n.sites[site].Serial, []byte{1}, digestOf(site, u.Shard, u.Revision)
	if v, _ := n.submit(n.state.ClockMs, u); v.Refusal != nil {
		return v.Refusal.Reason
	}
	return ""
}

func TestAProofTakesARestoredExchangeBackToItsGeneration(t *testing.T) {
	n := newNetwork(t, 2)
	n.send(0, exchange.Upload{Revision: 1, Generation: 1})
	n.show(0, seenAt(t, 3), 1) // nothing has been lost
	n.restoreAfter(0)          // by a clock that is far behind
	n.show(0, wire.Seen{Generation: 9, Proof: seenAt(t, 8).Proof}, 1)
	n.show(0, seenAt(t, 8), 8)
	n.show(1, seenAt(t, 5), 8)
	n.restart()
	if live := n.state.Exchanges[0].MostReceipts(0, false); live != 1 {
		t.Errorf("a shard with nothing fresher has %d of the backup's uploads", live)
	}
	for generation, want := range map[uint32]wire.Reason{5: wire.Stale, 6: "", 9: wire.FutureGeneration} {
		if got := n.send(1, exchange.Upload{Revision: 1 + uint64(generation), Generation: generation}); got != want {
			t.Errorf("a model of generation %d got %q", generation, got)
		}
	}
	if v, _ := n.version(n.state.Exchanges[0], 0, 0); len(v.List) != 1 || v.Generation != 8 {
		t.Errorf("the newest version is of generation %d, and lists %v", v.Generation, v.List)
	}
	n.step(999)
	if got := n.clock().Generation; got != 8 {
		t.Errorf("within a period the generation has become %d", got)
	}
}

func TestAStaleRefusalCarriesTheProofThatKeepsItSo(t *testing.T) {
	n := newNetwork(t, 1)
	for range 3 {
		n.step(1000)
	}
	numbers := n.state.Judge(&exchange.Upload{Serial: n.sites[0].Serial, Revision: 1, Generation: 1}).Refusal.Numbers
	if got := (wire.Seen{Generation: uint32(numbers["current"]), Proof: numbers["generation_proof"]}); got != seenAt(t, 4) {
		t.Errorf("the refusal has %v", numbers)
	}
}

func TestClaimsNeedSeveralSitesAndTheTime(t *testing.T) {
	n := newNetwork(t, 8)
	n.restoreAfter(20 * time.Second)
	claim := func(generation uint32) wire.Seen { return wire.Seen{Generation: generation} }
	for site := range 8 {
		n.show(site, claim(24), 1) // there was no time for it
	}
	n.show(0, claim(20), 1)
	n.show(0, claim(21), 1)
	n.show(1, claim(7), 1)
	n.restart()
	n.show(2, claim(6), 6)
	n.show(3, claim(7), 7)
}

func TestClaimsOutlastASecondRestore(t *testing.T) {
	n := newNetwork(t, 1)
	n.restoreAfter(20 * time.Second)
	taken := time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC) // the day between was not lost, and adds nothing
	incarnation, _ := wire.IncarnationAt(taken.Add(2*time.Second), 0)
	n.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: incarnation, BackupTime: taken, Provisional: true}})
	n.restart()
	n.show(0, wire.Seen{Generation: 30}, 1)
	n.show(0, wire.Seen{Generation: 20}, 20)
}

func TestLevel0HasNoProofsAndAnUpgradeBringsThem(t *testing.T) {
	h := newHarness(t)
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}}))
	if x := h.state.Exchanges[0].Describe(); x.Proof != 0 || x.Identity != 0 {
		t.Errorf("at level 0: %+v", x)
	}
	h.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level1}})
	h.restart()
	if x := h.state.Exchanges[0].Describe(); x.Proof == 0 || x.Identity != 0 {
		t.Errorf("after the upgrade: %+v", x)
	}
}

// A cluster of release 0.1 is backed up, upgraded and then lost. Its proofs hold unless its administrator's token had changed in between.
func TestTheGenerationReturnsToABackupFromBeforeTheUpgrade(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		lost := newCluster(t, wire.Level0)
		backup := lost.backup()
		if rotated {
			lost.must("", exchange.AdminOp{AdminTokenHash: new(wire.HashToken("rotated"))})
		}
		lost.raise(wire.Level3)
		lost.pass(8)
		c := lost.restore(backup, nil)
		c.call("site-0", lost.proof())
		if isBack := c.x().Generation == 9; isBack == rotated {
			t.Errorf("with another token: %t; after one site's proof the generation is %d", rotated, c.x().Generation)
		}
		for _, site := range c.x().Sites { // a client whose proof has not held claims the generation
			c.call(site.Name, wire.Seen{Generation: 9})
		}
		c.send("site-1", 0, 1, 1, wire.Stale)
		c.send("site-0", 0, 1, 9, "")
	}
}

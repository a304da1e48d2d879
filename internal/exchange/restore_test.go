package exchange_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// A cluster keeps its commands, so that a backup is a number of them. Its wall clock follows the ledger's.
type cluster struct {
	*harness
	log []func(*harness)
	now time.Time
}

type backupOf struct {
	log  []func(*harness)
	time time.Time
}

// newCluster has the exchange x, with the hospitals site-0 to site-2. A generation lasts a second, and the bound is 2.
func newCluster(t *testing.T, level wire.Level) *cluster {
	c := &cluster{harness: newHarness(t), now: noon}
	c.raise(level)
	c.create("x")
	for site := range 3 {
		c.must("x", enrolling(wire.RoleSite, fmt.Sprint("site-", site), fmt.Sprint("site-", site)))
	}
	c.pass(1)
	return c
}

func (c *cluster) apply(command exchange.Command) exchange.Outcome {
	c.t.Helper()
	c.log = append(c.log, func(h *harness) { h.apply(command) })
	return c.harness.apply(command)
}

func (c *cluster) raise(level wire.Level) {
	c.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: level}})
}

func (c *cluster) try(of string, a exchange.AdminOp) *wire.Refusal {
	c.t.Helper()
	command := c.adminOp(of, a)
	command.AdminOp.By, _ = c.state.Principal(c.state.Admin.TokenHash)
	command.AdminOp.Nonce, command.AdminOp.Time = uint64(len(c.log)), c.now
	return c.apply(command).Refusal
}

func (c *cluster) must(of string, ops ...exchange.AdminOp) {
	c.t.Helper()
	for _, a := range ops {
		if refusal := c.try(of, a); refusal != nil {
			c.t.Fatal(refusal)
		}
	}
}

func creating(name string) exchange.AdminOp {
	return exchange.AdminOp{Create: &wire.NewExchange{ValidationLabels: bytes.Repeat([]byte{0, 1}, 4), Settings: wire.Settings{
		Name: name, Classes: []string{"a", "b"}, Shards: 3, ItemsPerShard: 2, GenerationPeriod: wire.Duration(time.Second),
		StalenessBound: new(uint32(2)), ParticipationPercent: new(uint32(0)),
	}}}
}

func (c *cluster) create(name string) { c.must("", creating(name)) }

func enrolling(role wire.Role, name, token string) exchange.AdminOp {
	n := wire.Enrolment{Name: name, TokenHash: wire.HashToken(token)}
	if role == wire.RoleSite {
		n.Kind = wire.Hospital
	}
	return exchange.AdminOp{Enrol: &exchange.Enrol{Role: role, List: []wire.Enrolment{n}}}
}

func amendingSite(name string, a wire.Amendment) exchange.AdminOp {
	return exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: name, Amendment: a}}
}

var (
	withdrawal = wire.Amendment{Withdraw: new(true)}
	erasure    = wire.Amendment{Withdraw: new(true), Erase: true}
	admission  = wire.Amendment{Withdraw: new(false)}
	revocation = wire.Amendment{Revoke: true}
)

func (c *cluster) amend(site string, amendments ...wire.Amendment) {
	c.t.Helper()
	for _, a := range amendments {
		c.must("x", amendingSite(site, a))
	}
}

func (c *cluster) pass(seconds int) {
	for range seconds {
		c.apply(exchange.Command{Tick: &exchange.Tick{FromMs: c.state.ClockMs, StepMs: 1000}})
		c.now = c.now.Add(time.Second)
	}
}

func (c *cluster) x() *exchange.Exchange { return c.state.Exchanges[0] }

func (c *cluster) works(token string) bool {
	p, known := c.state.Principal(wire.HashToken(token))
	return known && c.state.Recognise(p) == nil
}

// sendAs sends an upload with a token, as a node does.
func (c *cluster) sendAs(token wire.Digest, u exchange.Upload) wire.Reason {
	p, known := c.state.Principal(token)
	if !known {
		return wire.BadToken
	}
	u.Exchange, u.Site, u.Serial = p.Exchange, p.ID, p.Serial
	u.Digest = digestOf(p.Name, u.Shard, u.Revision)
	if refusal := c.state.PutOff(&u, false); refusal != nil && c.state.Judge(&u) == (exchange.Verdict{}) {
		return refusal.Reason
	}
	return reasonOf(c.apply(exchange.Command{Record: &exchange.Record{StampMs: c.state.ClockMs, Uploads: []exchange.Upload{u}}}).Verdicts[0].Refusal)
}

func (c *cluster) send(token string, shard uint32, revision uint64, generation uint32, want wire.Reason) {
	c.t.Helper()
	if got := c.sendAs(wire.HashToken(token), exchange.Upload{Shard: shard, Revision: revision, Generation: generation, Positives: []byte{1, 1}}); got != want {
		c.t.Errorf("revision %d of shard %d, of generation %d, gets %q and not %q", revision, shard, generation, got, want)
	}
}

func (c *cluster) show(token string, seen wire.Seen) {
	p, _ := c.state.Principal(wire.HashToken(token))
	if recall := c.state.RecallFor(p, seen, func() time.Time { return c.now }); recall != nil {
		c.apply(exchange.Command{RecallGeneration: recall})
	}
}

func (c *cluster) proof() wire.Seen {
	return wire.Seen{Generation: c.x().Generation, Proof: c.x().Clock().Proof}
}

func (c *cluster) backup() backupOf { return backupOf{c.log[:len(c.log):len(c.log)], c.now} }

// list has been through a file.
func (c *cluster) list() (list *wire.Revocations) {
	saved := c.revocations()
	saved.Time = c.now
	if saved.Level >= wire.Level2 {
		c.saveAll()
		exchange.AddActsIn(c.saved.AuditEntries, &saved)
	}
	file, _ := json.MarshalIndent(saved, "", " ")
	if err := json.Unmarshal(file, &list); err != nil {
		c.t.Fatal(err)
	}
	return list
}

// load gives the state of a backup, two seconds after c's last moment.
func (c *cluster) load(b backupOf) *cluster {
	next := &cluster{harness: newHarness(c.t), log: b.log, now: c.now.Add(2 * time.Second)}
	for _, step := range b.log {
		step(next.harness)
	}
	return next
}

// restore and override give the cluster that follows c, at level 2 or at the backup's if that is higher. The list may be nil.
// From level 3 that cluster is closed.
func (c *cluster) restore(b backupOf, list *wire.Revocations) *cluster {
	c.t.Helper()
	next, genesis := c.succeededBy(b, list)
	genesis.Incarnation--
	genesis.AdminTokenHash, genesis.Provisional, genesis.Level = digestOf("admin", genesis.Incarnation), true, wire.Level2
	genesis.LacksRecords = list == nil || list.Level < wire.Level2
	next.apply(exchange.Command{Genesis: genesis})
	if list != nil {
		plan := func(h *harness) {
			h.state.PlanRevocations(list)
			h.replica.PlanRevocations(list)
		}
		next.log = append(next.log, plan)
		plan(next.harness)
	}
	next.restart()
	if refusal := next.apply(exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: genesis.Incarnation, Incarnation: genesis.Incarnation + 1}}).Refusal; refusal != nil {
		c.t.Fatal(refusal)
	}
	next.reload()
	return next
}

func (c *cluster) override(b backupOf, list *wire.Revocations) *cluster {
	c.t.Helper()
	next, genesis := c.succeededBy(b, list)
	genesis.AdminTokenHash = c.state.Admin.TokenHash
	if list != nil {
		genesis.Apply(list)
	}
	next.apply(exchange.Command{Genesis: genesis})
	next.reload()
	return next
}

func (c *cluster) succeededBy(b backupOf, list *wire.Revocations) (*cluster, *exchange.Genesis) {
	c.t.Helper()
	next := c.load(b)
	if list != nil {
		if err := next.state.CheckRevocations(list); err != nil {
			c.t.Fatal(err)
		}
	}
	incarnation, _ := wire.IncarnationAt(next.now, 0)
	return next, &exchange.Genesis{Incarnation: incarnation, BackupTime: b.time}
}

// reload is a restart that also compares the saved rows with those in memory.
func (c *cluster) reload() {
	c.t.Helper()
	want := c.state.Checksum()
	c.restart()
	if c.state.Checksum() != want {
		c.t.Fatal("the saved rows are not those of the state")
	}
}

// heeded is as much of what a site has said as the release of that level put into a command.
func heeded(s *exchange.State, f wire.MadeFor) wire.MadeFor {
	if s.Level < wire.Level1 {
		return wire.MadeFor{}
	}
	return f
}

package fsm

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
	"github.com/lanternway/logitx/internal/wire"
)

// The expiry takes several pieces on any number of processors.
const crowdSites, crowdShards = 300, 256

// crowdCommands fills every shard, and lets all but one site expire while others upload. It ends once the payload retention has.
func crowdCommands() (commands []exchange.Command, beforeExpiry int) {
	enrol := &exchange.Enrol{Role: wire.RoleSite}
	for site := range crowdSites {
		name := fmt.Sprint("site-", site)
		enrol.List = append(enrol.List, wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)})
	}
	create := &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: crowdShards, ItemsPerShard: 1, GenerationPeriod: 5e9, PayloadRetention: 1e9,
		StalenessBound: new(uint32(1)), HalfLife: new(uint32(4)), ParticipationPercent: new(uint32(0)), SiteQuotaBytes: 1 << 30,
	}}
	commands = []exchange.Command{{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin")}}}
	for i, a := range []exchange.AdminOp{{Create: create}, {Enrol: enrol}} {
		a.By, a.Exchange, a.Nonce = exchange.Principal{Role: wire.RoleAdmin, Name: "admin", Serial: 1}, "x", uint64(i)
		commands = append(commands, exchange.Command{AdminOp: &a})
	}
	var clockMs uint64
	wait := func(seconds int) {
		for range seconds {
			commands = append(commands, exchange.Command{Tick: &exchange.Tick{FromMs: clockMs, StepMs: 1000}})
			clockMs += 1000
		}
	}
	record := func(n int, generation uint32, place func(i int) (site, shard int)) {
		r := &exchange.Record{StampMs: clockMs}
		for i := range n {
			site, shard := place(i)
			r.Uploads = append(r.Uploads, exchange.Upload{
				Site: uint32(site), Shard: uint32(shard), Revision: uint64(len(commands)), Generation: generation,
				Digest: wire.HashToken(fmt.Sprint(len(commands), i)), Positives: []byte{1},
			})
		}
		commands = append(commands, exchange.Command{Record: r})
	}
	record(crowdSites*crowdShards, 1, func(i int) (int, int) { return i % crowdSites, i / crowdSites })
	wait(6)
	record(crowdShards, 2, func(i int) (int, int) { return 0, i })
	wait(4)
	beforeExpiry = len(commands)
	random := rand.New(rand.NewPCG(5, 5))
	for range 6 {
		wait(1)
		for range 20 {
			record(20, 3, func(int) (int, int) { return random.IntN(crowdSites), random.IntN(crowdShards) })
		}
	}
	return commands, beforeExpiry
}

// One machine never saves. The other takes snapshots while it applies, is read by a log backup and others, and gains partitions. A third goes on from each snapshot.
func TestSavesBesideALargeExpiryChangeNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	var founders []ledger.Member
	for i, name := range []string{"a", "b", "c", "d", "e", "f"} {
		founders = append(founders, ledger.Member{Name: name, Peer: name, Zone: []string{"x", "y", "z"}[i%3]})
	}
	first := roster.Found(founders)
	later := must(ledger.Change{Verb: ledger.Remove, Node: ledger.Member{Name: "d"}}.Apply(first))
	commands, beforeExpiry := crowdCommands()
	applyUpTo := func(r *rig, end int) (outcomes []exchange.Outcome) {
		for int(r.index) < end {
			c := commands[r.index]
			r.members = first
			if int(r.index) > beforeExpiry+3 {
				r.members = later
			}
			if c.Record != nil {
				c.Record.Epoch, c.Record.Holders = r.members.Epoch, nil
				for _, member := range r.members.Members {
					c.Record.Holders = append(c.Record.Holders, member.Replica)
				}
			}
			outcomes = append(outcomes, r.apply(c))
		}
		return outcomes
	}
	steady, busy := newRigInMemory(t), newRigInMemory(t)
	applyUpTo(steady, beforeExpiry+1)
	applyUpTo(busy, beforeExpiry+1)
	if expired := busy.state.UnsavedExpired(); expired != (crowdSites-1)*crowdShards {
		t.Fatalf("%d receipts have expired", expired)
	}

	ctx, stop := context.WithCancel(t.Context())
	var beside sync.WaitGroup
	restored := newRigInMemory(t)
	beside.Go(func() {
		mark, rows, err := busy.Snapshot()
		must(0, err)
		defer rows.Close()
		must(restored.Restore(rows))
		restored.index = mark.Index
	})
	beside.Go(func() {
		for shard := uint32(0); ctx.Err() == nil; shard = (shard + 1) % crowdShards {
			busy.View(func(s *exchange.State) {
				e := s.Exchanges[0]
				if live, ended := e.MostReceipts(shard, false), e.EndedSince(shard, 0, nil); live+len(ended) != crowdSites {
					t.Errorf("shard %d has %d live receipts and %d that have ended", shard, live, len(ended))
					stop()
				}
			})
		}
	})
	sums := map[uint64]uint64{}
	beside.Go(func() {
		for range 20 {
			busy.ViewWithChecksum(func(s *exchange.State, index uint64) { sums[index] = s.LogState().Rows })
		}
	})
	got := applyUpTo(busy, len(commands))
	stop()
	beside.Wait()
	var want []exchange.Outcome
	for _, index := range slices.Sorted(maps.Keys(sums)) {
		want = append(want, applyUpTo(steady, int(index))...)
		if steady.state.Checksum().Rows != sums[index] {
			t.Errorf("a log backup is given another sum at entry %d", index)
		}
	}
	if !reflect.DeepEqual(got, append(want, applyUpTo(steady, len(commands))...)) {
		t.Error("the outcomes differ")
	}
	applyUpTo(restored, len(commands))
	requireSameState(t, steady, busy)
	requireSameState(t, steady, restored)
	busy.save()
	must(0, busy.load())
	requireSameState(t, steady, busy)
	if inUse := busy.payloads.Stats().Missing; inUse < crowdShards || inUse > crowdSites*crowdShards/10 {
		t.Errorf("%d payloads are in use at the end", inUse)
	}
}

package fsm

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/exchange/wording"
	"github.com/lanternway/logitx/internal/wire"
)

// As in TestSavingAndLoadingChangeNoOutcomeAndNoHash, but the exchanges change all the time, and are deleted now and then.
func TestChangesOfAnExchangeChangeNoVersionAndSurviveSaving(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	const seeds, commandsPerSeed = 6, 1200
	met := map[string]bool{}
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			steady, restless := newRigInMemory(t), newRigInMemory(t)
			script := &randomScript{random: random, level: wire.Level1}
			seen := publications{oldestAccepted: map[uint32]uint32{}, met: met}
			for range commandsPerSeed {
				command := script.nextOrChange(steady.state)
				if command.OpenInquiry != nil && seed%2 == 0 { // a loss releases payloads that are within the payload retention
					continue
				}
				if diff := cmp.Diff(steady.apply(command), restless.apply(command)); diff != "" {
					t.Fatalf("the outcomes of entry %d differ:\n%s", steady.index, diff)
				}
				requireSameState(t, steady, restless)
				seen.note(t, steady.state, random)
				seen.requireOneUnchanged(t, restless, random)
				switch random.IntN(60) {
				case 0, 1, 2, 3:
					restless.save()
					searchSomething(t, restless, random)
				case 4, 5:
					restless.save()
					must(0, restless.load())
					must(0, <-restless.store.VerifyArchive(t.Context(), sched.Unlimited))
				case 6:
					restless.restoreOwnSnapshot()
				}
			}
			for _, e := range restless.state.Existing() {
				restless.apply(script.nextAdminOp(restless.state, exchange.AdminOp{Exchange: e.Name, Delete: &struct{}{}}))
			}
			if inUse, slots := restless.payloads.Stats().Missing, restless.state.Slots(); inUse != 0 || slots != 0 || len(restless.state.Hashes.Archive) > 0 {
				t.Errorf("with every exchange deleted, %d payloads and %d slots are in use, and the archive has %v", inUse, slots, restless.state.Hashes.Archive)
			}
			restless.save()
			must(0, restless.load()) // which fails if any row is left that the state does not count
			must(0, <-restless.store.VerifyArchive(t.Context(), sched.Unlimited))
		})
	}
	for _, situation := range []string{"fewer classes", "another half-life", "kept content", "released content"} {
		if !met[situation] {
			t.Errorf("no version with %s was read again", situation)
		}
	}
}

func (rs *randomScript) nextAdminOp(s *exchange.State, a exchange.AdminOp) exchange.Command {
	rs.made++
	return rs.adminOp(s, a)
}

func (rs *randomScript) nextOrChange(s *exchange.State) exchange.Command {
	if len(s.Existing()) < scriptExchanges || rs.random.IntN(20) > 0 {
		command := rs.next(s)
		if command.Record != nil && rs.random.IntN(2) == 0 {
			u := &command.Record.Uploads[0]
			e := s.Exchanges[u.Exchange]
			u.Shard, u.Positives = rs.random.Uint32N(e.Shards), slices.Repeat([]byte{2}, len(e.Classes))
		}
		return command
	}
	e := s.Existing()[rs.random.IntN(scriptExchanges)]
	upTo := func(most wire.Duration) wire.Duration {
		return wire.Duration(time.Millisecond) + wire.Duration(rs.random.Int64N(int64(most)))
	}
	changes := []wire.ExchangeChange{
		{StalenessBound: new(rs.random.Uint32N(4))},
		{StalenessBound: new(30 + rs.random.Uint32N(30))},
		{GenerationPeriod: upTo(wire.Duration(3 * time.Second))},
		{ReceiptRetention: e.PayloadRetention + upTo(wire.Duration(20*time.Second))},
		{PayloadRetention: upTo(e.ReceiptRetention)},
		{AddClasses: []string{fmt.Sprint("class", len(e.Classes))}},
		{Shards: e.Shards + 1},
	}
	if rs.random.IntN(25) == 0 {
		return rs.nextAdminOp(s, exchange.AdminOp{Exchange: e.Name, Delete: &struct{}{}})
	}
	return rs.nextAdminOp(s, exchange.AdminOp{Exchange: e.Name, Change: &changes[rs.random.IntN(len(changes))]})
}

// publications remembers versions as they were when they were the newest.
type publications struct {
	versions       []published
	oldestAccepted map[uint32]uint32
	met            map[string]bool
}

// published is all that a version's labels follow from.
type published struct {
	Exchange, Shard, Generation, HalfLife uint32
	Number                                uint64
	Classes                               int
	List                                  []wire.Listed
	Digests                               []wire.Digest
}

func publishedOf(e *exchange.Exchange, v *exchange.Version) published {
	return published{e.ID, v.Shard, v.Generation, e.HalfLifeOf(v), v.Number, v.Classes, append([]wire.Listed{}, v.List...), append([]wire.Digest{}, v.Digests...)}
}

func (p *publications) note(t *testing.T, s *exchange.State, random *rand.Rand) {
	t.Helper()
	for _, e := range s.Existing() {
		oldest := e.Clock().OldestAccepted
		if oldest < p.oldestAccepted[e.ID] {
			t.Fatalf("the oldest accepted generation has fallen from %d to %d", p.oldestAccepted[e.ID], oldest)
		}
		p.oldestAccepted[e.ID] = oldest
		wording.Quality(e) // it looks at every class of all that is kept for each
		var v exchange.Version
		if e.Newest(random.Uint32N(e.Shards), &v) == nil {
			p.versions = append(p.versions, publishedOf(e, &v))
		}
	}
}

func (p *publications) requireOneUnchanged(t *testing.T, r *rig, random *rand.Rand) {
	t.Helper()
	if len(p.versions) == 0 {
		return
	}
	const recent = 300
	was := p.versions[len(p.versions)-1-random.IntN(min(len(p.versions), recent))]
	e := r.state.Exchanges[was.Exchange]
	past, deleted := e.Past(was.Shard)
	if deleted != nil {
		return
	}
	v, err := past.Version(r.Archive(), was.Number)
	if wire.IsRefusal(err, wire.TooOld) {
		return
	}
	if diff := cmp.Diff(was, publishedOf(e, must(v, err))); diff != "" {
		t.Fatalf("at entry %d a version has changed:\n%s", r.index, diff)
	}
	if !v.PastPayloadRetention && r.state.LastInquiry == 0 && !e.Retains(was.Shard, v.Ended) {
		t.Fatalf("at entry %d a version is within the window, and its payloads have been released", r.index)
	}
	note := func(situation string, holds bool) { p.met[situation] = p.met[situation] || holds }
	note("fewer classes", v.Classes < len(e.Classes))
	note("another half-life", was.HalfLife != *e.HalfLife)
	note("kept content", e.FirstPayloadRetention != 0 && !v.PastPayloadRetention && len(v.Ended) > 0)
	note("released content", e.FirstPayloadRetention != 0 && v.PastPayloadRetention)
}

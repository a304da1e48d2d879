package exchange_test

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

var expirySeeds = flag.Uint64("expiry-seeds", 16, "how many scripts the test of due slots plays")

// An expiryPlay gives a state the commands and the questions of one seed. When the state rewrites, merges seats, saves and restarts is up to between.
type expiryPlay struct {
	*harness
	random   *rand.Rand
	topLevel wire.Level
	revision uint64
	sent     []exchange.Upload
	// told has a line for each answer. stored sums up only what every release must agree on.
	told   []toldLine
	stored *xxhash.Digest
	// met counts the kinds of command that came while slots were due.
	met map[string]int
}

type toldLine struct {
	step int
	what string
	hash uint64
}

func playExpiry(t *testing.T, seed uint64, topLevel wire.Level, between func(*harness)) *expiryPlay {
	p := &expiryPlay{harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 55)), topLevel: topLevel, stored: xxhash.New(), met: map[string]int{}}
	p.found(seed)
	const steps = 300
	for step := range steps {
		kind, c := p.next(step == steps-20)
		if p.state.DueSlots() > 0 {
			p.met[kind]++
		}
		tell := func(what string, answer ...any) {
			text, err := json.Marshal(answer)
			if err != nil {
				t.Fatal(err)
			}
			p.told = append(p.told, toldLine{step, what + " after " + kind, xxhash.Sum64(text)})
		}
		tell("the outcome", p.state.Apply(c))
		p.takeUses()
		fmt.Fprint(p.stored, p.state.Hashes.State)
		between(p.harness)
		p.ask(tell)
		if p.random.IntN(40) == 0 || step == steps-1 {
			p.noteSaved()
		}
		tell("the hash, the uses and the saved rows", p.stored.Sum64())
		if refusal := p.state.TestEveryChecksum(); refusal != nil {
			t.Fatalf("seed %d, step %d, %s: %v", seed, step, kind, refusal)
		}
	}
	return p
}

// found gives one seed in four enough sites for several pages of slots.
func (p *expiryPlay) found(seed uint64) {
	sites := []int{3, 8, 20, 170}[seed%4]
	p.apply(exchange.Command{SetLevel: &exchange.SetLevel{Level: min(wire.Level(seed/4%4), p.topLevel)}})
	p.apply(p.adminOp("x", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a", "b"}, Shards: 4, ItemsPerShard: 1, GenerationPeriod: wire.Duration(1+p.random.IntN(2)) * 1e9,
		StalenessBound: new(p.random.Uint32N(3)), HalfLife: new(uint32(4)), ParticipationPercent: new(uint32(0)), PositivesCap: 1024,
		ReceiptRetention: 4e9, PayloadRetention: wire.Duration(1+p.random.IntN(4)) * 1e9, SiteQuotaBytes: 1 << 30,
	}}}))
	for site := range sites {
		p.apply(p.enrolling(site))
	}
}

func (p *expiryPlay) enrolling(site int) exchange.Command {
	name := fmt.Sprint("site-", site)
	list := []wire.Enrolment{{Name: name, TokenHash: wire.HashToken(name), Kind: []string{wire.Hospital, wire.Clinic}[min(site, 1)]}}
	return p.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}})
}

func (p *expiryPlay) next(deletes bool) (kind string, c exchange.Command) {
	e, r := p.state.Exchanges[0], p.random
	amend := func(a wire.Amendment) exchange.Command {
		return p.adminOp("x", exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: e.Sites[r.IntN(len(e.Sites))].Name, Amendment: a}})
	}
	change := func(x wire.ExchangeChange) exchange.Command { return p.adminOp("x", changing(x)) }
	switch k := r.IntN(100); {
	case deletes:
		return "a deletion", p.adminOp("x", deleting)
	case k < 36 || e.Deleted || k > 95 && len(p.sent) == 0:
		return "a step", exchange.Command{Tick: &exchange.Tick{FromMs: p.state.ClockMs, StepMs: []uint64{250, 1000, 1000}[r.IntN(3)]}}
	case k < 74:
		return "uploads", exchange.Command{Record: p.record(e)}
	case k < 77:
		return "a mute", amend(wire.Amendment{Mute: &wire.MuteChange{Class: e.Classes[r.IntN(len(e.Classes))], Undo: r.IntN(2) == 0}})
	case k < 79:
		return "an erasure", amend(wire.Amendment{Withdraw: new(true), Erase: true})
	case k < 85:
		return "a withdrawal or its end", amend(wire.Amendment{Withdraw: new(r.IntN(4) == 0)})
	case k < 87:
		return "a new bound", change(wire.ExchangeChange{StalenessBound: new(r.Uint32N(4))})
	case k < 88:
		return "new retentions", change(wire.ExchangeChange{ReceiptRetention: wire.Duration(4+r.IntN(4)) * 1e9, PayloadRetention: wire.Duration(1+r.IntN(4)) * 1e9})
	case k < 91:
		return "a new class", change(wire.ExchangeChange{AddClasses: []string{fmt.Sprint("class-", len(e.Classes))}})
	case k < 92:
		return "a new shard", change(wire.ExchangeChange{Shards: e.Shards + 1})
	case k < 93:
		return "a new site", p.enrolling(len(e.Sites))
	case k < 95:
		// It waits for a class to be appended, since level 2 changes how payloads are charged for those.
		next := p.state.Level + 1
		if next == wire.Level2 && len(e.Classes) < 4 {
			next = 0
		}
		return "a new level", exchange.Command{SetLevel: &exchange.SetLevel{Level: min(next, p.topLevel)}}
	case k < 96:
		return "a new incarnation", exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: p.state.Incarnation + 1}}
	case len(p.state.Inquiries) == 0:
		return "an inquiry", exchange.Command{OpenInquiry: &exchange.OpenInquiry{By: "a", Payloads: []wire.Digest{p.recent().Digest, p.recent().Digest}}}
	}
	q := p.state.Inquiries[0]
	return "a loss", exchange.Command{DeclareLost: &exchange.DeclareLost{Inquiry: q.Number, Payloads: q.Payloads}}
}

func (p *expiryPlay) recent() exchange.Upload {
	return p.sent[len(p.sent)-1-p.random.IntN(min(len(p.sent), 4*len(p.state.Exchanges[0].Sites)))]
}

// record is mostly a trickle, so that much of what a flood has brought expires. Some of its uploads are retries.
func (p *expiryPlay) record(e *exchange.Exchange) *exchange.Record {
	r, record := p.random, &exchange.Record{StampMs: p.state.ClockMs}
	p.revision++
	for range []int{1, 2, 6, 6, 3 * len(e.Sites)}[r.IntN(5)] {
		if len(p.sent) > 0 && r.IntN(8) == 0 {
			record.Uploads = append(record.Uploads, p.recent())
			continue
		}
		u := exchange.Upload{
			Site: uint32(r.IntN(len(e.Sites))), Shard: r.Uint32N(e.Shards), Revision: p.revision, Generation: e.Generation - r.Uint32N(min(2, e.Generation)),
			Digest: digestOf(r.IntN(len(p.sent)*20 + 1)), Positives: make([]byte, len(e.Classes)),
		}
		for class := range u.Positives {
			u.Positives[class] = byte(r.IntN(3))
		}
		p.sent, record.Uploads = append(p.sent, u), append(record.Uploads, u)
	}
	return record
}

func (p *expiryPlay) takeUses() {
	for _, u := range p.state.TakeUses().All() {
		fmt.Fprintf(p.stored, "%x %d %d %t", u.Digest[:], u.Shard, u.UntilMs, u.Early)
		if u.UntilMs == 0 {
			p.uses[u.Digest]++
		} else if p.uses[u.Digest]--; p.uses[u.Digest] == 0 {
			delete(p.uses, u.Digest)
		}
	}
}

// startSavingWithWholeArchive forgets no row. One that is past the receipt retention can be found until a save drops it, so
// answers about it would depend on the saves.
func (h *harness) startSavingWithWholeArchive() {
	h.startSaving()
	h.saving.Forgotten = nil
}

// noteSaved leaves out the payloads of erased sites, which are in a window's rows only if those were saved before the erasure.
func (p *expiryPlay) noteSaved() {
	p.startSavingWithWholeArchive()
	p.saveAll()
	fmt.Fprint(p.stored, p.saved.Checksum.Rows)
	for _, key := range slices.SortedFunc(maps.Keys(p.slots), func(a, b [3]uint32) int { return slices.Compare(a[:], b[:]) }) {
		row := p.slots[key]
		fmt.Fprint(p.stored, row.Hash())
	}
	for _, w := range p.saved.Windows {
		for _, payload := range w.Payloads {
			if w.UntilMs >= p.state.Exchanges[0].Sites[payload.Site].ErasedWindowsBeforeMs {
				fmt.Fprintf(p.stored, "%d %x %d %d %d", w.UntilMs, payload.Digest[:], payload.Shard, payload.Site, payload.AppendedClasses)
			}
		}
	}
}

func (p *expiryPlay) ask(tell func(what string, answer ...any)) {
	e, r := p.state.Exchanges[0], p.random
	inUse := xxhash.New()
	p.state.EachUse(func(u exchange.Use) { _, _ = inUse.Write(append(u.Digest[:], byte(u.Shard))) })
	tell("the payloads in use", inUse.Sum64())
	var usage []exchange.Usage
	for _, site := range e.Sites {
		usage = append(usage, site.Usage)
	}
	tell("the sites' counts", usage)
	due := p.state.DueSlots()
	if tell("the sum of the rows", p.state.Checksum().Rows); p.state.DueSlots() != due {
		p.t.Fatal("Checksum has written to the state, and readers call it")
	}
	if e.Deleted || len(p.sent) == 0 {
		return
	}
	for range 4 {
		u := p.recent()
		trail, found := e.Trail(u.Shard, u.Site)
		tell("a slot", trail, found, p.state.IsLive(&u), p.state.Judge(&u), e.LostSlots(u.Site))
		tell("a payload's retention", e.Retains(u.Shard, exchange.AppendEnded(nil, &trail.Receipt)))
	}
	shard := r.Uint32N(e.Shards)
	for site := range uint32(3) {
		sample, found := e.Sample(site, shard, 3)
		tell("a sample", sample, found)
	}
	newest, refusal := p.version(e, shard, 0)
	tell("the newest version", newest, refusal)
	if refusal != nil {
		return
	}
	base := newest.Number - r.Uint64N(min(newest.Number, 8))
	earlier, refusal := p.version(e, shard, base)
	tell("an earlier version", earlier, refusal, refusal == nil && e.Retains(shard, earlier.Ended))
	var listed exchange.Version
	e.ListedSince(shard, base, &listed)
	ended := e.EndedSince(shard, base, nil)
	slices.SortFunc(ended, func(a, b wire.Change) int { return cmp.Compare(a.Place, b.Place) })
	past := e.PastSince(shard, base)
	rebuilt, err := past.Version(p.harness, newest.Number)
	tell("the changes", slices.Sorted(slices.Values(listed.Sites)), ended, past.Sites(), rebuilt, fmt.Sprint(err))
}

func rewriteAtOnce(h *harness) {
	*exchange.FewestSeatsApart = math.MaxInt
	h.state.RewriteDue(1, math.MaxInt)
}

func rewriteLate(*harness) { *exchange.FewestSeatsApart, *exchange.MostNewSeats = 0, 16 }

func rewriteAtRandom(seed uint64) func(*harness) {
	r := rand.New(rand.NewPCG(seed, 33))
	return func(h *harness) {
		*exchange.FewestInParallel, *exchange.FewestTallied = r.IntN(2)<<30, 1<<r.IntN(10)
		*exchange.FewestSeatsApart, *exchange.MostNewSeats = r.IntN(4), 1<<r.IntN(7)
		switch k := r.IntN(40); {
		case k == 0:
			h.startSavingWithWholeArchive()
			h.restart()
		case k < 3:
			h.startSavingWithWholeArchive()
		case k < 15:
			h.state.RewriteDue(1, 1)
		}
	}
}

func freeAllSlots(t *testing.T) {
	free, parallel, tallied := exchange.FewestSlotsToFree, *exchange.FewestInParallel, *exchange.FewestTallied
	apart, most := *exchange.FewestSeatsApart, *exchange.MostNewSeats
	t.Cleanup(func() {
		*exchange.FewestSeatsApart, *exchange.MostNewSeats = apart, most
		exchange.FewestSlotsToFree, *exchange.FewestInParallel, *exchange.FewestTallied = free, parallel, tallied
	})
	exchange.FewestSlotsToFree = 0
}

func TestNoAnswerDependsOnWhenDueSlotsAreRewritten(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	freeAllSlots(t)
	met := map[string]int{}
	for seed := range *expirySeeds {
		want := playExpiry(t, seed, wire.NewestLevel, rewriteAtOnce).told
		for _, between := range []func(*harness){rewriteLate, rewriteAtRandom(seed)} {
			got := playExpiry(t, seed, wire.NewestLevel, between)
			for i := range want {
				if got.told[i] != want[i] {
					t.Fatalf("seed %d, step %d: %s differs", seed, want[i].step, want[i].what)
				}
			}
			for kind, n := range got.met {
				met[kind] += n
			}
		}
	}
	if len(met) != 15 {
		t.Errorf("some kinds of command never met a due slot; these did: %v", met)
	}
}

// The number comes from release 0.3, which rewrites every slot within the step. Do not update it.
func TestDueSlotsGiveTheHashesUsesAndRowsOfRelease03(t *testing.T) {
	freeAllSlots(t)
	var got uint64
	for seed := range uint64(12) {
		got += playExpiry(t, seed, wire.Level2, rewriteLate).stored.Sum64()
	}
	if want := uint64(0x557612b06900b08); got != want {
		t.Errorf("got %#x, want %#x", got, want)
	}
}

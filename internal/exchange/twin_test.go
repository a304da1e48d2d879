package exchange_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// twin is the rules of docs/reference/api.md and docs/reference/consensus.md for one shard, written the obvious way:
// it keeps every receipt and every list for ever.
type twin struct {
	receipts []twinReceipt
	versions []twinVersion // version n is versions[n-1]
}

type twinReceipt struct {
	exchange.Upload
	version, atMs uint64
}

type twinVersion struct {
	list       []twinReceipt
	generation uint32
	atMs       uint64
}

type twinClock struct {
	generation, bound uint32
	nowMs             uint64
}

func (c twinClock) stale(generation uint32) bool { return generation+c.bound < c.generation }

func (w *twin) without(drop func(twinReceipt) bool) (kept []twinReceipt, dropped bool) {
	if len(w.versions) == 0 {
		return nil, false
	}
	list := w.versions[len(w.versions)-1].list
	kept = slices.DeleteFunc(slices.Clone(list), drop)
	return kept, len(kept) < len(list)
}

func (w *twin) publish(c twinClock, list []twinReceipt) {
	slices.SortFunc(list, func(a, b twinReceipt) int { return int(a.Site) - int(b.Site) })
	w.versions = append(w.versions, twinVersion{list, c.generation, c.nowMs})
}

// submit gives the answer, and when a later revision was first accepted, if one was.
func (w *twin) submit(c twinClock, u exchange.Upload, withdrawn bool) (answer string, supersededMs uint64) {
	for _, r := range w.receipts {
		if r.Site == u.Site && r.Revision > u.Revision && supersededMs == 0 {
			supersededMs = r.atMs
		}
		if r.Site == u.Site && r.Revision == u.Revision {
			if answer = fmt.Sprint(r.version); r.Digest != u.Digest {
				answer = "conflict"
			}
		}
	}
	switch {
	case answer != "":
	case c.stale(u.Generation):
		answer = "stale"
	case u.Generation > c.generation:
		answer = "future_generation"
	case supersededMs != 0:
		answer = "superseded"
	case withdrawn:
		answer = "withdrawn"
	default:
		r := twinReceipt{u, uint64(len(w.versions) + 1), c.nowMs}
		kept, _ := w.without(func(old twinReceipt) bool { return old.Site == u.Site || c.stale(old.Generation) })
		w.publish(c, append(kept, r))
		w.receipts, answer = append(w.receipts, r), fmt.Sprint(r.version)
	}
	return answer, supersededMs
}

func TestAgainstNaiveTwin(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	seen := map[string]int{}
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { runTwin(t, rand.New(rand.NewPCG(seed, 0)), seen) })
	}
	for _, want := range []string{"conflict", "withdrawn", "stale", "future_generation", "superseded", "too_old", "forgotten list", "earlier list"} {
		if seen[want] == 0 {
			t.Errorf("the random runs never met %q", want)
		}
	}
}

func runTwin(t *testing.T, rng *rand.Rand, seen map[string]int) {
	const sites, shards, receiptRetentionMs = 4, 3, 6000
	h, twins, withdrawn := newHarness(t), make([]twin, shards), make([]bool, sites)
	c := twinClock{generation: 1, bound: rng.Uint32N(4)}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: shards, ItemsPerShard: 1, StalenessBound: &c.bound, ParticipationPercent: new(uint32(0)),
		GenerationPeriod: wire.Duration(time.Second), ReceiptRetention: wire.Duration(receiptRetentionMs * time.Millisecond),
	}}}))
	for site := range sites {
		list := []wire.Enrolment{{Name: fmt.Sprint(site), TokenHash: digestOf(site)}}
		h.apply(h.adminOp("x", exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: list}}))
	}
	h.step(1)
	var sent []exchange.Upload
	startedMs, idle := uint64(1), rng.IntN(40)
	for op := range 600 {
		c.nowMs = h.state.ClockMs
		shard, site := rng.Uint32N(shards), rng.Uint32N(sites)
		switch roll := rng.IntN(100); {
		case roll < 10+idle:
			step := 1 + rng.Uint64N(700)
			h.step(step)
			if c.nowMs += step; c.nowMs < startedMs+1000 {
				break
			}
			c.generation, startedMs = c.generation+1, c.nowMs
			for i := range twins {
				if kept, dropped := twins[i].without(func(r twinReceipt) bool { return c.stale(r.Generation) }); dropped && len(kept) > 0 {
					twins[i].publish(c, kept)
				}
			}
		case roll < 94:
			u := exchange.Upload{
				Site: site, Shard: shard, Revision: uint64(1 + op/8 + rng.IntN(4)), Positives: []byte{1},
				Generation: uint32(max(1, int(c.generation)+1-rng.IntN(int(c.bound)+3))),
			}
			if u.Digest = digestOf(site, shard, u.Revision, u.Generation, rng.IntN(2)); len(sent) > 0 && rng.IntN(3) == 0 {
				u = sent[rng.IntN(len(sent))]
			}
			sent = append(sent, u)
			want, supersededMs := twins[u.Shard].submit(c, u, withdrawn[u.Site])
			v, _ := h.submit(c.nowMs, u)
			got := fmt.Sprint(v.Version)
			if v.Refusal != nil {
				got = string(v.Refusal.Reason)
			}
			if seen[got]++; got != want && (got != "too_old" || supersededMs == 0 || supersededMs+receiptRetentionMs > c.nowMs) {
				t.Fatalf("op %d: %+v got %s, want %s", op, u, got, want)
			}
		case roll < 97:
			withdrawn[site] = rng.IntN(4) == 0
			amend := &exchange.Amend{Role: wire.RoleSite, Name: fmt.Sprint(site), Amendment: wire.Amendment{Withdraw: &withdrawn[site], Erase: withdrawn[site]}}
			h.apply(h.adminOp("x", exchange.AdminOp{Amend: amend}))
			for i := range twins {
				leaves := func(r twinReceipt) bool { return r.Site == site && withdrawn[site] }
				if _, dropped := twins[i].without(leaves); dropped {
					kept, _ := twins[i].without(func(r twinReceipt) bool { return leaves(r) || c.stale(r.Generation) })
					twins[i].publish(c, kept)
				}
			}
		default:
			h.restart()
		}

		versions := twins[shard].versions
		for _, number := range []int{0, 1 + rng.IntN(len(versions)+1)} {
			got, refusal := h.version(h.state.Exchanges[0], shard, uint64(number))
			earlier := number != 0
			if !earlier {
				number = len(versions)
			}
			switch {
			case number == 0 || number > len(versions):
				if refusal == nil || refusal.Reason != wire.NoVersion {
					t.Fatalf("op %d: version %d does not exist, but got %v", op, number, refusal)
				}
			case refusal != nil:
				if seen["forgotten list"]++; refusal.Reason != wire.TooOld || number == len(versions) || versions[number].atMs+receiptRetentionMs > c.nowMs {
					t.Fatalf("op %d: version %d: %v", op, number, refusal)
				}
			default:
				want := versions[number-1]
				same := slices.EqualFunc(got.List, want.list, func(g wire.Listed, w twinReceipt) bool {
					return g.Version == w.version && g.Site == fmt.Sprint(w.Site) && g.Revision == w.Revision && g.Generation == w.Generation
				})
				if !same || got.Number != uint64(number) || got.Generation != want.generation {
					t.Fatalf("op %d: version %d is %+v, want %+v", op, number, got, want)
				}
				if slices.ContainsFunc(got.List, func(r wire.Listed) bool { return r.Generation+c.bound < got.Generation }) {
					t.Fatalf("op %d: version %d lists an upload that is past the bound: %+v", op, number, got)
				}
				if !got.PastPayloadRetention && slices.ContainsFunc(got.Digests, func(d wire.Digest) bool { return h.uses[d] == 0 }) {
					t.Fatalf("op %d: version %d is within its window, but a payload of it is not in use", op, number)
				}
				if earlier {
					seen["earlier list"]++
				}
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(exchange.Command{Record: &exchange.Record{Holders: []uint64{1, 2}, Uploads: []exchange.Upload{{Revision: 9, Positives: []byte{1, 2}}}}}.Encode())
	f.Add(exchange.Command{Tick: &exchange.Tick{StepMs: 1}}.Encode())
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := exchange.Decode(b); err == nil && c.Record != nil {
			if again, err := exchange.Decode(c.Encode()); err != nil || !slices.Equal(again.Encode(), c.Encode()) {
				t.Fatalf("a record does not survive encoding: %v", err)
			}
		}
	})
}

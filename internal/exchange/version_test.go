package exchange_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// crowdedExchange has one shard, whose slots fill several pages, and receipts that expire within seconds.
func crowdedExchange(t *testing.T, sites int) *harness {
	h, enrol := newHarness(t), &exchange.Enrol{Role: wire.RoleSite}
	for site := range sites {
		enrol.List = append(enrol.List, wire.Enrolment{Name: fmt.Sprint(site), TokenHash: digestOf(site)})
	}
	h.apply(h.adminOp("", exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{
		Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1,
		StalenessBound: new(uint32(2)), ParticipationPercent: new(uint32(0)), GenerationPeriod: wire.Duration(time.Second),
	}}}))
	h.apply(h.adminOp("x", exchange.AdminOp{Enrol: enrol}))
	h.step(1)
	return h
}

func (h *harness) uploadNow(site uint32, revision uint64) {
	e := h.state.Exchanges[0]
	h.submit(h.state.ClockMs, exchange.Upload{
		Site: site, Serial: e.Sites[site].Serial, Revision: revision, Generation: e.Generation, Digest: digestOf(site, revision), Positives: []byte{1},
	})
}

func TestTheChangesSinceAnyVersionLeadToTheNewest(t *testing.T) {
	const sites = 200
	h, random := crowdedExchange(t, sites), rand.New(rand.NewPCG(1, 2))
	lists := map[uint64]map[uint32]uint64{0: {}} // by number: the version of each site's receipt
	numbers := []uint64{0}
	endings := 0
	for op := range uint64(3000) {
		site := random.Uint32N(sites)
		switch roll := random.IntN(100); {
		case roll < 3:
			h.step(700)
		case roll < 5:
			amend := &exchange.Amend{Role: wire.RoleSite, Name: fmt.Sprint(site), Amendment: wire.Amendment{Withdraw: new(true), Erase: true}}
			h.apply(h.adminOp("x", exchange.AdminOp{Amend: amend}))
		case roll < 6:
			h.restart()
		default:
			h.uploadNow(site, op+1)
		}

		e := h.state.Exchanges[0]
		var whole, changed exchange.Version
		if e.Newest(0, &whole) != nil {
			continue
		}
		want := map[uint32]uint64{}
		for i, r := range whole.List {
			want[whole.Sites[i]] = r.Version
		}
		lists[whole.Number] = want
		numbers = append(numbers, whole.Number)

		base := numbers[len(numbers)-1-random.IntN(len(numbers))>>random.IntN(12)]
		got := maps.Clone(lists[base])
		for _, ended := range e.EndedSince(0, base, nil) {
			delete(got, ended.Place)
			endings++
		}
		e.ListedSince(0, base, &changed)
		for i, r := range changed.List {
			if r.Version <= base {
				t.Fatalf("op %d: the changes since version %d have the receipt of version %d", op, base, r.Version)
			}
			got[changed.Sites[i]] = r.Version
		}
		if !maps.Equal(got, want) {
			t.Fatalf("op %d: from version %d to %d, got %v, want %v", op, base, whole.Number, got, want)
		}
	}
	if endings == 0 {
		t.Error("no receipt ever ended")
	}
}

func TestAVersionThatARestoreMayHaveUndoneIsNoBase(t *testing.T) {
	h := crowdedExchange(t, 1)
	expect := func(held, want uint64) {
		t.Helper()
		if got := h.state.Exchanges[0].CommonBase(0, held); got != want {
			t.Errorf("the base for a reader of version %d is %d, want %d", held, got, want)
		}
	}
	h.uploadNow(0, 1)
	h.uploadNow(0, 2)
	expect(1, 1)
	h.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1000}})
	expect(2, 2)
	expect(3, 0)
	h.uploadNow(0, 3)
	h.uploadNow(0, 4)
	expect(3, 0)
	expect(1000<<22+1, 1000<<22+1)
}

package exchange_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

// One replica never restarts and uses one worker. The other restarts at random, and shares every step.
func TestReplicasAgreeHoweverTheyShareStepsOrRestart(t *testing.T) {
	defer func(n, p int) { exchange.FewestSlotsToFree, *exchange.FewestInParallel = n, p }(exchange.FewestSlotsToFree, *exchange.FewestInParallel)
	exchange.FewestSlotsToFree = 0
	var freed, receipts uint64
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 1))
		a, b := newChangeable(t), newChangeable(t)
		for step := range 500 {
			e := a.e()
			var c exchange.Command
			site := r.IntN(len(e.Sites))
			amend := func(x wire.Amendment) exchange.Command {
				return a.adminOp("x", exchange.AdminOp{Amend: &exchange.Amend{Role: wire.RoleSite, Name: e.Sites[site].Name, Amendment: x}})
			}
			change := func(x wire.ExchangeChange) exchange.Command { return a.adminOp("x", changing(x)) }
			switch k := r.IntN(100); {
			case step == 480:
				c = a.adminOp("x", deleting)
			case k < 40 || e.Deleted:
				c.Tick = &exchange.Tick{FromMs: a.state.ClockMs, StepMs: 1000}
			case k < 82:
				p := make([]byte, len(e.Classes))
				for i := range p {
					p[i] = byte(r.IntN(3))
				}
				c.Record = &exchange.Record{StampMs: a.state.ClockMs, Uploads: []exchange.Upload{{Site: uint32(site), Shard: r.Uint32N(e.Shards), Revision: uint64(step + 1), Generation: e.Generation - r.Uint32N(min(3, e.Generation)), Digest: digestOf(step), Positives: p}}}
			case k < 86:
				c = amend(wire.Amendment{Mute: &wire.MuteChange{Class: e.Classes[r.IntN(len(e.Classes))], Undo: r.IntN(2) == 0}})
			case k < 90:
				w := r.IntN(3) == 0
				c = amend(wire.Amendment{Withdraw: &w, Erase: w && r.IntN(2) == 0})
			case k < 93:
				c = amend(wire.Amendment{Kind: []string{wire.Clinic, wire.Hospital}[r.IntN(2)], Region: new([]string{"", "n", "s"}[r.IntN(3)])})
			case k < 96:
				c = change(wire.ExchangeChange{StalenessBound: new(r.Uint32N(12))})
			case k < 98:
				c = change(wire.ExchangeChange{ReceiptRetention: wire.Duration(4+r.IntN(12)) * 1e9, PayloadRetention: wire.Duration(1+r.IntN(4)) * 1e9})
			case k < 99:
				c = change(wire.ExchangeChange{AddClasses: []string{fmt.Sprint("c", step)}})
			default:
				c = change(wire.ExchangeChange{Shards: e.Shards + 1})
			}
			*exchange.FewestInParallel = 1 << 30
			a.apply(c)
			*exchange.FewestInParallel = 0
			b.apply(c)
			switch r.IntN(20) {
			case 0:
				b.restart()
			case 1:
				b.startSaving()
			}
			if a.state.Checksum().Rows != b.state.Checksum().Rows || a.state.Hashes.State != b.state.Hashes.State || b.state.CheckIntact() != nil {
				t.Fatalf("seed %d step %d: they differ after %q\n%+v\n%+v\n%v %v %v", seed, step, c.Encode(), a.state.Meta, b.state.Meta, a.state.Checksum(), b.state.Checksum(), b.state.CheckIntact())
			}
			if step == 479 {
				for _, s := range a.e().Sites {
					freed, receipts = freed+s.Freed.Slots, receipts+s.Receipts
				}
			}
		}
	}
	if freed == 0 || receipts == 0 {
		t.Errorf("only %d slots were freed, of %d receipts", freed, receipts)
	}
}

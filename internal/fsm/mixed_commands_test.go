package fsm

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/replica"
	"github.com/lanternway/logitx/internal/wire"
)

// Staged commands, erasures and entries in doubt are mixed at random. A machine that is reloaded and restored from
// snapshots must agree with one that is not, and both with one that is given each command whole.
func TestStagingErasuresAndOverridesSurviveReloadsTogether(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	for seed := range uint64(25) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			mixCommands(t, seed)
		})
	}
}

func mixCommands(t *testing.T, seed uint64) {
	met := map[string]int{}
	random := rand.New(rand.NewPCG(seed, 9))
	steady, restless, plain := newRigInMemory(t), newRigInMemory(t), newRigInMemory(t)
	script := &randomScript{random: random}
	doubt := 0
	raw := func(r *rig, c exchange.Command) exchange.Outcome {
		b := c.Encode()
		if doubt > 0 && c.Genesis == nil {
			b = append(exchange.InDoubt(r.state.Incarnation+1), b...)
		}
		r.index++
		e := []ledger.Entry{{Index: r.index, Command: b, Membership: r.members}}
		r.Apply(e, ledger.Mark{Index: r.index, Opaque: replica.Mark{Membership: r.members}.Encode()})
		r.uses.counting.Wait()
		return e[0].Result.(exchange.Outcome)
	}
	both := func(c exchange.Command) exchange.Outcome {
		o := raw(steady, c)
		if d := cmp.Diff(o, raw(restless, c)); d != "" {
			t.Fatal(seed, d)
		}
		requireSameState(t, steady, restless)
		switch random.IntN(30) {
		case 0, 1, 2, 3, 4:
			restless.save()
		case 5, 6:
			restless.save()
			must(0, restless.load())
		case 7:
			restless.restoreOwnSnapshot()
		}
		return o
	}
	var points []wire.CommandPoint
	for i := range 1200 {
		c := script.next(steady.state)
		if doubt == 1 {
			c = exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: steady.state.Incarnation + 1}}
		}
		points = append(points, steady.state.Point())
		sent := c
		if a := c.AdminOp; a != nil && i > 20 {
			a.Request, a.After = uint64(i), &points[max(0, i-random.IntN(2)*random.IntN(40))]
			if a.Amend != nil && a.Amend.Withdraw != nil && *a.Amend.Withdraw {
				a.Amend.Erase = true
				met["erase"]++
			}
			b := must(json.Marshal(exchange.AdminOp{Create: a.Create, Enrol: a.Enrol, Amend: a.Amend, Validation: a.Validation}))
			d := wire.Digest(sha256.Sum256(b))
			for at := 0; at < len(b); at += 60 {
				both(exchange.Command{Piece: &exchange.Piece{Of: d, Offset: uint32(at), Bytes: b[at:min(at+60, len(b))]}})
			}
			sent = exchange.Command{AdminOp: &exchange.AdminOp{AdminOpID: a.AdminOpID, Request: a.Request, After: a.After, By: a.By, Exchange: a.Exchange, Staged: &d}}
			met["staged"]++
			if doubt > 0 {
				met["staged in doubt"]++
			}
		}
		h := steady.state.Incarnation
		o := both(sent)
		if d := cmp.Diff(o, raw(plain, c)); d != "" {
			t.Fatal(seed, "staged and plain differ", d)
		}
		if sent.AdminOp != nil && sent.AdminOp.After != nil && sent.AdminOp.After.Incarnation != h {
			met["old point"]++
			if o.Refusal == nil {
				t.Fatal("an old history's point passed")
			}
		}
		if c.Genesis != nil {
			doubt = 0
		} else if doubt > 1 {
			doubt--
		} else if i > 20 && random.IntN(150) == 0 {
			doubt = 30
		}
	}
	t.Log(met)
}

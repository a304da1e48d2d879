package fsm

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAStagedImportIsAllOrNothingThroughRestartsAndSnapshots(t *testing.T) {
	const sites = 30
	r, script := newRigInMemory(t), new(randomScript)
	adminOp := func(a exchange.AdminOp) *wire.Refusal {
		script.made++
		return r.apply(script.adminOp(r.state, a)).Refusal
	}
	r.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Incarnation: 1}})
	adminOp(exchange.AdminOp{Create: &wire.NewExchange{Settings: wire.Settings{Name: "x", Classes: []string{"a"}, Shards: 1, ItemsPerShard: 1}}})
	enrol := &exchange.Enrol{Role: wire.RoleSite}
	for i := range sites {
		name := fmt.Sprint("site", i)
		enrol.List = append(enrol.List, wire.Enrolment{Name: name, TokenHash: wire.HashToken(name)})
	}
	encoded := must(json.Marshal(exchange.AdminOp{Enrol: enrol}))
	digest := wire.Digest(sha256.Sum256(encoded))
	stage := func(from, to int) {
		r.apply(exchange.Command{Piece: &exchange.Piece{Of: digest, Offset: uint32(from), Bytes: encoded[from:to]}})
	}
	restart := func() {
		r.save()
		must(0, r.load())
	}
	commit := func(want int) {
		t.Helper()
		refusal := adminOp(exchange.AdminOp{Exchange: "x", Staged: &digest})
		if got := len(r.state.Exchanges[0].Sites); got != want || (refusal == nil) != (want > 0) || refusal != nil && refusal.Final {
			t.Fatalf("%d sites are enrolled, and not %d; the refusal is %v", got, want, refusal)
		}
	}

	stage(0, 1000)
	restart()
	stage(1001, len(encoded)) // it would leave a hole
	commit(0)

	stage(0, 700)
	restart()
	stage(300, 900) // as from a second node that has the same request
	stage(0, 700)
	r.restoreOwnSnapshot()
	stage(900, len(encoded))
	restart()
	commit(sites)

	for range 61 {
		r.apply(exchange.Command{Tick: &exchange.Tick{FromMs: r.state.ClockMs, StepMs: 1000}})
	}
	restart()
	if left := r.state.Staged(digest); left != 0 || r.state.Stagings != nil {
		t.Errorf("a minute later, %d bytes are still staged", left)
	}
}

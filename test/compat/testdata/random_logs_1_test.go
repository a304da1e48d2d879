package fsm

import (
	"bytes"
	"encoding/gob"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/wire"
)

// make_fixtures.py runs this in a copy of the last release of level 1. Each seed gives two logs. The second begins with
// a backup from the middle of the first, restored with a list of revocations from its end.
func TestWriteRandomLogsOfLevel1(t *testing.T) {
	exchange.FewestSlotsToFree = 0
	var logs []*pinnedLog
	for seed := range uint64(8) {
		script := &fullScript{randomScript: randomScript{random: rand.New(rand.NewPCG(seed, 1)), level: wire.Level(min(seed%4, 1))}, seen: map[uint32][]wire.Seen{}}
		first, lost := &pinnedLog{}, newRigInMemory(t)
		first.draw(lost, script, 900)
		backup := snapshotOfRig(lost)
		script.level = wire.Level1
		first.apply(lost, exchange.Command{SetLevel: &exchange.SetLevel{Level: wire.Level1}}.Encode())
		first.draw(lost, script, 600)
		var list wire.Revocations
		lost.state.BeginRevocations(&list)
		for i, e := range lost.state.Existing() {
			e.AddAccess(&list.Exchanges[i], exchange.AllSites)
		}

		staged := newRigInMemory(t)
		must(staged.Restore(bytes.NewReader(backup)))
		fits := staged.state.CheckRevocations(&list) == nil
		incarnation := lost.state.Incarnation + 20
		staged.state.FoundOnBackup(exchange.Genesis{AdminTokenHash: wire.HashToken("restored"), Incarnation: incarnation, Provisional: true, Level: wire.Level1})
		if fits {
			staged.state.PlanRevocations(&list)
		}
		staged.Apply(nil, ledger.Mark{Index: staged.Mark().Index + 1, Opaque: first.Mark}) // so that it saves again
		second, restored := &pinnedLog{Start: snapshotOfRig(staged)}, newRigInMemory(t)
		must(restored.Restore(bytes.NewReader(second.Start)))
		second.apply(restored, exchange.Command{BeginIncarnation: &exchange.BeginIncarnation{After: incarnation, Incarnation: incarnation + 1}}.Encode())
		second.draw(restored, script, 500)
		logs = append(logs, first, second)
	}
	f := must(os.Create(os.Getenv("OUT")))
	must(0, gob.NewEncoder(f).Encode(logs))
	must(0, f.Close())
}

package fsm

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/wire"
)

// A machine falls behind again and again, and takes snapshots that leave out the archive.
func TestAMachineThatLacksPartsOfTheArchiveAnswersRightOrNotAtAll(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	steady, lagging, script := newRigInMemory(t), newRigInMemory(t), &randomScript{random: random}
	steady.SnapshotArchiveBytes = -1
	genesis := exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.Level1}}
	steady.apply(genesis)
	lagging.apply(genesis)
	var answered, refused int
	compare := func() {
		for _, e := range steady.state.Exchanges {
			trail, ok := e.Trail(random.Uint32N(scriptShards), random.Uint32N(scriptSites))
			back := random.Uint64N(12)
			for _, ask := range []func(r *rig) (*exchange.Row, error){
				func(r *rig) (*exchange.Row, error) { return trail.AtRevision(r.Archive(), trail.Revision-back) },
				func(r *rig) (*exchange.Row, error) { return trail.AtVersion(r.Archive(), trail.Version-back) },
			} {
				if !ok {
					continue
				}
				_, lacking := lagging.ArchiveLacks()
				got, err := ask(lagging)
				switch {
				case lacking && errors.Is(err, state.ErrArchiveLacking):
					refused++
				case fmt.Sprint(got, err) != fmt.Sprint(ask(steady)):
					t.Fatalf("at entry %d the answer is %v (%v), want %v", steady.index, got, err, fmt.Sprint(ask(steady)))
				case lacking && got != nil && got.Ordinal < trail.Ordinal:
					answered++
				}
			}
		}
	}
	for round := range 12 {
		for range 40 {
			steady.apply(script.next(steady.state))
		}
		_, rows, err := steady.Snapshot()
		must(0, err)
		lagging.index = must(lagging.Restore(rows)).Index
		if lagging.Whole(0) {
			t.Fatal("a machine is whole without its archive")
		}
		for range 40 {
			command := script.next(steady.state)
			steady.apply(command)
			lagging.apply(command)
			for range 5 {
				compare()
			}
		}
		if round%3 != 2 {
			continue
		}
		volumes, _ := lagging.LackedVolumes()
		for _, volume := range volumes {
			_, rows, err := steady.GiveVolume(volume)
			must(0, errors.Join(err, lagging.TakeVolume(rows, func() bool { return true })))
		}
		must(0, lagging.FinishArchive(t.Context()))
		for range 100 {
			compare()
		}
		requireSameState(t, steady, lagging)
	}
	if answered == 0 || refused == 0 {
		t.Errorf("an archive with gaps has answered %d searches, and refused %d", answered, refused)
	}
}

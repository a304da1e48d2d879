package fsm

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/wire"
)

type meanwhileReader func()

func (f meanwhileReader) Read([]byte) (int, error) { f(); return 0, io.EOF }

// The fetch of a volume began before a snapshot, and ends while that snapshot is arriving. No disk is damaged.
func TestAVolumeThatArrivesDuringASnapshotIsKeptOrStillLacked(t *testing.T) {
	steady, lagging, third := newRigInMemory(t), newRigInMemory(t), newRigInMemory(t)
	script := &randomScript{random: rand.New(rand.NewPCG(5, 0))}
	steady.SnapshotArchiveBytes = -1
	steady.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin"), Level: wire.Level1}})
	snapshotAfter := func(commands int) []byte {
		for range commands {
			steady.apply(script.next(steady.state))
		}
		_, rows, err := steady.Snapshot()
		must(0, err)
		return must(io.ReadAll(rows))
	}
	must(lagging.Restore(bytes.NewReader(snapshotAfter(80))))
	before, _ := lagging.ArchiveLacks()
	_, volume, err := steady.GiveVolume(0)
	must(0, err)
	begun, goOn, taken := make(chan bool), make(chan bool), make(chan error)
	go func() {
		taken <- lagging.TakeVolume(io.MultiReader(meanwhileReader(func() { close(begun); <-goOn }), volume), func() bool { return true })
	}()
	<-begun
	second := snapshotAfter(1)
	must(lagging.Restore(io.MultiReader(bytes.NewReader(second[:100]), meanwhileReader(func() { close(goOn); <-taken }), bytes.NewReader(second[100:]))))
	after, _ := lagging.ArchiveLacks()
	t.Logf("it lacked %d rows, and now says %d", before, after)

	must(third.Restore(bytes.NewReader(second)))
	for _, source := range []*rig{lagging, steady} { // as fetchArchive does
		volumes, _ := third.LackedVolumes()
		for _, v := range volumes {
			_, rows, err := source.GiveVolume(v)
			must(0, err)
			must(0, third.TakeVolume(rows, func() bool { return true }))
		}
	}
	volumes, _ := lagging.LackedVolumes()
	for _, v := range volumes {
		_, rows, err := steady.GiveVolume(v)
		must(0, err)
		must(0, lagging.TakeVolume(rows, func() bool { return true }))
	}
	for name, r := range map[string]*rig{"the node": lagging, "a node that fetched from it": third} {
		if err := r.FinishArchive(t.Context()); err != nil {
			t.Errorf("%s: %v; needs a snapshot with the whole archive: %v", name, err, r.NeedsWholeArchive())
		}
	}
}

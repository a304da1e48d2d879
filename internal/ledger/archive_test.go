package ledger_test

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lanternway/logitx/internal/ledger"
	"github.com/lanternway/logitx/internal/ledger/roster"
)

// gappedArchive always lacks one volume, and takes none until it is released.
type gappedArchive struct {
	ledger.Archive
	machine  atomic.Pointer[machine]
	released <-chan struct{}
	givers   atomic.Pointer[[]string]
	tookAll  atomic.Bool
}

func (*gappedArchive) SnapshotBytes() int64                { return 0 }
func (*gappedArchive) LackedVolumes() ([]uint32, bool)     { return []uint32{0}, true }
func (*gappedArchive) FinishArchive(context.Context) error { return errors.New("it has a gap") }

func (*gappedArchive) HasArchiveWithinReach() bool { return false }

func (a *gappedArchive) BeginFetch() (uint64, func([]string, bool) error) {
	return 0, func(givers []string, all bool) error {
		a.tookAll.Store(all)
		a.givers.Store(&givers)
		return nil
	}
}

func (a *gappedArchive) GiveVolume(uint32) (ledger.Mark, io.ReadCloser, error) {
	if m := a.machine.Load(); m != nil {
		return m.Snapshot()
	}
	return ledger.Mark{}, nil, errors.New("it is starting")
}

func (a *gappedArchive) TakeVolume(io.Reader, func() bool) error {
	<-a.released
	return nil
}

func TestMoreArchiveCanBeFetchedUntilAllWhoAnswerHaveGiven(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 3, 0)
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	restart := func(n *node) *gappedArchive {
		archive := &gappedArchive{released: released}
		n.kill()
		n.archive = archive
		n.start()
		archive.machine.Store(n.machine)
		return archive
	}
	taker, giver, absent := c.nodes[0], c.nodes[1], c.nodes[2]
	archive := restart(taker)
	restart(giver)
	c.settle()
	absent.kill()
	c.until("a peer answers while the fetch is held", func() bool { return taker.CanFetchMoreArchive(nil) })
	if givers := archive.givers.Load(); givers != nil {
		t.Fatalf("%v count as having given", *givers)
	}

	release()
	want := []string{giver.Name}
	c.until("a pass has named its one giver", func() bool {
		givers := archive.givers.Load()
		return givers != nil && slices.Equal(*givers, want)
	})
	if taker.CanFetchMoreArchive(want) {
		t.Error("a backup would wait for a node that is down")
	}
	restart(absent)
	c.until("the node that is back counts again", func() bool { return taker.CanFetchMoreArchive(want) })
}

func TestAGapInTheArchiveWaitsForNoMemberThatAnOverrideHasWrittenOff(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	c := newCluster(t, 3, 0)
	c.settle()
	for _, n := range c.nodes {
		n.kill()
	}
	survivor, archive := c.nodes[0], new(gappedArchive)
	survivor.archive = archive
	survivor.start()
	c.until("the override is allowed", func() bool { _, err := survivor.PlanOverride(); return err == nil })
	if archive.tookAll.Load() {
		t.Fatal("nodes that are merely down count as having given all")
	}
	c.must(survivor.Override(t.Context(), nil, []byte("overridden"), roster.Remains{Silent: []string{c.nodes[1].Name, c.nodes[2].Name}}))
	c.until("the gap holds up no change of members", archive.tookAll.Load)
}

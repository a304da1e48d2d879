package fsm

import (
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

// These tests assert the limits of CORE-63.

func TestAStateDoesNotOpenWithNoFreeInodesAndIsWholeOnceThereAreSome(t *testing.T) {
	const dirVariable = "LOGITX_TEST_STATE_WITH_NO_INODES"
	if dir := os.Getenv(dirVariable); dir != "" { // Pebble may end the process, so this is another
		noInodes := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))
		if _, err := state.Open(noInodes, dir, slog.Default()); err != nil {
			t.Fatal(err)
		}
		return
	}
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	open := func() *Machine {
		return must(New("a", must(state.Open(vfs.Default, dir, log)), payload.NewFileless().Store))
	}
	r := &rig{Machine: open(), members: alone()}
	r.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin")}})
	saved := must(r.Checkpoint())
	if err := r.Close(); err != nil {
		t.Fatal(err)
	}

	start := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	start.Env = append(os.Environ(), dirVariable+"="+dir)
	if said, err := start.CombinedOutput(); err == nil || !strings.Contains(string(said), syscall.ENOSPC.Error()) {
		t.Fatalf("the start gave %v:\n%s", err, said)
	}
	m := open()
	defer m.Close()
	if m.Mark().Index != saved {
		t.Errorf("the state is at entry %d, and was saved at %d", m.Mark().Index, saved)
	}
}

// Only an entry that has been applied gives the payload store a later cutoff, so such a node frees no payload.
func TestANodeWithNoRoomForItsStateAppliesNoMoreUntilThereIsRoom(t *testing.T) {
	var full atomic.Bool
	refused := make(chan struct{})
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileWrite || !strings.Contains(op.Path, "MANIFEST") || !full.Load() {
			return nil
		}
		select {
		case refused <- struct{}{}:
		default:
		}
		return syscall.ENOSPC
	}))
	store := must(state.Open(disk, "state", slog.New(slog.DiscardHandler)))
	r := &rig{Machine: must(New("a", store, payload.NewFileless().Store)), members: alone()}
	defer r.Close()
	r.apply(exchange.Command{Genesis: &exchange.Genesis{AdminTokenHash: wire.HashToken("admin")}})

	full.Store(true)
	var saving, applying sync.WaitGroup
	var failure error
	saving.Go(func() { _, failure = r.Checkpoint() })
	<-refused
	r.savingExpired.Store(-(maxUnsaved + 1) * expiredPerUnsaved) // which stands for that many unsaved rows
	var applied atomic.Bool
	applying.Go(func() {
		r.apply(exchange.Command{Tick: &exchange.Tick{StepMs: 1}})
		applied.Store(true)
	})
	for r.Clock().Ms == 0 {
		<-refused
	}
	<-refused
	if applied.Load() {
		t.Error("the ledger may go on to the next entry, although nothing can be saved")
	}
	full.Store(false)
	applying.Wait()
	saving.Wait()
	index, err := r.Checkpoint()
	if err := errors.Join(failure, err); err != nil || index != r.index {
		t.Errorf("with room, the state is saved up to entry %d of %d: %v", index, r.index, err)
	}
}

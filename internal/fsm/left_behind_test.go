package fsm

import (
	"log/slog"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/base/panics"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/payload"
	"github.com/lanternway/logitx/internal/wire"
)

func TestTheStoreIsNotClosedUnderWorkThatWasLeftBehind(t *testing.T) {
	disk, log := vfs.NewMem(), slog.New(slog.DiscardHandler)
	payloads := must(payload.Open(disk, "payloads", payload.Options{Log: log}))
	defer payloads.Close()
	m := must(New("a", must(state.Open(disk, "state", log)), payloads))
	m.uses.counting.Wait()
	closed := make(chan error, 1)
	err := m.Saved(func(s *state.Store) error {
		go func() { closed <- m.Close() }()
		for len(closed) == 0 && m.storeMu.TryRLock() { // until Close has ended, or waits
			m.storeMu.RUnlock()
			runtime.Gosched()
		}
		if len(closed) > 0 {
			t.Fatal("the store has been closed")
		}
		_, err := s.Size()
		return err
	})
	if closeErr := <-closed; err != nil || closeErr != nil {
		t.Errorf("the work ended with %v, and the closing with %v", err, closeErr)
	}
}

// The first save has taken changes from the state. A second would write rows that do not follow from those on the disk.
func TestNoSaveFollowsOneWhosePanicARequestHasCaught(t *testing.T) {
	r := newRig(t, alone(), wire.Settings{Shards: 1})
	save := func() { _ = r.Saved(func(*state.Store) error { return nil }) }
	store := r.store
	r.store = nil
	if panics.Catch(save) == nil {
		t.Fatal("the planted bug has not been met")
	}
	r.store = store
	r.apply(exchange.Command{Tick: &exchange.Tick{StepMs: 1}})
	if panics.Catch(save) == nil {
		t.Error("the node goes on saving, without the changes of the save that failed")
	}
}

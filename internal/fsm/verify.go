package fsm

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/fsm/state"
)

// After each verification of the archive, a node waits for verifyPauseFactor times as long as it took, and for at least
// shortestVerifyPause. A small archive is so verified all the time, and a large one takes no larger share of a core.
const (
	shortestVerifyPause = 5 * time.Second
	verifyPauseFactor   = 50
)

// WatchArchive compares the saved archive with the state's hashes of it, over and over. It returns nil once ctx has
// ended, or an error that wraps state.ErrArchiveDiffers.
func (m *Machine) WatchArchive(ctx context.Context, permit sched.Job, log *slog.Logger) error {
	for pause := shortestVerifyPause; pace.Sleep(ctx, pause); {
		began := time.Now()
		m.storeMu.RLock()
		result := m.store.VerifyArchive(ctx, permit)
		m.storeMu.RUnlock()
		select {
		case err := <-result:
			if errors.Is(err, state.ErrArchiveDiffers) {
				return err
			}
			if err != nil && !errors.Is(err, context.Canceled) {
				log.Warn("could not verify the archive; it will be tried again", "error", err)
			}
		case <-ctx.Done():
		}
		pause = max(shortestVerifyPause, verifyPauseFactor*time.Since(began))
	}
	return nil
}

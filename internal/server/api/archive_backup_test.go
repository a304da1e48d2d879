package api_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternway/logitx/internal/cli/backup"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/fsm/state"
	"github.com/lanternway/logitx/internal/wire"
)

// All three nodes answer, and two have the whole archive. So --allow-missing has nothing that it may leave out, however far
// the fetch has come. TestMoreArchiveCanBeFetchedUntilAllWhoAnswerHaveGiven holds the fetch.
func TestAllowMissingKeepsTheReceiptsOfNodesThatAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	t.Parallel()
	c, _, startNode3 := archiveWithoutNode3(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	credentials := c.Admin()
	credentials.Addresses = credentials.Addresses[2:]
	admin := need(client.New(credentials, client.Options{}))
	defer admin.Close()
	need(0, startNode3())
	awaitInLog(ctx, t, c, 3, "restored a snapshot")
	path := filepath.Join(t.TempDir(), "backup")
	summary := need(backup.Save(ctx, admin, path, time.Minute, true))
	need(backup.CheckFile(path))
	f := need(os.Open(path))
	defer f.Close()
	store := need(state.Open(vfs.NewMem(), "/state", slog.New(slog.DiscardHandler)))
	defer store.Close()
	_, _, err := store.Restore(need(wire.NewPartReader(f, wire.MediaBackup, new(wire.Backup))).Reader(wire.PartState))
	need(0, err)
	if rows, _ := store.ArchiveLacks(); rows > 0 || summary.MissingReceipts > 0 {
		t.Errorf("the backup by %s verifies, says that %d are missing, and lacks %d of %d replaced receipts", summary.Node, summary.MissingReceipts, rows, archivedRevisions-1)
	}
}

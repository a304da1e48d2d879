package backup

import (
	"context"
	"net/http"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
)

// Report tells the cluster that a backup has been saved, so that it can say when the next is overdue.
func Report(ctx context.Context, c *client.Client, s Summary, timeout time.Duration) error {
	if s.Level < wire.Level1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return c.Call(ctx, http.MethodPut, "/v1/backup/saved", wire.SavedBackup{Time: s.Time, Checksum: s.Checksum}, nil)
}

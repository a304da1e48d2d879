package server

import (
	"context"
	"os"
	"sync"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/diskwatch"
)

// watchDisks returns the file system that the node is to use, and tests the disk until stop is called.
//
// If the node's files are deleted or replaced under it, the process ends at once, as it does after a failed sync.
// Closing the stores would write into a directory that is no longer theirs. The next start finds out what is left,
// and fetches the rest from the other nodes.
func watchDisks(ctx context.Context, cfg *config.Node, env Env) (disks *diskwatch.Watcher, stop func()) {
	disks = diskwatch.New(env.FS, cfg.DataDir, PayloadDir, LedgerDir, StateDir)
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		if err := disks.Run(ctx); err != nil {
			env.Log.Error("this node's files have been changed under it, so it stops; start it again and it will fetch what it lacks", "error", err)
			os.Exit(1)
		}
	})
	return disks, func() {
		cancel()
		watching.Wait()
	}
}

package server

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/disk/diskspace"
)

// fitToDisk makes the log and the files of payloads smaller on a small disk, so that they fit its reserve.
func (env Env) fitToDisk(dir string) Env {
	usage, _ := env.FS.GetDiskUsage(dir) // a size that is unknown is 0
	budget := diskspace.For(usage.TotalBytes)
	env.KeepLogBytes = cmp.Or(env.KeepLogBytes, budget.KeepLogBytes)
	env.SegmentBytes = cmp.Or(env.SegmentBytes, budget.SegmentBytes)
	return env
}

// fewInodes are more than a start needs.
const fewInodes = 32

// warnOfFewInodes explains a start that fails with "no space left on device" on a disk which shows free space.
func warnOfFewInodes(dir string, log *slog.Logger) {
	var usage unix.Statfs_t
	if unix.Statfs(dir, &usage) == nil && usage.Files > 0 && usage.Ffree < fewInodes { // some file systems count none
		log.Warn("the disk has almost no free inodes, and a node needs new files to start and to go on; delete some other files (see df -i)",
			"data", dir, "free_inodes", usage.Ffree)
	}
}

// keepBallast looks after the data directory's ballast until stop is called.
func keepBallast(ctx context.Context, cfg *config.Node, env Env) (stop func()) {
	ballast := diskspace.OpenBallast(env.FS, cfg.DataDir, env.Log)
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() { ballast.Keep(ctx) })
	return func() {
		cancel()
		keeping.Wait()
	}
}

package server

import (
	"cmp"
	"context"
	"sync"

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

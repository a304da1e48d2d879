package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
)

// boundGarbage sets how much garbage may gather, until ctx ends. The generator shares its machine with the nodes, so a
// small heap is seldom collected. But a large record, at four times its size, would get the process killed with no result.
func boundGarbage(ctx context.Context) {
	const (
		garbageBytes              = 1536 << 20
		leastPercent, mostPercent = 25, 300
	)
	kept := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for {
		metrics.Read(kept)
		percent := 100 * garbageBytes / (kept[0].Value.Uint64() + kept[1].Value.Uint64() + 1)
		debug.SetGCPercent(int(min(max(percent, leastPercent), mostPercent)))
		if !pace.Sleep(ctx, time.Second) {
			return
		}
	}
}

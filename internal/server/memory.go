package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Garbage may grow to maxGarbageBytes between two collections, within these percentages of the live heap.
const (
	maxGarbageBytes           = 256 << 20
	minPercent, maxPercent    = 10, 40
	garbageAdjustmentInterval = 250 * time.Millisecond
)

// limitGarbage runs until ctx ends, unless the operator has set GOGC. Nearly all of the heap has no pointers, so
// collecting often is cheap, and doubling it is not. A fixed limit would instead bring a larger state to a crawl.
func limitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent, tick := 0, time.Tick(garbageAdjustmentInterval); ctx.Err() == nil; <-tick {
		metrics.Read(live)
		if p := min(max(int(100*maxGarbageBytes/max(live[0].Value.Uint64(), 1)), minPercent), maxPercent); p != percent {
			percent = p
			debug.SetGCPercent(p)
		}
	}
}

package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Garbage may grow until the heap has heapBytes, within these percentages of what is live. At full size, with what
// the runtime adds, that keeps a node under 2 GB.
const (
	heapBytes              = 1600 << 20
	minPercent, maxPercent = 8, 40
	adjustEvery            = 100 * time.Millisecond
)

// limitGarbage runs until ctx ends, unless the operator has set GOGC. Nearly all of the heap has no pointers, so
// collecting often is cheap, and doubling it is not. A fixed limit would instead bring a larger state to a crawl.
func limitGarbage(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for percent, tick := 0, time.Tick(adjustEvery); ctx.Err() == nil; <-tick {
		metrics.Read(live)
		if p := min(max(int(100*heapBytes/max(live[0].Value.Uint64(), 1))-100, minPercent), maxPercent); p != percent {
			percent = p
			debug.SetGCPercent(p)
		}
	}
}

package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/lanternway/logitx/internal/base/memory"
)

// Garbage may grow until the heap has heapBytes, within these percentages of what is live. At full size, with what
// the runtime adds, that keeps a node under 2 GB.
const (
	heapBytes              = 1600 << 20
	minPercent, maxPercent = 8, 40
	freeBytes              = 32 << 20
	adjustEvery            = 100 * time.Millisecond
)

// A collection costs what it has to scan, and that is mostly connections and their goroutines. Each may have this much
// garbage whatever the heap, up to a doubling, or thousands of sites would keep the collector running without a break.
const goroutineBytes = 64 << 10

// A collection of even the smallest heap takes a starved node all that it gets in half a second. There it waits for this
// much garbage, as far as the heap then stays within heapBytes.
var starvedGarbageBytes = min(96<<20, memory.Total()/16)

func garbagePercent(liveBytes int64, goroutines int, starved bool) int64 {
	fits := 100*heapBytes/liveBytes - 100
	percent := max(min(max(fits, minPercent), maxPercent), min(100*goroutineBytes*int64(goroutines)/liveBytes, 100))
	if starved {
		return max(percent, min(100*starvedGarbageBytes/liveBytes, fits))
	}
	return percent
}

// tightPercent costs a large heap about three times the usual collecting, which is better than being killed.
const tightPercent = 3

// percentWithin lowers a large heap's percent so that it leaves an eighth of the node's memory, which is 0 if that is unknown.
func percentWithin(memoryBytes, liveBytes, percent int64) int64 {
	if memoryBytes == 0 || liveBytes < heapBytes {
		return percent
	}
	return min(percent, max(100*(memoryBytes-memoryBytes/8)/liveBytes-100, tightPercent))
}

// PrepareHeap is for a process that is about to become a node, and does nothing else yet. A node of the full size fills
// heapBytes anyway, so huge pages cost it no memory. An operator who limits the heap gets small pages.
func PrepareHeap() {
	if os.Getenv("GOMEMLIMIT") == "" {
		memory.PreferHugePages(min(heapBytes, memory.Total()/4))
	}
}

// limitGarbageAsANode is for a command that loads a node's state on the node's machine, which has no memory for twice that.
func limitGarbageAsANode() (stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	go limitGarbage(ctx, func() bool { return false })
	return stop
}

// limitGarbage runs until ctx ends, unless the operator has set GOGC or GOMEMLIMIT. Nearly all of the heap has no pointers,
// so collecting often is cheap, and doubling it is not. A fixed limit would instead bring a larger state to a crawl.
func limitGarbage(ctx context.Context, starved func() bool) {
	if os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	sample := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	var percent, limit int64
	memoryBytes := memory.Total()
	for tick := time.Tick(adjustEvery); ctx.Err() == nil; <-tick {
		metrics.Read(samples)
		live, overhead := max(sample(0), 1), sample(1)-sample(2)-sample(3)-sample(4)
		if p := percentWithin(memoryBytes, live, garbagePercent(live, runtime.NumGoroutine(), starved())); p != percent {
			percent = p
			debug.SetGCPercent(int(p))
		}
		// This limit stays above all that is in use. It only has free pages given back, where the runtime would keep a tenth.
		if l := (max(heapBytes, live*(100+percent)/100)+overhead)/freeBytes*freeBytes + 2*freeBytes; l != limit {
			limit = l
			debug.SetMemoryLimit(l)
		}
	}
}

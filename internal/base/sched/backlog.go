package sched

import (
	"runtime"
	"runtime/metrics"
	"time"
)

// Backlog estimates how long a goroutine that the network has woken waits for a processor. One that a timer has woken
// goes ahead of those, so timers can be punctual while the backlog is long.
func Backlog() time.Duration {
	const usualTurn = 100 * time.Microsecond
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return time.Duration(runnable[0].Value.Uint64()) * usualTurn / time.Duration(runtime.GOMAXPROCS(0))
}

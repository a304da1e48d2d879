// Package parallel shares a loop among the processors.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// mostWorkers is about where the memory's bandwidth ends the gain.
const mostWorkers = 16

// Workers is how many goroutines a long loop is worth.
func Workers() int { return min(runtime.GOMAXPROCS(0), mostWorkers) }

// For calls do for each number below n, in no fixed order, and tells it which of the workers is calling.
// A single worker is the caller's own goroutine, and goes in order.
func For(workers, n int, do func(worker, i int)) {
	if workers <= 1 || n <= 1 {
		for i := range n {
			do(0, i)
		}
		return
	}
	var next atomic.Int64
	var working sync.WaitGroup
	for worker := range min(workers, n) {
		working.Go(func() {
			for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
				do(worker, i)
			}
		})
	}
	working.Wait()
}

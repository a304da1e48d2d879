package sched

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// processors is what a Scheduler knows of the machine. Tests simulate it.
type processors interface {
	// used is the processor time of the whole process so far.
	used() time.Duration
	// startMeter and stopMeter differ by the processor time of the goroutine that calls both.
	startMeter() time.Duration
	stopMeter() time.Duration
	// yield lets the goroutines that are ready run first, and says whether they had next to nothing to do.
	yield() (spare bool)
}

// busyYield is far longer than a goroutine waits while any core is free.
const busyYield = time.Millisecond

type realProcessors struct{}

func (realProcessors) used() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// The wall clock would not do. On a busy node most of a permit's time goes by in waiting for a lock or a core,
// so a class that was being starved would seem to have had its share.
func (realProcessors) startMeter() time.Duration {
	runtime.LockOSThread()
	return readClock(unix.CLOCK_THREAD_CPUTIME_ID)
}

func (realProcessors) stopMeter() time.Duration {
	defer runtime.UnlockOSThread()
	return readClock(unix.CLOCK_THREAD_CPUTIME_ID)
}

func (realProcessors) yield() bool {
	began := time.Now()
	runtime.Gosched()
	return time.Since(began) < busyYield
}

func readClock(id int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t) // it fails only for a clock that does not exist
	return time.Duration(t.Nano())
}

package pace

import (
	"time"

	"golang.org/x/sys/unix"
)

// processorTimes are totals up to a moment: what this process has used, and what nobody has used of the cores that it may run on.
type processorTimes struct {
	at         time.Time
	used, idle time.Duration
	idleKnown  bool
	// pagesRead counts the faults that had to wait for a disk.
	pagesRead int64
}

func usedTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // it fails only for a clock that does not exist
	return time.Duration(used.Nano())
}

func readProcessorTimes() processorTimes {
	now := processorTimes{at: time.Now(), used: usedTime()}
	now.idle, now.idleKnown = idleTime()
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for a bad argument
	now.pagesRead = int64(usage.Majflt)
	return now
}

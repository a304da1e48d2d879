package pace

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// A processorMeter measures how much of the processor time that this process could have, it uses.
type processorMeter struct {
	last  processorTimes
	share float64
}

// processorTimes are totals up to a moment: what this process has used, and what nobody has used of the cores that it may run on.
type processorTimes struct {
	at         time.Time
	used, idle time.Duration
	idleKnown  bool
	// pagesRead counts the faults that had to wait for a disk.
	pagesRead int64
}

func readProcessorTimes() processorTimes {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // it fails only for a clock that does not exist
	now := processorTimes{at: time.Now(), used: time.Duration(used.Nano())}
	now.idle, now.idleKnown = idleTime()
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // it fails only for a bad argument
	now.pagesRead = int64(usage.Majflt)
	return now
}

// usedShare is from 0 to 1.
func (m *processorMeter) usedShare() float64 {
	if time.Since(m.last.at) < loadMemory/2 {
		return m.share
	}
	now := readProcessorTimes()
	m.share = now.shareSince(m.last, runtime.GOMAXPROCS(0))
	m.last = now
	return m.share
}

// shareSince heeds both limits: the process's own cores, which follow a container's quota, and what its neighbours leave.
func (t processorTimes) shareSince(earlier processorTimes, cores int) float64 {
	used := (t.used - earlier.used).Seconds()
	available := t.at.Sub(earlier.at).Seconds() * float64(cores)
	if t.idleKnown && earlier.idleKnown {
		available = min(available, used+max(t.idle-earlier.idle, 0).Seconds())
	}
	if used >= available {
		return 1
	}
	return used / available
}

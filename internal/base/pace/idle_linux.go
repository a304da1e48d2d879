package pace

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// idleTime sums over the cores that this process may run on.
func idleTime() (idle time.Duration, known bool) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, false
	}
	stat, err := proc.Stat()
	for core, seconds := range stat.CPU {
		if allowed.IsSet(int(core)) {
			idle += time.Duration((seconds.Idle + seconds.Iowait) * float64(time.Second))
		}
	}
	return idle, err == nil && idle > 0 // some sandboxes report only zeros
}

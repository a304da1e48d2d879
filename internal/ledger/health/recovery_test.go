package health

import (
	"testing"
	"time"
)

// Pushes can take long for reasons that all the nodes share. Those must not keep a verdict whose cause has passed.
func TestAVerdictEndsWithItsCauseWhenAllPushesTakeLong(t *testing.T) {
	const long = 400 * ms
	alike := func(disk time.Duration) Sample {
		s := forEachLink(beside(ms, ms), func(l *Link) {
			l.Theirs.Disk = disk
			l.theirs.Store = disk
			l.theirs.Backlog = long
		})
		s.Disk = disk
		return s
	}
	for name, usual := range map[string]Sample{
		"all disks are equally busy": alike(long),
		"the nodes are far apart":    alike(0), // a link's delays leave out the distance, and a backlog does not
	} {
		var j Judge
		if why := after(&j, usual, time.Minute); why != "" {
			t.Fatalf("%s: the node is slow without any fault: %s", name, why)
		}
		starved := changed(usual, func(s *Sample) { s.Elapsed += 100 * ms })
		if after(&j, starved, 600*ms) != SlowProcessor {
			t.Fatalf("%s: the node was not found to be short of processor time", name)
		}
		if why := after(&j, usual, 10*time.Minute); why != "" {
			t.Errorf("%s: ten minutes after it was starved for 600 ms, the node still says that %s", name, why)
		}
	}
}

package cluster

import "testing"

// A node that is told of a reboot ends by itself, and with success.
func TestUsageOutlivesACleanReboot(t *testing.T) {
	t.Parallel()
	c := StartTest(t, Options{Nodes: 1})
	var before Usage
	eventually(t, "some CPU time", func() bool { before = c.Usage(); return before.CPU > 0 })
	begin(t, c, Fault{Do: CleanReboot, Target: "1"})
	if after := c.Usage(); after.CPU < before.CPU || after.WrittenBytes < before.WrittenBytes {
		t.Errorf("usage went from %+v to %+v", before, after)
	}
}

package memory

import (
	"testing"
	"testing/fstest"
)

func TestAvailableIsTheLeastThatTheMachineAndEachControlGroupHaveLeft(t *testing.T) {
	const machine = "MemTotal: 100 kB\nMemAvailable:   50 kB\n"
	for name, c := range map[string]struct {
		files map[string]string
		want  int64
	}{
		"a machine": {map[string]string{"proc/meminfo": machine}, 50 << 10},
		"a limit on the group above": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "0::/a/b\n", "sys/fs/cgroup/a/b/memory.max": "max\n",
			"sys/fs/cgroup/a/memory.max": "1000\n", "sys/fs/cgroup/a/memory.current": "900\n",
			"sys/fs/cgroup/a/memory.stat": "anon 600\ninactive_file 200\nactive_file 100\n",
		}, 400},
		"a lower limit in memory.high": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "0::/a\n", "sys/fs/cgroup/a/memory.max": "2000\n",
			"sys/fs/cgroup/a/memory.high": "1000\n", "sys/fs/cgroup/a/memory.current": "900\n",
		}, 100},
		"groups of version 1": {map[string]string{
			"proc/meminfo": machine, "proc/self/cgroup": "5:cpu:/\n4:memory:/a\n0::/\n",
			"sys/fs/cgroup/memory/memory.limit_in_bytes":   "9223372036854771712\n",
			"sys/fs/cgroup/memory/a/memory.limit_in_bytes": "1000\n", "sys/fs/cgroup/memory/a/memory.usage_in_bytes": "900\n",
			"sys/fs/cgroup/memory/a/memory.stat": "active_file 1\ntotal_inactive_file 20\ntotal_active_file 10\n",
		}, 130},
	} {
		root := fstest.MapFS{}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := availableIn(root); got != c.want {
			t.Errorf("%s: %d bytes, want %d", name, got, c.want)
		}
	}
}

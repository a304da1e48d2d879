package cgroup

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheQuotaIsTheSmallestOfAllGroupsAboveTheProcess(t *testing.T) {
	const mount = "sys/fs/cgroup/"
	none := math.Inf(1)
	for name, c := range map[string]struct {
		memberships string
		files       map[string]string
		cores       float64
	}{
		"no groups":   {"", nil, none},
		"no limit":    {"0::/a\n", map[string]string{"a/cpu.max": "max 100000\n"}, none},
		"a unit's":    {"0::/a/b\n", map[string]string{"a/b/cpu.max": "15000 100000\n", "a/cpu.max": "200000 100000\n"}, 0.15},
		"a parent's":  {"0::/a/b\n", map[string]string{"a/b/cpu.max": "max 100000\n", "a/cpu.max": "10000 50000\n"}, 0.2},
		"a sibling's": {"0::/a\n", map[string]string{"b/cpu.max": "15000 100000\n"}, none},
		"a namespace": {"0::/\n", map[string]string{"cpu.max": "25000 100000\n"}, 0.25},
		"a container of version 1": {
			"3:cpuset:/x\n2:cpu,cpuacct:/docker/1\n0::/\n",
			map[string]string{"cpu/cpu.cfs_quota_us": "30000\n", "cpu/cpu.cfs_period_us": "100000\n"}, 0.3,
		},
		"no limit in version 1": {"1:cpu:/\n", map[string]string{"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, none},
	} {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(c.memberships)}}
		for file, text := range c.files {
			root[mount+file] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := coresIn(root); got != c.cores {
			t.Errorf("%s: the quota is %v cores, want %v", name, got, c.cores)
		}
	}
}

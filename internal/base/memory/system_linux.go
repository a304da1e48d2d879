package memory

import (
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func preferHugePages(mapped []byte) { _ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) }

// Total is how many bytes this process could have: the machine's, or less if a control group says so. It is 0 if that is unknown.
func Total() int64 {
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	total := int64(info.Totalram) * int64(info.Unit)
	groups, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		if group, found := strings.CutPrefix(line, "0::"); found {
			total = lowestLimit(total, "/sys/fs/cgroup", group, "memory.max")
		} else if _, group, found := strings.Cut(line, ":memory:"); found {
			total = lowestLimit(total, "/sys/fs/cgroup/memory", group, "memory.limit_in_bytes")
		}
	}
	return total
}

// lowestLimit looks at a group and at all those above it.
func lowestLimit(lowest int64, root, group, file string) int64 {
	for group = path.Join("/", strings.TrimSpace(group)); ; group = path.Dir(group) {
		text, _ := os.ReadFile(path.Join(root, group, file))
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			lowest = min(lowest, limit)
		}
		if group == "/" {
			return lowest
		}
	}
}

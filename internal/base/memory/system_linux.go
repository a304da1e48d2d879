package memory

import (
	"log/slog"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// LockIfResident keeps part of a mapping in memory until it is unmapped. It fails if some of that part is not in memory
// now, or if the process may lock no more.
func LockIfResident(mapped []byte, from, to int) bool {
	if from >= to {
		return true
	}
	page := os.Getpagesize()
	part := mapped[from-from%page : to]
	resident := make([]byte, (len(part)+page-1)/page)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&part[0])), uintptr(len(part)), uintptr(unsafe.Pointer(&resident[0])))
	if errno == unix.EPERM || errno == unix.ENOSYS {
		warnOfFilter()
	}
	return errno == 0 && !slices.ContainsFunc(resident, func(flags byte) bool { return flags&1 == 0 }) && unix.Mlock(part) == nil
}

var warnOfFilter = sync.OnceFunc(func() {
	slog.Warn("reads cost more than they need to, because the system call mincore is forbidden; add it to SystemCallFilter in the service's unit")
})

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

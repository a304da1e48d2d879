package memory

import (
	"log/slog"
	"os"
	"slices"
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
	root := os.DirFS("/")
	for _, group := range controlGroups(root) {
		if limit, limited := group.limitIn(root); limited {
			total = min(total, limit)
		}
	}
	return total
}

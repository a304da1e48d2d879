//go:build !linux

package memory

// LockIfResident always fails.
func LockIfResident([]byte, int, int) bool { return false }

// Total is 0, since it is unknown.
func Total() int64 { return 0 }

// PreferHugePages does nothing.
func PreferHugePages(int64) {}

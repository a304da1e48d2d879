//go:build !linux

package memory

func preferHugePages([]byte) {}

// Total is 0, since it is unknown.
func Total() int64 { return 0 }

//go:build !linux

package volume

// Nodes run on Linux. Elsewhere, every file system passes for a disk of which nothing more is known.

func inMemory(string) (bool, error) { return false, nil }

func diskOf(string, uint64) string { return "" }

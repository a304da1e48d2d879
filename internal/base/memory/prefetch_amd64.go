package memory

import "unsafe"

//go:noescape
func prefetch(at unsafe.Pointer, bytes int)

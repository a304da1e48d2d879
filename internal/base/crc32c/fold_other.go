//go:build !amd64

package crc32c

func updateMost(crc uint32, b []byte) (_ uint32, rest []byte) { return crc, b }

//go:build !amd64

package quality

func dot(x, y []byte) int64 { return plainDot(x, y) }

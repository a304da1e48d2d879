package quality

import "golang.org/x/sys/cpu"

// dot is plainDot. A look for misplaced classes takes some hundreds of them.
func dot(x, y []byte) (sum int64) {
	const atOnce, mostInInt32 = 16, 1 << 16
	y = y[:len(x)]
	for cpu.X86.HasAVX2 && len(x) >= atOnce {
		n := min(len(x), mostInInt32) / atOnce * atOnce
		sum += int64(dotAVX2(&x[0], &y[0], n))
		x, y = x[n:], y[n:]
	}
	return sum + plainDot(x, y)
}

// dotAVX2 takes a positive multiple of 16 values.
//
//go:noescape
func dotAVX2(x, y *byte, n int) int32

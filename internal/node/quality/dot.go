package quality

// plainDot is the sum of the products of two rows of signed values. y must be at least as long as x.
func plainDot(x, y []byte) (sum int64) {
	y = y[:len(x)]
	for i := range x {
		sum += int64(int8(x[i])) * int64(int8(y[i]))
	}
	return sum
}

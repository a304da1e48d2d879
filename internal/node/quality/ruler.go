package quality

// A ruler measures the distance between the values of two parties in one class, once both are standardised.
type ruler struct{ gainA, gainB, shift int64 }

func (r ruler) distance(a, b byte) int64 {
	apart := r.gainA*int64(int8(a)) - r.gainB*int64(int8(b)) - r.shift
	return max(apart, -apart)
}

// addDistancesPlainly adds each item's distance to its total, and sums up the distances.
func (r ruler) addDistancesPlainly(totals []int64, a, b []byte) (sum, squares, farthest int64) {
	a, b = a[:len(totals)], b[:len(totals)]
	for i := range totals {
		apart := r.distance(a[i], b[i])
		totals[i] += apart
		sum += apart
		squares += apart * apart
		farthest = max(farthest, apart)
	}
	return sum, squares, farthest
}

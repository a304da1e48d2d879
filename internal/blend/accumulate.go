package blend

// accumulatePortably adds weight times the probability of each value to its total.
func accumulatePortably(totals []uint64, values []byte, weight uint64) {
	totals = totals[:len(values)]
	for i, z := range values {
		totals[i] += weight * uint64(sigmoid[z^0x80])
	}
}

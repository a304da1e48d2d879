//go:build !amd64

package blend

func accumulate(totals []uint64, values []byte, weight uint64) {
	accumulatePortably(totals, values, weight)
}

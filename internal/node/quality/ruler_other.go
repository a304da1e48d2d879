//go:build !amd64

package quality

func (r ruler) addDistances(totals []int64, a, b []byte) (sum, squares, farthest int64) {
	return r.addDistancesPlainly(totals, a, b)
}

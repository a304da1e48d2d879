//go:build !amd64

package blend

func calibrate(dst, values []byte, scale uint8, offset int8) {
	calibratePortably(dst, values, scale, offset)
}

func translate(dst, values []byte, table *[256]uint16) { translatePortably(dst, values, table) }

func accumulate(totals []uint64, values []byte, weight uint64) {
	accumulatePortably(totals, values, weight)
}

func divide(labels []byte, totals []uint64, weight uint64) { dividePortably(labels, totals, weight) }

func compact(dst, labels []byte) { compactPortably(dst, labels) }

func order(low, high []byte) { orderPortably(low, high) }

func moments(values, lower, upper []byte) (sum, products int64) {
	return momentsPortably(values, lower, upper)
}

func clampToBand(dst, values, lower, upper []byte) { clampToBandPortably(dst, values, lower, upper) }

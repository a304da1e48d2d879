//go:build !amd64

package blend

func calibrate(dst, values []byte, scale uint8, offset int8) {
	calibratePortably(dst, values, scale, offset)
}

func makeCanonical(dst, values []byte) { makeCanonicalPortably(dst, values) }

func accumulate(totals []uint64, values []byte, weight uint64) {
	accumulatePortably(totals, values, weight)
}

func divide(labels []byte, totals []uint64, weight uint64) { dividePortably(labels, totals, weight) }

func compact(dst, labels []byte) { compactPortably(dst, labels) }

func sortRows(rows []byte, stride int, network []comparator) { sortRowsPortably(rows, stride, network) }

func addUploads(totals []uint64, terms []term, how mixing, scratch []byte) {
	addUploadsInTurn(totals, terms, how, scratch)
}

func addVotes(totals []uint64, terms []term, lower, upper, scratch []byte) {
	addVotesInTurn(totals, terms, lower, upper, scratch)
}

func insertKeys(keys []uint32, values []byte, key uint32) { insertKeysPortably(keys, values, key) }

func removeKeys(keys []uint32, values []byte, key uint32) { removeKeysPortably(keys, values, key) }

func moments(values, lower, upper []byte) (sum, products int64) {
	return momentsPortably(values, lower, upper)
}

func clampToBand(dst, values, lower, upper []byte) { clampToBandPortably(dst, values, lower, upper) }

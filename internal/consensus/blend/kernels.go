package blend

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/lanternway/logitx/internal/wire"
)

// These are the loops over items. Each has a twin without "Portably" in its name, which uses vector instructions
// where the processor has them, and gives exactly the same result.
//
// Inside this package a value z is biased: it is the unsigned byte z+128. Biased values sort as their logits do,
// and index the tables directly. A label is a little-endian uint16.

// unbias turns biased values into signed bytes.
func unbias(values []byte) {
	for i := range values {
		values[i] ^= 0x80
	}
}

// calibratePortably turns signed values, as they were uploaded, into calibrated and biased ones.
func calibratePortably(dst, values []byte, scale uint8, offset int8) {
	dst = dst[:len(values)]
	for i, z := range values {
		scaled := (int(scale)*int(int8(z)) + wire.IdentityScale/2) >> 4
		dst[i] = byte(min(max(scaled+int(offset)+128, 0), 255))
	}
}

// makeCanonicalPortably gives each value the compact form of its probability.
func makeCanonicalPortably(dst, values []byte) {
	table := canonical()
	dst = dst[:len(values)]
	for i, value := range values {
		dst[i] = table[value]
	}
}

// accumulatePortably adds weight times the probability of each value to its total.
func accumulatePortably(totals []uint64, values []byte, weight uint64) {
	totals = totals[:len(values)]
	table := &sigmoid
	// This is the hottest loop, and the compiler does not unroll it.
	for len(values) >= 4 && len(totals) >= 4 {
		totals[0] += weight * uint64(table[values[0]])
		totals[1] += weight * uint64(table[values[1]])
		totals[2] += weight * uint64(table[values[2]])
		totals[3] += weight * uint64(table[values[3]])
		totals = totals[4:]
		values = values[4:]
	}
	for i, value := range values {
		totals[i] += weight * uint64(table[value])
	}
}

// A term is one class of an upload or of a voice, with its weight. The assembly knows its layout.
type term struct {
	values []byte
	weight uint64
	// Only an upload has these.
	scale  uint16
	offset int16
}

// A mixing says what is done with the sum of some terms.
type mixing int64

const (
	add mixing = iota
	subtract
	overwrite
)

// sign multiplies a weight. Sums wrap, so subtracting is adding the negated weight.
func (m mixing) sign() uint64 {
	if m == subtract {
		return math.MaxUint64
	}
	return 1
}

// addUploadsInTurn mixes signed values into totals, calibrated and weighted. Scratch has room for one term's values.
func addUploadsInTurn(totals []uint64, terms []term, how mixing, scratch []byte) {
	if how == overwrite {
		clear(totals)
	}
	for _, t := range terms {
		calibrate(scratch, t.values, uint8(t.scale), int8(t.offset))
		accumulate(totals, scratch[:len(totals)], t.weight*how.sign())
	}
}

// addVotesInTurn overwrites totals with the sum of biased values, each held to the band around the medians and weighted.
func addVotesInTurn(totals []uint64, terms []term, lower, upper, scratch []byte) {
	clear(totals)
	for _, t := range terms {
		clampToBand(scratch, t.values, lower, upper)
		accumulate(totals, scratch[:len(totals)], t.weight)
	}
}

// insertKeysPortably puts a key into each item's column of a tail. That key is the item's value in the top byte, exclusive-or key.
func insertKeysPortably(keys []uint32, values []byte, key uint32) {
	stride := len(values)
	for i, value := range values {
		own := uint32(value)<<keyValueShift ^ key
		at := len(keys) - stride + i
		if keys[at] <= own {
			continue
		}
		for ; at >= stride && keys[at-stride] > own; at -= stride {
			keys[at] = keys[at-stride]
		}
		keys[at] = own
	}
}

// removeKeysPortably takes out what insertKeys put in, wherever it still is. The bounds stay as they are.
func removeKeysPortably(keys []uint32, values []byte, key uint32) {
	stride := len(values)
	for i, value := range values {
		own := uint32(value)<<keyValueShift ^ key
		at := len(keys) - stride + i
		for next := keys[at]; at >= 0 && keys[at] >= own; at -= stride {
			keys[at], next = next, keys[at]
		}
	}
}

// dividePortably writes the label of each total, rounded half up. The weight is below 2^48, and no total is above 65535 times it.
func dividePortably(labels []byte, totals []uint64, weight uint64) {
	// A division is many times slower than a multiplication. The reciprocal is rounded down,
	// so its product is the quotient or one less, and the remainder says which.
	reciprocal := math.MaxUint64 / weight
	half := weight / 2
	for i, total := range totals {
		numerator := total + half
		label, _ := bits.Mul64(numerator, reciprocal)
		if numerator-label*weight >= weight {
			label++
		}
		binary.LittleEndian.PutUint16(labels[2*i:2*i+2], uint16(label))
	}
}

// compactPortably fills dst with the value that is nearest to each label.
func compactPortably(dst, labels []byte) {
	table := nearest()
	for i := range dst {
		dst[i] = table[binary.LittleEndian.Uint16(labels[2*i:2*i+2])]
	}
}

// sortLanes divides the stride of the rows that are sorted.
const sortLanes = 64

// sortRowsPortably runs a network on rows that lie one after another.
func sortRowsPortably(rows []byte, stride int, network []comparator) {
	for _, c := range network {
		orderPortably(rows[int(c.low)*stride:][:stride], rows[int(c.high)*stride:])
	}
}

// orderPortably leaves the lesser of each pair of values in low, and the greater in high.
func orderPortably(low, high []byte) {
	high = high[:len(low)]
	for i := range low {
		a := uint(low[i])
		b := uint(high[i])
		low[i] = byte(min(a, b))
		high[i] = byte(max(a, b))
	}
}

// momentsPortably adds up a voice's values, and their products with the sum of both medians.
func momentsPortably(values, lower, upper []byte) (sum, products int64) {
	lower = lower[:len(values)]
	upper = upper[:len(values)]
	for i, value := range values {
		sum += int64(value)
		products += int64(value) * (int64(lower[i]) + int64(upper[i]))
	}
	return sum, products
}

// clampToBandPortably brings each value to within the band around its medians.
func clampToBandPortably(dst, values, lower, upper []byte) {
	dst = dst[:len(values)]
	lower = lower[:len(values)]
	upper = upper[:len(values)]
	for i, value := range values {
		dst[i] = byte(min(max(int(value), int(lower[i])-band), int(upper[i])+band))
	}
}

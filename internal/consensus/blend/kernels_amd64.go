package blend

import (
	"sync"

	"golang.org/x/sys/cpu"
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2

var hasAVX2 = cpu.X86.HasAVX2

// avx2Items is the width of an AVX2 register, and the fewest items that those kernels can take.
const avx2Items = 32

// avx2Quotients is how many totals divideAVX2 takes in one turn.
const avx2Quotients = 8

// The assembly checks no bounds, so each function here first cuts its slices to the length that the assembly will touch.

func calibrate(dst, values []byte, scale uint8, offset int8) {
	if hasAVX512 {
		calibrateAVX512(dst[:len(values)], values, int64(scale), int64(offset)+128)
	} else if hasAVX2 && len(values) >= avx2Items {
		calibrateAVX2(dst[:len(values)], values, int64(scale), int64(offset)+128)
	} else {
		calibratePortably(dst, values, scale, offset)
	}
}

func translate(dst, values []byte, table *[256]uint16) {
	if hasAVX512 {
		translateAVX512(dst[:len(values)], values, table)
	} else {
		translatePortably(dst, values, table)
	}
}

func accumulate(totals []uint64, values []byte, weight uint64) {
	if hasAVX512 {
		accumulateAVX512(totals[:len(values)], values, weight, &sigmoid)
	} else if whole := len(values) - len(values)%avx2Items; hasAVX2 && whole > 0 {
		accumulateAVX2(totals[:whole], values[:whole], weight, &lowerSigmoid)
		accumulatePortably(totals[whole:], values[whole:], weight)
	} else {
		accumulatePortably(totals, values, weight)
	}
}

func divide(labels []byte, totals []uint64, weight uint64) {
	if hasAVX512 {
		divideAVX512(labels[:2*len(totals)], totals, weight, 1/float64(weight))
	} else if whole := len(totals) - len(totals)%avx2Quotients; hasAVX2 && whole > 0 {
		divideAVX2(labels[:2*whole], totals[:whole], weight, 1/float64(weight))
		dividePortably(labels[2*whole:], totals[whole:], weight)
	} else {
		dividePortably(labels, totals, weight)
	}
}

func compact(dst, labels []byte) {
	if hasAVX512 {
		compactAVX512(dst, labels[:2*len(dst)], searchTree(), int64(nearest()[0xffff]))
	} else {
		compactPortably(dst, labels)
	}
}

func order(low, high []byte) {
	if hasAVX512 {
		orderAVX512(low, high[:len(low)])
	} else if hasAVX2 && len(low) >= avx2Items {
		orderAVX2(low, high[:len(low)])
	} else {
		orderPortably(low, high)
	}
}

func moments(values, lower, upper []byte) (sum, products int64) {
	whole := len(values) - len(values)%avx2Items
	if !hasAVX2 || whole == 0 {
		return momentsPortably(values, lower, upper)
	}
	sum, products = momentsAVX2(values[:whole], lower[:whole], upper[:whole])
	restSum, restProducts := momentsPortably(values[whole:], lower[whole:], upper[whole:])
	return sum + restSum, products + restProducts
}

func clampToBand(dst, values, lower, upper []byte) {
	if hasAVX512 {
		clampAVX512(dst[:len(values)], values, lower[:len(values)], upper[:len(values)], band)
	} else if hasAVX2 && len(values) >= avx2Items {
		clampAVX2(dst[:len(values)], values, lower[:len(values)], upper[:len(values)], band)
	} else {
		clampToBandPortably(dst, values, lower, upper)
	}
}

// A splitTable has the low and the high bytes of its entries apart, since AVX2 looks up only bytes, among 16 at a time.
type splitTable struct {
	low  [6 * 16]byte
	high [3 * 16]byte
}

// lowerSigmoid has the probability of the value -i at index i. The bytes that it has no room for are all 0.
// The probability of +i is 65535 less that of -i, so half of the table is enough.
var lowerSigmoid = func() (table splitTable) {
	for i := range table.low {
		table.low[i] = byte(sigmoid[128-i])
	}
	for i := range table.high {
		table.high[i] = byte(sigmoid[128-i] >> 8)
	}
	return table
}()

// searchTree finds a label's compact form in eight comparisons. The search starts at node 1, and goes from node k to 2k+1
// if the label is at least the node's entry, and otherwise to 2k. It ends at 256 plus the biased value.
// The highest values are no label's compact form. Their entries are 65535, so the result has to be capped.
var searchTree = sync.OnceValue(func() *[256]uint16 {
	var lowestLabel [256]uint16 // whose compact form is at least this value
	label := 0
	for value := range lowestLabel {
		for label < 0xffff && int(nearest()[label]) < value {
			label++
		}
		lowestLabel[value] = uint16(label)
	}
	var tree [256]uint16
	for first, span := 1, 256; first < len(tree); first, span = 2*first, span/2 {
		for i := range first {
			tree[first+i] = lowestLabel[i*span+span/2]
		}
	}
	return &tree
})

//go:noescape
func calibrateAVX512(dst, values []byte, scale, biasedOffset int64)

//go:noescape
func translateAVX512(dst, values []byte, table *[256]uint16)

//go:noescape
func accumulateAVX512(totals []uint64, values []byte, weight uint64, table *[256]uint16)

//go:noescape
func divideAVX512(labels []byte, totals []uint64, weight uint64, reciprocal float64)

//go:noescape
func compactAVX512(dst, labels []byte, tree *[256]uint16, highest int64)

//go:noescape
func orderAVX512(low, high []byte)

//go:noescape
func clampAVX512(dst, values, lower, upper []byte, width int64)

//go:noescape
func calibrateAVX2(dst, values []byte, scale, biasedOffset int64)

//go:noescape
func accumulateAVX2(totals []uint64, values []byte, weight uint64, table *splitTable)

//go:noescape
func divideAVX2(labels []byte, totals []uint64, weight uint64, reciprocal float64)

//go:noescape
func orderAVX2(low, high []byte)

//go:noescape
func momentsAVX2(values, lower, upper []byte) (sum, products int64)

//go:noescape
func clampAVX2(dst, values, lower, upper []byte, width int64)

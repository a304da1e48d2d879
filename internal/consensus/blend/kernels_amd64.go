package blend

import (
	"math/bits"
	"sync"

	"golang.org/x/sys/cpu"
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ && cpu.X86.HasAVX512VL && cpu.X86.HasBMI2

// hasIFMA stands for all that Ice Lake and Zen 4 added to AVX-512.
var hasIFMA = hasAVX512 && cpu.X86.HasAVX512IFMA && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VNNI

var hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasFMA

const (
	// IFMA keeps 52 bits of a product, and a probability has 16. AVX2 multiplies 32 bits by 32.
	ifmaWeightBits = 36
	avx2WeightBits = 32
	// A quotient is at least 1/(2W) from a whole number once a half has been added to its numerator, and floating point
	// gets it to within 2^-35. So below this weight it needs no correction.
	lightWeight = 1 << 33
	// mostVNNIItems is as many as momentsVNNI can add up in 32 bits.
	mostVNNIItems = 1 << 15
)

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

func makeCanonical(dst, values []byte) {
	if hasAVX2 && len(values) >= avx2Items {
		makeCanonicalAVX2(dst[:len(values)], values, excesses())
	} else {
		makeCanonicalPortably(dst, values)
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

// weightBits is the length of the heaviest weight. It also checks that each term has a value for each item.
func weightBits(terms []term, items int) int {
	var all uint64
	for i := range terms {
		_ = terms[i].values[:items]
		all |= terms[i].weight
	}
	return bits.Len64(all)
}

// addUploads needs at least one term and one item, and so does addVotes.
func addUploads(totals []uint64, terms []term, how mixing, scratch []byte) {
	if length := weightBits(terms, len(totals)); hasIFMA && length <= ifmaWeightBits {
		addUploadsIFMA(totals, &terms[0], len(terms), how, ifmaTables)
	} else if hasAVX2 && length <= avx2WeightBits && len(totals) >= avx2Items {
		addUploadsAVX2(totals, &terms[0], len(terms), how, avx2Tables)
	} else {
		addUploadsInTurn(totals, terms, how, scratch)
	}
}

func addVotes(totals []uint64, terms []term, lower, upper, scratch []byte) {
	lower, upper = lower[:len(totals)], upper[:len(totals)]
	if length := weightBits(terms, len(totals)); hasIFMA && length <= ifmaWeightBits {
		addVotesIFMA(totals, &terms[0], len(terms), &lower[0], &upper[0], ifmaTables)
	} else if hasAVX2 && length <= avx2WeightBits && len(totals) >= avx2Items {
		addVotesAVX2(totals, &terms[0], len(terms), &lower[0], &upper[0], avx2Tables)
	} else {
		addVotesInTurn(totals, terms, lower, upper, scratch)
	}
}

// insertKeys and removeKeys need a multiple of keyLanes values, and at least two rows of keys.
func insertKeys(keys []uint32, values []byte, key uint32) {
	if hasAVX2 {
		insertKeysAVX2(keys, values, key)
	} else {
		insertKeysPortably(keys, values, key)
	}
}

func removeKeys(keys []uint32, values []byte, key uint32) {
	if hasAVX2 {
		removeKeysAVX2(keys, values, key)
	} else {
		removeKeysPortably(keys, values, key)
	}
}

func divide(labels []byte, totals []uint64, weight uint64) {
	reciprocal := 1 / float64(weight)
	rounding := (float64(weight/2) + 0.5) * reciprocal
	if light := weight < lightWeight && len(totals) >= avx2Items; light && hasAVX512 {
		divideLightAVX512(labels[:2*len(totals)], totals, reciprocal, rounding, ifmaTables)
	} else if light && hasAVX2 {
		divideLightAVX2(labels[:2*len(totals)], totals, reciprocal, rounding)
	} else if hasAVX512 {
		divideAVX512(labels[:2*len(totals)], totals, weight, reciprocal)
	} else if whole := len(totals) - len(totals)%avx2Quotients; hasAVX2 && whole > 0 {
		divideAVX2(labels[:2*whole], totals[:whole], weight, reciprocal)
		dividePortably(labels[2*whole:], totals[whole:], weight)
	} else {
		dividePortably(labels, totals, weight)
	}
}

func compact(dst, labels []byte) {
	if hasIFMA {
		compactVBMI(dst, labels[:2*len(dst)], distanceTables())
	} else if hasAVX512 {
		compactAVX512(dst, labels[:2*len(dst)], searchTree(), int64(nearest()[0xffff]))
	} else {
		compactPortably(dst, labels)
	}
}

// sortRows needs a row for each position that the network names.
func sortRows(rows []byte, stride int, network []comparator) {
	if hasAVX512 && len(network) > 0 {
		sortRowsAVX512(rows, stride, network)
	} else if hasAVX2 && len(network) > 0 {
		sortRowsAVX2(rows, stride, network)
	} else {
		sortRowsPortably(rows, stride, network)
	}
}

func moments(values, lower, upper []byte) (sum, products int64) {
	if hasIFMA && len(values) <= mostVNNIItems {
		sum, products = momentsVNNI(values, lower[:len(values)], upper[:len(values)])
		return sum, products + 2*128*sum // it takes the bias off both medians
	}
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

// A value is canonical up to a distance of lastCanonical from 0. From firstCertain on, all have the same probability.
const lastCanonical, firstCertain = 72, lastCanonical + 31

// excesses says by how much each distance between those two exceeds that of its canonical value.
var excesses = sync.OnceValue(func() *[32]byte {
	var table [32]byte
	for i := range table {
		value := byte(128 + lastCanonical + i)
		table[i] = value - canonical()[value]
	}
	return &table
})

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

// wideTables are the constants of the kernels in kernels_ifma_amd64.s.
type wideTables struct {
	// low and high have the bytes of the probability of the value -i at index i.
	low, high [128]byte
	// spread orders 64 items so that, once their bytes are joined, each word of a 64-bit lane belongs to another register of totals.
	spread [64]byte
	// second and third move that word of each 64-bit lane to its bottom, and clear the rest.
	second, third [64]byte
	// firstWords picks the lowest word of each 64-bit lane of two registers.
	firstWords [32]uint16
}

var ifmaTables = func() *wideTables {
	t := new(wideTables)
	for i := range t.low {
		t.low[i], t.high[i] = byte(sigmoid[128-i]), byte(sigmoid[128-i]>>8)
	}
	for i := range byte(len(t.spread)) {
		register, lane := i%4+i/8%2*4, i/16*2+i/4%2
		t.spread[i] = 8*register + lane
	}
	pickWord(t.second[:], 1)
	pickWord(t.third[:], 2)
	for i := range t.firstWords {
		t.firstWords[i] = uint16(4 * i % 64)
	}
	return t
}()

// narrowTables are the constants of addUploadsAVX2 and addVotesAVX2.
type narrowTables struct {
	// low and high are lowerSigmoid, with each 16 entries twice. An entry is the exclusive or of its byte and that 16 further on.
	low   [6][32]byte
	high  [3][32]byte
	words [4][32]byte
	// lastOnes has 32 bytes that are 0, and then 32 that are 255.
	lastOnes [64]byte
	// Each of these has one byte throughout.
	sixteen, firstStep, bias, width [32]byte
}

var avx2Tables = func() *narrowTables {
	t := new(narrowTables)
	for i := range 32 {
		for step := range t.low {
			at := 128 - 16*step - i%16
			difference := sigmoid[at] ^ sigmoid[at-16]
			t.low[step][i] = byte(difference)
			if step < len(t.high) {
				t.high[step][i] = byte(difference >> 8)
			}
		}
		t.lastOnes[32+i] = 255
		t.sixteen[i] = 16
		t.firstStep[i] = 128 - 16
		t.bias[i] = 128
		t.width[i] = band
	}
	for word := range t.words {
		pickWord(t.words[word][:], word)
	}
	return t
}()

// pickWord makes the indices with which VPSHUFB widens one word of each 64-bit lane.
func pickWord(indices []byte, word int) {
	for i := range indices {
		indices[i] = 0x80
		if i%8 < 2 {
			indices[i] = byte(i%16 + 2*word)
		}
	}
}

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

// buckets give the distance from 0 of a label's compact form. That of a label above the middle is that of its complement.
// Each bucket of the lower half has at most one step: its labels have the distance at first, or one less if their low byte is above last.
type buckets struct {
	// coarse has buckets of 256 for the labels from 4096 on, and fine has buckets of 32 for those from 256 on.
	coarseFirst, coarseLast, fineFirst, fineLast [128]byte
	// lowest has each of the others.
	lowest [256]byte
	// lowBytes picks the low byte of each word of two registers.
	lowBytes [64]byte
}

var distanceTables = sync.OnceValue(func() *buckets {
	t := new(buckets)
	distance := func(label int) byte { return 128 - nearest()[label] }
	bucket := func(from, width int) (first, last byte) {
		for label := from + 1; label < from+width; label++ {
			if distance(label) != distance(from) {
				return distance(from), byte(label - 1)
			}
		}
		return distance(from), 255
	}
	for i := range t.coarseFirst {
		t.coarseFirst[i], t.coarseLast[i] = bucket(256*i, 256)
		t.fineFirst[i], t.fineLast[i] = bucket(32*i, 32)
	}
	for label := range t.lowest {
		t.lowest[label] = distance(label)
	}
	for i := range t.lowBytes {
		t.lowBytes[i] = byte(2 * i)
	}
	return t
})

//go:noescape
func compactVBMI(dst, labels []byte, tables *buckets)

//go:noescape
func calibrateAVX512(dst, values []byte, scale, biasedOffset int64)

//go:noescape
func makeCanonicalAVX2(dst, values []byte, excesses *[32]byte)

//go:noescape
func accumulateAVX512(totals []uint64, values []byte, weight uint64, table *[256]uint16)

//go:noescape
func divideAVX512(labels []byte, totals []uint64, weight uint64, reciprocal float64)

//go:noescape
func compactAVX512(dst, labels []byte, tree *[256]uint16, highest int64)

//go:noescape
func sortRowsAVX512(rows []byte, stride int, network []comparator)

//go:noescape
func clampAVX512(dst, values, lower, upper []byte, width int64)

//go:noescape
func calibrateAVX2(dst, values []byte, scale, biasedOffset int64)

//go:noescape
func accumulateAVX2(totals []uint64, values []byte, weight uint64, table *splitTable)

//go:noescape
func divideAVX2(labels []byte, totals []uint64, weight uint64, reciprocal float64)

//go:noescape
func sortRowsAVX2(rows []byte, stride int, network []comparator)

//go:noescape
func momentsAVX2(values, lower, upper []byte) (sum, products int64)

//go:noescape
func clampAVX2(dst, values, lower, upper []byte, width int64)

//go:noescape
func addUploadsIFMA(totals []uint64, terms *term, count int, how mixing, tables *wideTables)

//go:noescape
func addVotesIFMA(totals []uint64, terms *term, count int, lower, upper *byte, tables *wideTables)

//go:noescape
func momentsVNNI(values, lower, upper []byte) (sum, products int64)

//go:noescape
func divideLightAVX512(labels []byte, totals []uint64, reciprocal, rounding float64, tables *wideTables)

//go:noescape
func addUploadsAVX2(totals []uint64, terms *term, count int, how mixing, tables *narrowTables)

//go:noescape
func addVotesAVX2(totals []uint64, terms *term, count int, lower, upper *byte, tables *narrowTables)

//go:noescape
func divideLightAVX2(labels []byte, totals []uint64, reciprocal, rounding float64)

//go:noescape
func insertKeysAVX2(keys []uint32, values []byte, key uint32)

//go:noescape
func removeKeysAVX2(keys []uint32, values []byte, key uint32)

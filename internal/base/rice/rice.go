// Package rice packs rows of predictions with a Rice code, laid out so that a row decodes with no branch for each value.
//
// The values of one class lie around a centre. Each is replaced by its distance from that centre, folded so that
// 0, -1, 1, -2, ... become 0, 1, 2, 3, ... The low bits of such a number are nearly random, and are kept as they are.
// What is left, the quotient, is mostly 0, 1 or 2, and is written in unary. A row is
//
//	centre u8 | step u8 | width u8 | planes [width][groups] | quotients
//
// The row is first padded to whole groups of eight values. All of its distances are multiples of 2^step, as they are when
// a site rounds coarsely, and are divided by that. Plane j has bit j of each number. A quotient q is q zero bits and then
// a one, and the last is followed by zeros up to a whole byte. Bits count from the lowest in a byte.
// A row of equal values has a step of 8, and ends after its header. A row may also lean on earlier ones: see related.go.
package rice

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	headerBytes = 3
	// groupValues are handled at once, as the bytes of one uint64.
	groupValues = 8
	valueBits   = 8

	// Slack is how many bytes beyond a row Decode may overwrite: the padding, and the widest store that begins within it.
	Slack = groupValues + 64

	lowBits = 0x0101010101010101
	topBits = 0x8080808080808080
)

var le = binary.LittleEndian

// header says how a row is coded.
type header struct{ centre, step, width uint8 }

func groupsOf(values int) int { return (values + groupValues - 1) / groupValues }

// An Encoder has the memory for packing rows. The zero value is ready.
type Encoder struct {
	// row is padded to whole groups.
	row []byte
	// codes has the quotients of each group: see codeQuotientsPortably.
	codes []uint64
}

// Append appends a row of signed values, which must not be empty.
func (e *Encoder) Append(dst, row []byte) []byte { return e.appendWithTerms(dst, row, nil, valueBits) }

// appendWithTerms is for a row from which the terms' prediction has been taken. That fixes the largest step.
func (e *Encoder) appendWithTerms(dst, row, terms []byte, largestStep uint8) []byte {
	e.load(row)
	h := locate(e.row, largestStep)
	if h.step == valueBits {
		return append(dst, h.centre, h.step, h.width)
	}
	total := fold(e.row, h)
	h.width = bestWidth(total, len(e.row), h.step)
	dst = append(append(dst, h.centre, h.step, h.width|uint8(len(terms)/termBytes)<<termsShift), terms...)
	groups := len(e.codes)
	for bit := range h.width {
		dst = slices.Grow(dst, groups)[:len(dst)+groups]
		fillPlane(dst[len(dst)-groups:], e.row, bit)
	}
	return e.appendQuotients(dst, h.width, total)
}

// AppendRows appends values as rows of count each. It gives up as soon as the result is no shorter than the rows so far,
// so values that do not pack cost one row.
func (e *Encoder) AppendRows(dst, values []byte, count int) (_ []byte, shorter bool) {
	plainEnd := len(dst)
	for row := range slices.Chunk(values, count) {
		dst = e.Append(dst, row)
		plainEnd += count
		if len(dst) >= plainEnd {
			return dst, false
		}
	}
	return dst, true
}

// load pads the row with its last value.
func (e *Encoder) load(row []byte) {
	groups := groupsOf(len(row))
	e.row = le.AppendUint64(append(e.row[:0], row...), uint64(row[len(row)-1])*lowBits)[:groups*groupValues]
	e.codes = slices.Grow(e.codes[:0], groups)[:groups]
}

// locate finds the step, and as the centre the value nearest to the mean that is a whole number of steps from the others.
func locate(row []byte, largestStep uint8) header {
	first := row[0]
	differences, biasedSum := survey(row, first)
	differences |= differences >> 32
	differences |= differences >> 16
	differences |= differences >> 8
	step := min(bits.TrailingZeros8(uint8(differences)), int(largestStep))

	mean := uint8((biasedSum+len(row)/2)/len(row)) ^ 0x80
	stepsFromFirst := (int(mean-first) + 1<<step/2) >> step
	return header{centre: first + uint8(stepsFromFirst<<step), step: uint8(step)}
}

// surveyPortably gives the bits in which any group differs from first, and the sum of the values with 128 added to each.
func surveyPortably(row []byte, first uint8) (differences uint64, biasedSum int) {
	for ; len(row) >= groupValues; row = row[groupValues:] {
		group := le.Uint64(row)
		differences |= group ^ uint64(first)*lowBits
		biasedSum += sumOfBytes(group ^ topBits)
	}
	return differences, biasedSum
}

// foldPortably replaces each value with its folded distance from the centre, in steps, and returns the sum of those.
func foldPortably(row []byte, h header) (total int) {
	opposite := uint64(-h.centre) * lowBits
	kept := uint64(0xff>>h.step) * lowBits
	for ; len(row) >= groupValues; row = row[groupValues:] {
		distances := addBytes(le.Uint64(row), opposite)
		negative := distances & topBits >> 7 * 0xff
		folded := (distances&^topBits<<1 ^ negative) >> (h.step & 7) & kept
		le.PutUint64(row, folded)
		total += sumOfBytes(folded)
	}
	return total
}

// bestWidth adds a plane for as long as that saves more than its one bit a value. A plane halves the quotients, and
// the rounding down takes a further quarter from each on average.
func bestWidth(total, count int, step uint8) (width uint8) {
	for width+step < valueBits-1 && 2*total+count > count<<(width+2) {
		width++
	}
	return width
}

func fillPlanePortably(plane, row []byte, bit uint8) {
	// The multiplication moves the lowest bit of byte i to bit 56+i.
	const gather = 0x0102040810204080
	for i := range plane {
		plane[i] = byte(le.Uint64(row[i*groupValues:]) >> (bit & 7) & lowBits * gather >> 56)
	}
}

// longestCode is as many bits as fit a uint64 beside a byte.
const longestCode = 56

// codeQuotientsPortably gives each group the bits of its quotients, and above them a byte with the number of those bits.
// A group that needs more than longestCode gets 0.
func codeQuotientsPortably(codes []uint64, row []byte, width uint8) {
	kept := uint64(0xff>>width) * lowBits
	for i := range codes {
		quotients := le.Uint64(row[i*groupValues:]) >> (width & 7) & kept
		codes[i] = 0
		if length := uint64(sumOfBytes(quotients)) + groupValues; length <= longestCode {
			// Byte i of ones is the position of the one that ends quotient i.
			ones := quotients*lowBits + 0x0706050403020100
			codes[i] = 1<<(ones&63) | 1<<(ones>>8&63) | 1<<(ones>>16&63) | 1<<(ones>>24&63) |
				1<<(ones>>32&63) | 1<<(ones>>40&63) | 1<<(ones>>48&63) | 1<<(ones>>56&63) | length<<longestCode
		}
	}
}

// A cursor is where the next bits go: the byte at end, which so far has pendingBits of them.
type cursor struct {
	end                  int
	pending, pendingBits uint64
}

// put writes a code of at most longestCode bits, and zeros after it up to eight bytes in all.
func (c cursor) put(dst []byte, code, length uint64) cursor {
	pending, pendingBits := c.pending|code<<(c.pendingBits&63), c.pendingBits+length
	le.PutUint64(dst[c.end:c.end+8], pending)
	return cursor{c.end + int(pendingBits/8), pending >> (pendingBits & longestCode), pendingBits % 8}
}

// putCodesPortably writes the codes of codeQuotientsPortably up to the first that is 0, and returns how many.
func (c *cursor) putCodesPortably(dst []byte, codes []uint64) int {
	at, count := *c, 0
	for ; count < len(codes) && codes[count] != 0; count++ {
		at = at.put(dst, codes[count]%(1<<longestCode), codes[count]>>longestCode)
	}
	*c = at
	return count
}

// appendQuotients is given the sum of the numbers, which bounds the length of their quotients.
func (e *Encoder) appendQuotients(dst []byte, width uint8, total int) []byte {
	const storeBytes = 8
	at := cursor{end: len(dst)}
	dst = slices.Grow(dst, len(e.codes)+total>>width/8+1+storeBytes)
	dst = dst[:cap(dst)]
	codeQuotients(e.codes, e.row, width)
	for i := at.putCodes(dst, e.codes); i < len(e.codes); i += 1 + at.putCodes(dst, e.codes[i+1:]) {
		for _, number := range e.row[i*groupValues:][:groupValues] {
			zeros := uint64(number >> width)
			for ; zeros >= longestCode; zeros -= longestCode {
				at = at.put(dst, 0, longestCode)
			}
			at = at.put(dst, 1<<zeros, zeros+1)
		}
	}
	if at.pendingBits > 0 {
		at.end++
	}
	return dst[:at.end]
}

// Decode fills the first count bytes of dst, which must have Slack more, with the row that packed begins with.
// It returns what follows the row. Whatever packed holds, Decode takes time in proportion to count and the bytes that it
// reads. It is false if the row is cut short or has no valid header. Other damage gives wrong values.
func Decode(dst []byte, count int, packed []byte) (rest []byte, ok bool) {
	return decode(dst, 0, count, packed, false)
}

// decode is for the row with this index among the values, whose earlier rows have been decoded.
func decode(values []byte, index, count int, packed []byte, canonical bool) (rest []byte, ok bool) {
	if len(packed) < headerBytes {
		return nil, false
	}
	h := header{centre: packed[0], step: packed[1], width: packed[2]}
	packed = packed[headerBytes:]
	dst, groups := values[index*count:], groupsOf(count)
	if h.step == valueBits {
		for i := range groups {
			le.PutUint64(dst[i*groupValues:], uint64(h.centre)*lowBits)
		}
		return packed, !canonical || h.width == 0
	}
	termsEnd := int(h.width>>termsShift) * termBytes
	h.width %= 1 << termsShift
	planeBytes := int(h.width) * groups
	if int(h.step)+int(h.width) >= valueBits || termsEnd > maxTerms*termBytes || len(packed) < termsEnd+planeBytes {
		return nil, false
	}
	terms, packed := packed[:termsEnd], packed[termsEnd:]
	rest, ok = decodeBody(dst, groups, packed, h, canonical)
	ok = ok && (!canonical || isPaddedWithLast(dst[:groups*groupValues], count))
	if ok && len(terms) > 0 {
		var p prediction
		if p, ok = predictionOf(terms, index, count); ok {
			p.add(values, index*count, count, h.step)
		}
	}
	return rest, ok
}

// decodeBodyInSteps decodes the planes and the quotients of a row of so many groups. It does not test the padding.
func decodeBodyInSteps(dst []byte, groups int, body []byte, h header, canonical bool) (rest []byte, ok bool) {
	planeBytes := int(h.width) * groups
	row, codes := dst[:groups*groupValues], body[planeBytes:]
	rest, ok = readQuotients(dst, len(row), codes)
	if !ok || canonical && !surveyQuotients(row).areCanonical(len(row), codes[:len(codes)-len(rest)], h) {
		return nil, false
	}
	merge(row, body[:planeBytes], h)
	return rest, true
}

// DecodeRows is Decode for so many rows, which must be all that packed holds.
func DecodeRows(dst []byte, rows, count int, packed []byte) (ok bool) {
	return decodeRows(dst, rows, count, packed, false)
}

func decodeRows(dst []byte, rows, count int, packed []byte, canonical bool) (ok bool) {
	for row := range rows {
		if packed, ok = decode(dst, row, count, packed, canonical); !ok {
			return false
		}
	}
	return len(packed) == 0
}

// A unaryByte is what a byte of quotients holds. The assembly knows its layout.
type unaryByte struct {
	// quotients has a byte for each one bit: the number of zeros before it.
	quotients uint64
	count     uint8
	// zerosAfter belong to the next quotient. So do the zeros before this byte if it has no one, and carried is then 0xff.
	zerosAfter, carried uint8
}

var unary = func() (table [256]unaryByte) {
	for b := range table {
		entry := &table[b]
		for bit := range 8 {
			if b>>bit&1 == 0 {
				entry.zerosAfter++
				continue
			}
			entry.quotients |= uint64(entry.zerosAfter) << (8 * entry.count)
			entry.count++
			entry.zerosAfter = 0
		}
	}
	table[0].carried = 0xff
	return table
}()

// readQuotientsPortably fills dst with count quotients, of which the first has this many zeros before packed.
func readQuotientsPortably(dst []byte, count int, packed []byte, zeros uint8) (rest []byte, ok bool) {
	filled := 0
	for i, b := range packed {
		entry := &unary[b]
		le.PutUint64(dst[filled:filled+groupValues], entry.quotients)
		dst[filled] += zeros
		zeros = zeros&entry.carried + entry.zerosAfter
		filled += int(entry.count)
		if filled >= count {
			return packed[i+1:], true
		}
	}
	return nil, false
}

// spread has bit i of its index in byte i.
var spread = func() (table [256]uint64) {
	for b := range table {
		for bit := range 8 {
			table[b] |= uint64(b>>bit&1) << (8 * bit)
		}
	}
	return table
}()

// mergePortably turns a row's quotients into its values, from the given group on.
func mergePortably(row, planes []byte, h header, from int) {
	groups := len(row) / groupValues
	centres := uint64(h.centre) * lowBits
	quotientMask := uint64(0xff>>h.width) * lowBits
	distanceMask := uint64(0xff>>h.step) * lowBits
	for i := from; i < groups; i++ {
		group := row[i*groupValues:][:groupValues]
		folded := le.Uint64(group) & quotientMask
		for at := len(planes) - groups + i; at >= 0; at -= groups {
			folded = folded<<1 | spread[planes[at]]
		}
		distances := folded>>1&^topBits ^ folded&lowBits*0xff
		le.PutUint64(group, addBytes(distances&distanceMask<<(h.step&7), centres))
	}
}

// addBytes adds byte by byte, modulo 256. The top bits are left out of the sum, so that no carry reaches the next byte.
func addBytes(a, b uint64) uint64 { return (a&^topBits + b&^topBits) ^ (a^b)&topBits }

func sumOfBytes(group uint64) int {
	const evenBytes, eachPair = 0x00ff00ff00ff00ff, 0x0001000100010001
	return int((group&evenBytes + group>>8&evenBytes) * eachPair >> 48)
}

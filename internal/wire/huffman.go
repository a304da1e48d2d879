package wire

import (
	"math"
	"math/bits"
)

// The parts of DEFLATE (RFC 1951) that a literalReader needs.
const (
	storedBlock  = 0
	fixedBlock   = 1
	dynamicBlock = 2

	endOfBlock      = 256
	maxLiteralCodes = 286
	maxOffsetCodes  = 30
	maxCodeBits     = 15
	// fixedEndBits is the length of the end of a block in the fixed code. All of its bits are zero.
	fixedEndBits = 7

	// These three symbols stand for runs in a list of code lengths.
	repeatLength   = 16
	repeatZero     = 17
	repeatManyZero = 18
)

// lengthCodeOrder is the order in which a block gives the lengths of the code that its other lengths are written in.
var lengthCodeOrder = [...]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// A huffmanCode is a canonical prefix code: shorter codes come first, and those of one length are in the order of their symbols.
type huffmanCode struct {
	// counts says how many codes there are of each length.
	counts [maxCodeBits + 1]uint16
	// symbols is in the order of the codes.
	symbols [maxLiteralCodes]uint16
}

// init takes the length of each symbol's code, which is 0 if it has none. It reports whether the code is complete,
// so that every string of bits begins with exactly one of its codes.
func (h *huffmanCode) init(lengths []uint8) bool {
	clear(h.counts[:])
	for _, length := range lengths {
		if length != 0 {
			h.counts[length]++
		}
	}
	var next [maxCodeBits + 1]uint16
	var placed uint16
	covered := 0
	for length := 1; length <= maxCodeBits; length++ {
		next[length] = placed
		placed += h.counts[length]
		covered += int(h.counts[length]) << (maxCodeBits - length)
	}
	for symbol, length := range lengths {
		if length != 0 {
			h.symbols[next[length]] = uint16(symbol)
			next[length]++
		}
	}
	return covered == 1<<maxCodeBits
}

// decode gives the symbol that the lowest bits of input stand for, and the length of its code. The code must be complete.
func (h *huffmanCode) decode(input uint64) (symbol uint16, length uint) {
	// rank is the place of the bits so far among the strings of their length that no shorter code begins.
	rank := 0
	passed := 0
	for length = 1; ; length++ {
		rank = 2*rank + int(input&1)
		input >>= 1
		count := int(h.counts[length])
		if rank < count {
			return h.symbols[passed+rank], length
		}
		rank -= count
		passed += count
	}
}

const (
	// tableBits is how many bits of input one look-up covers. About twenty of an upload's 7,000 values have longer codes.
	tableBits = 11
	// lookUps of them use at most 55 of the 57 bits that one load gives.
	lookUps = 5
)

// A literalTable says what each string of tableBits begins with. An entry has the length of the code in its low byte,
// and the value in its high byte. An entry of 0 stands for a longer code, or for a symbol that is no value.
type literalTable [1 << tableBits]uint16

// fill makes the table for a complete code. It is doubled for each length, since a code does not care what follows it.
func (t *literalTable) fill(h *huffmanCode) {
	t[0] = 0
	symbols := h.symbols[:]
	var code uint16
	for length := 1; length <= tableBits; length++ {
		half := 1 << (length - 1)
		copy(t[half:2*half], t[:half])
		code *= 2
		for _, symbol := range symbols[:h.counts[length]] {
			if symbol < endOfBlock {
				// A code is sent from its highest bit down, and the input is read from its lowest bit up.
				t[bits.Reverse16(code)>>(16-length)] = symbol<<8 | uint16(length)
			}
			code++
		}
		symbols = symbols[h.counts[length]:]
	}
}

// A literalReader inflates what clients send: a DEFLATE stream whose blocks each have a complete code of their own and
// hold only values, with no references to earlier ones. Blocks that are empty may also be stored or use the fixed code.
//
// It judges nothing. At anything else, valid or not, it gives up, and the general decoder starts from the beginning.
// So all that must hold is that the general decoder takes every stream that this one takes, with the same values.
type literalReader struct {
	input []byte
	// position counts the bits used. Zeros are read beyond the end of the input, and atEnd finds out if any were.
	position uint
	inBlock  bool
	// lastBlock is true once the header of the stream's last block has been read.
	lastBlock bool
	// blocks counts the headers read.
	blocks int

	code  huffmanCode
	table literalTable
	// laneValues is scratch space for readInLanes.
	laneValues [lanes][maxLaneBits]byte
}

// bytesPerBlock bounds how many tables a hostile stream can have filled. Clients begin a block every 32 kB or so.
const (
	bytesPerBlock = 2048
	spareBlocks   = 3
)

func (r *literalReader) reset(input []byte) {
	r.input = input
	r.position = 0
	r.inBlock = false
	r.lastBlock = false
	r.blocks = 0
}

// peek gives at least the next 57 bits.
func (r *literalReader) peek() uint64 {
	rest := r.input[min(r.position/8, uint(len(r.input))):]
	if len(rest) >= 8 {
		return le.Uint64(rest) >> (r.position % 8)
	}
	var padded [8]byte
	copy(padded[:], rest)
	return le.Uint64(padded[:]) >> (r.position % 8)
}

// number reads a number of n bits.
func (r *literalReader) number(n uint) int {
	value := r.peek() & (1<<n - 1)
	r.position += n
	return int(value)
}

// symbol reads one symbol of a complete code.
func (r *literalReader) symbol(h *huffmanCode) uint16 {
	symbol, length := h.decode(r.peek())
	r.position += length
	return symbol
}

// read fills values. It is false if it has given up.
func (r *literalReader) read(values []byte) bool {
	for len(values) > 0 {
		if !r.inBlock {
			if r.lastBlock || !r.beginBlock() {
				return false
			}
			continue
		}
		n := r.readInLanes(values)
		if n == 0 {
			n = r.readUpTo(math.MaxUint, values)
		}
		if n == 0 {
			if r.symbol(&r.code) != endOfBlock {
				return false
			}
			r.inBlock = false
		}
		values = values[n:]
	}
	return true
}

// readUpTo reads the values whose codes begin before the position end, until values is full or the next symbol is no value.
// It returns how many it has read.
func (r *literalReader) readUpTo(end uint, values []byte) (n int) {
	for n < len(values) && r.position < end {
		window, position := r.peek(), r.position
		entry := r.table[window%(1<<tableBits)]
		if entry == 0 {
			symbol, length := r.code.decode(window)
			if symbol >= endOfBlock {
				break
			}
			values[n] = byte(symbol)
			position += length
			n++
		}
		for stop := min(n+lookUps, len(values)); entry != 0 && n < stop && position < end; n++ {
			values[n] = byte(entry >> 8)
			position += uint(uint8(entry))
			window >>= entry % 64
			entry = r.table[window%(1<<tableBits)]
		}
		r.position = position
	}
	return n
}

// atEnd reports whether the stream has no more values, and ends in the last byte of the input.
func (r *literalReader) atEnd() bool {
	for r.inBlock || !r.lastBlock {
		if r.inBlock {
			if r.symbol(&r.code) != endOfBlock {
				return false
			}
			r.inBlock = false
		} else if !r.beginBlock() {
			return false
		}
	}
	return (r.position+7)/8 == uint(len(r.input))
}

// beginBlock reads a block's header, or all of an empty block that has no code of its own. It is false if it has given up.
func (r *literalReader) beginBlock() bool {
	r.blocks++
	if r.blocks > spareBlocks+len(r.input)/bytesPerBlock {
		return false
	}
	r.lastBlock = r.number(1) == 1
	switch r.number(2) {
	case storedBlock:
		const noBytes = 0xffff_0000 // a length of 0, and then its complement
		r.position = (r.position + 7) / 8 * 8
		return r.number(32) == noBytes
	case fixedBlock:
		return r.number(fixedEndBits) == 0
	case dynamicBlock:
		r.inBlock = r.readCode()
		return r.inBlock
	}
	return false
}

// readCode reads the code of a dynamic block. It is false if it has given up.
func (r *literalReader) readCode() bool {
	literalCodes := endOfBlock + 1 + r.number(5)
	offsetCodes := 1 + r.number(5)
	lengthCodes := 4 + r.number(4)
	if literalCodes > maxLiteralCodes || offsetCodes > maxOffsetCodes {
		return false
	}
	var lengthsOfLengths [len(lengthCodeOrder)]uint8
	for _, symbol := range lengthCodeOrder[:lengthCodes] {
		lengthsOfLengths[symbol] = uint8(r.number(3))
	}
	var room [maxLiteralCodes + maxOffsetCodes]uint8
	lengths := room[:literalCodes+offsetCodes]
	if !r.code.init(lengthsOfLengths[:]) || !r.readLengths(lengths) {
		return false
	}
	if !isUnusedOffsetCode(lengths[literalCodes:]) || !r.code.init(lengths[:literalCodes]) {
		return false
	}
	r.table.fill(&r.code)
	return true
}

// readLengths fills lengths, which are written in r.code. It is false if it has given up.
func (r *literalReader) readLengths(lengths []uint8) bool {
	for i := 0; i < len(lengths); {
		var length uint8
		run := 1
		switch symbol := r.symbol(&r.code); symbol {
		case repeatLength:
			if i == 0 {
				return false
			}
			length = lengths[i-1]
			run = 3 + r.number(2)
		case repeatZero:
			run = 3 + r.number(3)
		case repeatManyZero:
			run = 11 + r.number(7)
		default:
			length = uint8(symbol)
		}
		if i+run > len(lengths) {
			return false
		}
		for range run {
			lengths[i] = length
			i++
		}
	}
	return true
}

// isUnusedOffsetCode recognises what encoders write for a block without references: at most two codes, of one bit each.
// The general decoder refuses a block whose code for offsets is invalid, even if the block never uses it.
func isUnusedOffsetCode(lengths []uint8) bool {
	codes := 0
	for _, length := range lengths {
		if length > 1 {
			return false
		}
		codes += int(length)
	}
	return codes <= 2
}

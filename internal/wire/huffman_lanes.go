package wire

import "math/bits"

// Where a code begins is known only once the one before it has been looked up, so a processor that reads them in order
// mostly waits. But a Huffman code corrects itself: a reader that begins at any bit soon falls in step with the true codes.
// So four lanes read four stretches of a block side by side. A lane's values are used only if the lane before it turns out
// to end at the very bit at which it began. They are then exactly what reading in order would have given.
const (
	lanes = 4
	// A lane first skips settlingValues, to fall in step.
	settlingValues = 32
	settlingBits   = settlingValues * maxCodeBits
	// A stretch has room for those, and is worth their cost.
	minStretchBits = 2 * settlingBits
	maxStretchBits = 12_000
	// A lane also reads what the next one has skipped. A code has at least one bit, so this bounds its values too.
	maxLaneBits = maxStretchBits + settlingBits
)

// A lane has read count values between the positions start and position, and is to stop at end.
type lane struct {
	start, position, end uint
	count                int
}

// readInLanes reads the next values of a block, and returns how many. That is 0 if too few are left for the lanes.
// The lanes read no more than four times as many as the first of them, whose values are always right.
func (r *literalReader) readInLanes(values []byte) (n int) {
	const loadBits = 64
	start := r.position
	stretch := min((8*len(r.input)-loadBits-int(start))/lanes, maxStretchBits)
	if stretch < minStretchBits || len(values) < lanes*2*settlingValues {
		return 0
	}
	var all [lanes]lane
	end := start + uint(lanes*stretch)
	for i := lanes - 1; i >= 0; i-- {
		r.position = start + uint(i*stretch)
		if i > 0 {
			r.readUpTo(end, r.laneValues[i][:settlingValues])
		}
		all[i] = lane{start: r.position, position: r.position, end: end}
		end = r.position
	}
	for r.advanceByTable(&all) && r.advanceSlowly(&all) {
	}
	r.position = start
	for i, l := range all {
		if r.position != l.start || l.count > len(values)-n {
			break
		}
		n += copy(values[n:], r.laneValues[i][:l.count])
		r.position = l.position
		n += r.readUpTo(l.end, values[n:])
	}
	return n
}

// advancePortably reads equally many values in each lane. It is false if a lane has come near its end, and true if one
// has come near a symbol that the table lacks.
func (r *literalReader) advancePortably(all *[lanes]lane) bool {
	// A window's top bit is never looked up, and shows afterwards how far the window has been shifted.
	load := func(l *lane) uint64 { return le.Uint64(r.input[l.position/8:])>>(l.position%8) | 1<<63 }
	nearEnd := func(l *lane) bool { return l.position+lookUps*maxCodeBits > l.end }
	advance := func(l *lane, window uint64) {
		l.position += uint(bits.LeadingZeros64(window))
		l.count += lookUps
	}
	for !nearEnd(&all[0]) && !nearEnd(&all[1]) && !nearEnd(&all[2]) && !nearEnd(&all[3]) {
		a, b, c, d := load(&all[0]), load(&all[1]), load(&all[2]), load(&all[3])
		for n := all[0].count; n < all[0].count+lookUps; n++ {
			ofA, ofB := r.table[a%(1<<tableBits)], r.table[b%(1<<tableBits)]
			ofC, ofD := r.table[c%(1<<tableBits)], r.table[d%(1<<tableBits)]
			if ofA == 0 || ofB == 0 || ofC == 0 || ofD == 0 {
				return true
			}
			a, r.laneValues[0][n] = a>>(ofA%64), byte(ofA>>8)
			b, r.laneValues[1][n] = b>>(ofB%64), byte(ofB>>8)
			c, r.laneValues[2][n] = c>>(ofC%64), byte(ofC>>8)
			d, r.laneValues[3][n] = d>>(ofD%64), byte(ofD>>8)
		}
		advance(&all[0], a)
		advance(&all[1], b)
		advance(&all[2], c)
		advance(&all[3], d)
	}
	return false
}

// advanceSlowly takes the lanes past the symbol at which advanceByTable has stopped. It is false if that is no value.
func (r *literalReader) advanceSlowly(all *[lanes]lane) bool {
	for i := range all {
		l := &all[i]
		r.position = l.position
		n := r.readUpTo(l.end, r.laneValues[i][l.count:][:lookUps])
		l.position = r.position
		l.count += n
		if n < lookUps {
			return false
		}
	}
	return true
}

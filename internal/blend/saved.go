package blend

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// The saved form of a Running. Integers are little-endian.
//
//	the settings, as a line of text | base u32 | grouped u8 | uploads u32
//	for each upload: site u32 | seat u8 | record
//	for each voice:  seat u8 | pooled u8 | a byte for each class that says whether it has it | weights | totals, or values
//
// The weights are one row of numbers, and the totals have a row for each class. A row is: shift u8 | width u8 | its numbers,
// each shifted right by so many bits and cut to so many bytes. That about halves what a node must read after a restart.
//
// It names every upload that is in its sums, by digest and with all its weights. So it cannot be stale: Become
// makes the right labels from it whatever has happened since, and whichever shard or cluster it came from.

var errNotSaved = errors.New("the bytes are not sums that were saved under this rule and these settings")

// Append appends its saved form, which has no checksum.
func (r *Running) Append(dst []byte) []byte {
	dst = appendSettings(dst, r.b.shape, r.b.halfLife)
	dst = binary.LittleEndian.AppendUint32(dst, r.b.base)
	dst = appendFlag(dst, r.grouped)
	dst = binary.LittleEndian.AppendUint32(dst, uint32(r.uploads))
	for _, m := range r.members {
		if m.record != nil {
			dst = binary.LittleEndian.AppendUint32(dst, m.site)
			dst = append(dst, byte(m.seat))
			dst = append(dst, m.record...)
		}
	}
	for s, v := range r.b.voices {
		if v != nil {
			dst = v.append(append(dst, byte(s)))
		}
	}
	return dst
}

func (v *voice) append(dst []byte) []byte {
	dst = appendFlag(dst, v.pooled())
	for _, has := range v.classes {
		dst = appendFlag(dst, has)
	}
	for _, row := range v.rows() {
		dst = appendRow(dst, row)
	}
	if !v.pooled() {
		dst = append(dst, v.values...)
	}
	return dst
}

// rows gives the voice's weights, and then its totals for each class if it has any.
func (v *voice) rows() [][]uint64 {
	return slices.AppendSeq([][]uint64{v.weights}, slices.Chunk(v.totals, v.shape.Items))
}

func appendRow(dst []byte, row []uint64) []byte {
	var used uint64
	for _, number := range row {
		used |= number
	}
	shift := bits.TrailingZeros64(used)
	width := (bits.Len64(used>>shift) + 7) / 8
	dst = append(dst, byte(shift), byte(width))
	for _, number := range row {
		dst = binary.LittleEndian.AppendUint64(dst, number>>shift)[:len(dst)+width]
	}
	return dst
}

// parseRow fills a row from the start of b.
func parseRow(row []uint64, b []byte) (rest []byte, err error) {
	const headBytes = 2
	if len(b) < headBytes {
		return nil, errNotSaved
	}
	shift, width := b[0], int(b[1])
	b = b[headBytes:]
	if width > 8 || len(b) < width*len(row) {
		return nil, errNotSaved
	}
	mask := uint64(1)<<(8*width) - 1
	for i := range row {
		// Reading all eight bytes at once is several times quicker, but near the end there are fewer.
		var number [8]byte
		if len(b) >= len(number) {
			number = [8]byte(b)
		} else {
			copy(number[:], b)
		}
		row[i] = binary.LittleEndian.Uint64(number[:]) & mask << shift
		b = b[width:]
	}
	return b, nil
}

func appendFlag(dst []byte, flag bool) []byte {
	if flag {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// ParseRunning is the inverse of Append. It keeps nothing of b.
func ParseRunning(shape wire.Shape, halfLife uint32, b []byte) (*Running, error) {
	const headBytes, placeBytes = 4 + 1 + 4, 4 + 1
	b, sameSettings := bytes.CutPrefix(b, appendSettings(nil, shape, halfLife))
	if !sameSettings || len(b) < headBytes {
		return nil, errNotSaved
	}
	r := NewRunning(shape, halfLife)
	r.b.base = binary.LittleEndian.Uint32(b)
	r.grouped = b[4] != 0
	uploads := binary.LittleEndian.Uint32(b[5:])
	b = b[headBytes:]

	each := placeBytes + recordBytes(shape.Classes)
	for range uploads {
		if len(b) < each || seat(b[4]) >= allClinics {
			return nil, errNotSaved
		}
		m := member{site: binary.LittleEndian.Uint32(b), seat: seat(b[4]), record: bytes.Clone(b[placeBytes:each])}
		r.countInShard(m.record, +1)
		r.place(m)
		b = b[each:]
	}
	for s := range r.seats {
		r.seats[s].changes = 0
	}
	for len(b) > 0 {
		var err error
		if b, err = r.parseVoice(b); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (r *Running) parseVoice(b []byte) (rest []byte, err error) {
	const headBytes = 2
	shape := r.b.shape
	if len(b) < headBytes+shape.Classes || b[0] >= seatCount {
		return nil, errNotSaved
	}
	classes := make(classSet, shape.Classes)
	for c := range classes {
		classes[c] = b[headBytes+c] != 0
	}
	v := newVoice(shape, classes, r.b.base, b[1] != 0)
	r.b.voices[b[0]] = v
	b = b[headBytes+shape.Classes:]
	for _, row := range v.rows() {
		if b, err = parseRow(row, b); err != nil {
			return nil, err
		}
	}
	if v.pooled() {
		return b, nil
	}
	if len(b) < len(v.values) {
		return nil, errNotSaved
	}
	v.valuesAreTrue = true
	return b[copy(v.values, b):], nil
}

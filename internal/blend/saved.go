package blend

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/lanternway/logitx/internal/wire"
)

// The saved form of a Running. Integers are little-endian.
//
//	the settings, as a line of text | base u32 | grouped u8 | uploads u32
//	for each upload: site u32 | seat u8 | record
//	for each voice:  seat u8 | pooled u8 | a byte for each class that says whether it has it | weights u64 | totals u64, or values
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
	for _, row := range [][]uint64{v.weights, v.totals} {
		for _, number := range row {
			dst = binary.LittleEndian.AppendUint64(dst, number)
		}
	}
	if !v.pooled() {
		dst = append(dst, v.values...)
	}
	return dst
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
	for _, row := range [][]uint64{v.weights, v.totals} {
		if len(b) < 8*len(row) {
			return nil, errNotSaved
		}
		for i := range row {
			row[i] = binary.LittleEndian.Uint64(b[8*i:])
		}
		b = b[8*len(row):]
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

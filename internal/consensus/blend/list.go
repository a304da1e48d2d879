package blend

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/wire"
)

// The limits under which the sums fit 64 bits.
const (
	maxUploads   = 1 << 16
	maxDoublings = 8
	maxQuality   = 128
)

// A record is an Upload as plain bytes, so that it can be kept, compared and hashed without following a pointer:
//
//	version u64 | generation u32 | pool | group | digest [32] | positives | quality | scales | offsets
//
// Each of the last four has a byte for each class.
type record []byte

const (
	generationAt = 8
	poolAt       = 12
	groupAt      = 13
	digestAt     = 14
	classesAt    = digestAt + len(wire.Digest{})
)

func recordBytes(classes int) int { return classesAt + 4*classes }

func (r record) version() uint64     { return binary.LittleEndian.Uint64(r) }
func (r record) generation() uint32  { return binary.LittleEndian.Uint32(r[generationAt:]) }
func (r record) digest() wire.Digest { return wire.Digest(r[digestAt:classesAt]) }
func (r record) positives() []byte   { return r.byClass(0) }
func (r record) quality() []byte     { return r.byClass(1) }
func (r record) scales() []byte      { return r.byClass(2) }
func (r record) offsets() []byte     { return r.byClass(3) }

func (r record) byClass(field int) []byte {
	classes := (len(r) - classesAt) / 4
	return r[classesAt+field*classes:][:classes]
}

// decay is that of the record's generation, divided by 2^base.
func (r record) decay(halfLife, base uint32) uint64 {
	factor, doublings := decay(r.generation(), halfLife)
	return uint64(factor) << (doublings - base)
}

// weight is that of the record in a class, or 0 if the upload abstains.
func (r record) weight(class, classes int, decay uint64) uint64 {
	return uint64(wire.Positives(r[classesAt+class])) * uint64(max(r[classesAt+classes+class], 1)) * decay
}

// calibration is that of a class, as a term has it.
func (r record) calibration(class, classes int) (scale uint16, offset int16) {
	return uint16(r[classesAt+2*classes+class]), int16(int8(r[classesAt+3*classes+class]))
}

// scored is false for the identity, which is what a model with no score has.
func (r record) scored() bool {
	classes := len(r.scales())
	return bytes.Count(r.scales(), []byte{wire.IdentityScale}) != classes || bytes.Count(r.offsets(), []byte{0}) != classes
}

// fill makes r the record of u, whose slices have an element for each class.
func (r record) fill(u *Upload) {
	binary.LittleEndian.PutUint64(r, u.Version)
	binary.LittleEndian.PutUint32(r[generationAt:], u.Generation)
	r[poolAt] = u.Pool
	r[groupAt] = u.Group
	copy(r[digestAt:], u.Digest[:])
	copy(r.positives(), u.Positives)
	copy(r.quality(), u.Quality)
	scales := r.scales()
	offsets := r.offsets()
	if u.Calibration == nil || len(u.Calibration.Scale) == 0 {
		for c := range scales {
			scales[c] = wire.IdentityScale
		}
		clear(offsets)
		return
	}
	calibration := u.Calibration.Widened(len(scales))
	copy(scales, calibration.Scale)
	for c, offset := range calibration.Offset {
		offsets[c] = byte(offset)
	}
}

// checkWeights refuses a record whose numbers are outside the ranges that the arithmetic relies on.
func (r record) checkWeights() error {
	positives := r.positives()
	quality, scales := r.quality()[:len(positives)], r.scales()[:len(positives)]
	var weightsBeyond, scalesBeyond int // negative if any is
	for c, code := range positives {
		weightsBeyond |= (wire.MaxPositivesCode - int(code)) | (maxQuality - int(quality[c]))
		scalesBeyond |= (int(scales[c]) - wire.MinScale) | (wire.MaxScale - int(scales[c]))
	}
	if weightsBeyond < 0 {
		return fmt.Errorf("its positives codes %v or quality weights %v are out of range", r.positives(), r.quality())
	}
	if scalesBeyond < 0 {
		return fmt.Errorf("its scales %v are out of range", r.scales())
	}
	return nil
}

// records is a list of records, one after another.
type records struct {
	data []byte
	each int
}

func (l records) len() int        { return len(l.data) / l.each }
func (l records) at(i int) record { return l.data[i*l.each:][:l.each] }

// encode replaces the list with the records of the uploads.
func (l *records) encode(classes int, uploads []Upload) error {
	if len(uploads) > maxUploads {
		return fmt.Errorf("blending %d uploads: the limit is %d", len(uploads), maxUploads)
	}
	l.each = recordBytes(classes)
	l.data = resize(l.data, l.each*len(uploads))
	for i := range uploads {
		u := &uploads[i]
		if err := checkForm(u, classes); err != nil {
			return fmt.Errorf("blending the upload of version %d: %w", u.Version, err)
		}
		l.at(i).fill(u)
	}
	return nil
}

func checkForm(u *Upload, classes int) error {
	if len(u.Positives) != classes || len(u.Quality) != classes {
		return fmt.Errorf("its weights are not for %d classes", classes)
	}
	if c := u.Calibration; c != nil && len(c.Scale) != 0 && (len(c.Scale) > classes || len(c.Offset) != len(c.Scale)) {
		return fmt.Errorf("its calibration is not for %d classes", classes)
	}
	if u.Pool > wire.MaxPools || u.Group >= wire.HospitalGroups {
		return fmt.Errorf("its pool %d or group %d is out of range", u.Pool, u.Group)
	}
	return nil
}

// decay returns a generation's decay as factor * 2^doublings.
func decay(generation, halfLife uint32) (factor, doublings uint32) {
	if halfLife == 0 {
		return 1, 0
	}
	step := 16 * uint64(generation) / uint64(halfLife)
	return decayTable[step%16], uint32(step / 16)
}

// fewestDoublings returns the power of two that can be divided out of every upload's decay.
// It refuses uploads that are so far apart in age that their sums could overflow.
func fewestDoublings(halfLife uint32, uploads []Upload) (uint32, error) {
	if len(uploads) == 0 {
		return 0, nil
	}
	oldest := uint32(math.MaxUint32)
	newest := uint32(0)
	for i := range uploads {
		oldest = min(oldest, uploads[i].Generation)
		newest = max(newest, uploads[i].Generation)
	}
	_, fewest := decay(oldest, halfLife)
	_, most := decay(newest, halfLife)
	if most-fewest > maxDoublings {
		return 0, fmt.Errorf("blending generations %d to %d: more than %d half-lives of %d apart", oldest, newest, maxDoublings, halfLife)
	}
	return fewest, nil
}

// resize returns a slice of length n, which reuses the memory of s if it can. Its elements may have any value.
func resize[T any](s []T, n int) []T {
	return slices.Grow(s[:0], n)[:n]
}

func roundUp(n, multiple int) int { return (n + multiple - 1) / multiple * multiple }

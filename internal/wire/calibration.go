package wire

import (
	"errors"
	"fmt"
	"slices"
)

// CalibrationID names a calibration of one exchange. An id is never given to another calibration, not even after a
// restore or an override, so a client may keep what it has fetched for good. Ids are below 2^53.
type CalibrationID uint64

// Identity is the calibration that changes no value. It is never stored or sent.
const Identity CalibrationID = 0

// The scales that a calibration can have, in sixteenths.
const (
	MinScale      = 2
	IdentityScale = 16
	MaxScale      = 32
)

// MaxCalibrations bounds the ids of one request for calibrations.
const MaxCalibrations = 256

// MediaCalibrations is the binary form of Calibrations.
const MediaCalibrations = "application/vnd.logitx.calibrations"

// Calibration is the map that the consensus applies to one model's values, as docs/reference/consensus.md defines it.
// It is shared between readers and never modified. The zero Calibration is the identity.
type Calibration struct {
	ID CalibrationID
	// Scale is in sixteenths and Offset in eighths of a logit. Each has an element for each class.
	Scale  []uint8
	Offset []int8
}

// Class gives the scale and offset of one class. A nil Calibration is the identity, and so is any in a class that came after its fit.
func (c *Calibration) Class(class int) (scale uint8, offset int8) {
	if c == nil || class >= len(c.Scale) {
		return IdentityScale, 0
	}
	return c.Scale[class], c.Offset[class]
}

// ChangesNothing says whether c maps every value of every class to itself, whatever its id.
func (c *Calibration) ChangesNothing() bool {
	for class := range c.Scale {
		if c.Scale[class] != IdentityScale || c.Offset[class] != 0 {
			return false
		}
	}
	return true
}

// SameMap says whether two calibrations have the same scales and offsets, whatever their ids.
func (c *Calibration) SameMap(other *Calibration) bool {
	return slices.Equal(c.Scale, other.Scale) && slices.Equal(c.Offset, other.Offset)
}

const (
	calibrationsHeaderBytes = 8
	calibrationIDBytes      = 8
)

// AppendCalibrations appends the binary form of calibrations that each have at most so many classes.
func AppendCalibrations(dst []byte, classes int, calibrations []*Calibration) []byte {
	dst = append(dst, Format, 0)
	dst = le.AppendUint16(dst, uint16(classes))
	dst = le.AppendUint32(dst, uint32(len(calibrations)))
	for _, c := range calibrations {
		c = c.Widened(classes)
		dst = le.AppendUint64(dst, uint64(c.ID))
		dst = append(dst, c.Scale...)
		for _, offset := range c.Offset {
			dst = append(dst, byte(offset))
		}
	}
	return dst
}

var errCalibrationsLength = errors.New("the length of a list of calibrations does not match its header")

// ParseCalibrations is the inverse of AppendCalibrations. The result shares no memory with b.
func ParseCalibrations(b []byte) ([]*Calibration, error) {
	if len(b) < calibrationsHeaderBytes {
		return nil, errCalibrationsLength
	}
	if b[0] != Format || b[1] != 0 {
		return nil, fmt.Errorf("calibrations of format % x are unknown to this release", b[:2])
	}
	classes := int(le.Uint16(b[2:]))
	count := int(le.Uint32(b[4:]))
	eachBytes := calibrationIDBytes + 2*classes
	b = b[calibrationsHeaderBytes:]
	if len(b) != count*eachBytes {
		return nil, errCalibrationsLength
	}
	calibrations := make([]*Calibration, 0, count)
	for one := range slices.Chunk(b, eachBytes) {
		c := &Calibration{
			ID:     CalibrationID(le.Uint64(one)),
			Scale:  slices.Clone(one[calibrationIDBytes:][:classes]),
			Offset: make([]int8, classes),
		}
		for class, offset := range one[calibrationIDBytes+classes:] {
			if scale := c.Scale[class]; scale < MinScale || scale > MaxScale {
				return nil, fmt.Errorf("calibration %d has the impossible scale %d", c.ID, scale)
			}
			c.Offset[class] = int8(offset)
		}
		calibrations = append(calibrations, c)
	}
	return calibrations, nil
}

// CalibrationsJSON is the form of calibrations for people and scripts.
type CalibrationsJSON struct {
	Calibrations []CalibrationJSON `json:"calibrations"`
}

// CalibrationJSON is one calibration of a CalibrationsJSON.
type CalibrationJSON struct {
	ID     CalibrationID `json:"id"`
	Scale  []int         `json:"scale"`
	Offset []int8        `json:"offset"`
}

// DescribeCalibrations gives the JSON form.
func DescribeCalibrations(calibrations []*Calibration) CalibrationsJSON {
	described := make([]CalibrationJSON, len(calibrations))
	for i, c := range calibrations {
		described[i] = CalibrationJSON{ID: c.ID, Offset: c.Offset}
		for _, scale := range c.Scale {
			described[i].Scale = append(described[i].Scale, int(scale))
		}
	}
	return CalibrationsJSON{Calibrations: described}
}

// CalibrationsOf gives the ids that a list names, in rising order, once each and without the identity.
func CalibrationsOf(list []Listed) []CalibrationID {
	var ids []CalibrationID
	for i := range list {
		if id := list[i].Calibration; id != Identity {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

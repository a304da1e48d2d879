package prediction

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/lanternway/logitx/internal/base/strictjson"
	"github.com/lanternway/logitx/internal/wire"
)

// Append appends the plain form in which the log and the saved state keep predictions, without the earlier ones: the revision,
// the shift and the number of classes as varints; the positives; the AUROCs in two bytes each; and the values. Decoding
// them from JSON took a tenth of the ledger's time when 634 sites each had a model scored every five seconds.
func (p *Predictions) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, p.Revision)
	b = binary.AppendUvarint(b, uint64(p.ShiftThousandths))
	b = binary.AppendUvarint(b, uint64(len(p.Positives)))
	b = append(b, p.Positives...)
	for _, auroc := range p.AUROCs {
		b = binary.LittleEndian.AppendUint16(b, uint16(auroc))
	}
	return append(b, p.Values...)
}

// ErrMalformed is for bytes that are in neither form.
var ErrMalformed = fmt.Errorf("%w (the predictions are malformed)", strictjson.ErrNotUnderstood)

// Parse is the inverse of Append. The result shares no memory with b.
func Parse(b []byte) (*Predictions, error) {
	var numbers [3]uint64
	if b = readUvarints(plainForm(b), numbers[:]); b == nil {
		return nil, ErrMalformed
	}
	revision, shift, classes := numbers[0], numbers[1], numbers[2]
	const bytesPerClass = 3
	if shift > math.MaxUint32 || classes > uint64(len(b)/bytesPerClass) {
		return nil, ErrMalformed
	}
	p := &Predictions{
		Revision: revision, ShiftThousandths: uint32(shift),
		Positives: slices.Clone(b[:classes]), Values: b[bytesPerClass*classes:],
	}
	for auroc := range slices.Chunk(b[classes:bytesPerClass*classes], 2) {
		p.AUROCs = append(p.AUROCs, AUROC(binary.LittleEndian.Uint16(auroc)))
	}
	return p, nil
}

// Append appends the plain form in which the saved state keeps a sample: its row, revision, calibration, number of classes
// and the bounds' items as varints; the positives; the bounds; and the values.
func (p *EarlierPredictions) Append(b []byte) []byte {
	for _, number := range []uint64{uint64(p.Row), p.Revision, uint64(p.Calibration), uint64(len(p.Positives)), uint64(p.Bounds.Items)} {
		b = binary.AppendUvarint(b, number)
	}
	return append(b, slices.Concat(p.Positives, p.Bounds.Lowest, p.Bounds.Highest, p.Values)...)
}

// LoadEarlier adds a saved sample to predictions that are being loaded, and have at most so many rows. It keeps nothing of b.
func (p *Predictions) LoadEarlier(b []byte, rows uint64) error {
	var numbers [5]uint64
	classes := len(p.Positives)
	if b = readUvarints(plainForm(b), numbers[:]); b == nil || numbers[0] >= rows || numbers[3] != uint64(classes) {
		return ErrMalformed
	}
	// There are the positives, the two bounds, and the values of one item or more.
	if classes == 0 || len(b) < 4*classes || len(b)%classes != 0 {
		return ErrMalformed
	}
	p.Earlier = append(p.Earlier, EarlierPredictions{
		Row: uint32(numbers[0]), Revision: numbers[1], Calibration: wire.CalibrationID(numbers[2]),
		Positives: b[:classes], Bounds: Bounds{int(numbers[4]), b[classes : 2*classes], b[2*classes : 3*classes]}, Values: b[3*classes:],
	})
	slices.SortFunc(p.Earlier, NewerFirst)
	return nil
}

// readUvarints fills numbers, and returns the rest of b. That is nil if b is malformed.
func readUvarints(b []byte, numbers []uint64) []byte {
	for i := range numbers {
		number, size := binary.Uvarint(b)
		if size <= 0 {
			return nil
		}
		numbers[i], b = number, b[size:]
	}
	return b
}

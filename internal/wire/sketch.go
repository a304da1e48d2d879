package wire

import (
	"crypto/sha256"
	"strconv"
)

// SketchedLabels is the form of a version whose labels are a sketch. Nobody gets it without asking.
//
// A node cannot send labels as a difference, since it has forgotten the ones that a clinic fetched hours ago. So it
// sends sums over the new ones: an invertible Bloom lookup table. The clinic subtracts the same sums over its own, and
// reads off the few values that differ. docs/reference/api.md has the definition.
const SketchedLabels LabelForm = 3

const (
	sketchTables       = 3
	sketchDigestBytes  = 8
	sketchBytesPerCell = 3 * sketchTables
)

// ParseSketch gives the number of cells in each table, or 0 if no sketch is asked for.
func ParseSketch(text string, form LabelForm, shape Shape) (int, error) {
	if text == "" {
		return 0, nil
	}
	most := shape.Values() / sketchBytesPerCell // any larger is no smaller than the labels
	cells, err := strconv.Atoi(text)
	if err != nil || cells < 1 || cells > most || form != CompactLabels {
		return 0, Refuse(Malformed, "sketch=%.40q; it needs labels=compact, and a number of cells from 1 to %d", text, most)
	}
	return cells, nil
}

// SketchBytes is the memory that Sketch needs.
func SketchBytes(shape Shape, cells int) int {
	return min(cells, 1)*shape.Values() + 3*cells*sketchBytesPerCell
}

// Sketch gives the version with a sketch in place of its compact labels, unless cells is 0. It leaves v as it is.
func (v *Version) Sketch(cells int) *Version {
	if cells == 0 {
		return v
	}
	values := make([]byte, v.Shape.Values())
	if refusal := Unpack(values, v.Labels, v.Shape.Classes); refusal != nil {
		panic("a node cannot unpack the labels that it has packed: " + refusal.Detail)
	}
	sketched := *v
	sketched.Form = SketchedLabels
	sketched.Labels = sketchOf(values, cells)
	return &sketched
}

func sketchOf(values []byte, cells int) []byte {
	sums := make([]uint32, sketchTables*cells)
	for i, value := range values {
		seed := uint64(i) * (sketchTables + 1)
		term := uint32(int8(value)) * (scramble(seed+sketchTables) | 1)
		for table := range sketchTables {
			sums[table*cells+int(scramble(seed+uint64(table))%uint32(cells))] += term
		}
	}
	digest := sha256.Sum256(values)
	sketch := digest[:sketchDigestBytes:sketchDigestBytes]
	for _, sum := range sums {
		sketch = append(sketch, byte(sum), byte(sum>>8), byte(sum>>16))
	}
	return sketch
}

// scramble is the low half of output n of SplitMix64, counted from 0.
func scramble(n uint64) uint32 {
	z := (n + 1) * 0x9e3779b97f4a7c15
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return uint32(z ^ z>>31)
}

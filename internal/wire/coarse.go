package wire

import "math"

// strides gives, for each step between logits that a reader may ask for, how many of a value's units make it.
var strides = map[string]int{"0.125": 1, "0.25": 2, "0.5": 4, "1": 8}

// ParseStep gives the stride of the step that a request names. A request that names none has the finest.
func ParseStep(step string, form LabelForm) (stride int, err error) {
	if step == "" {
		return 1, nil
	}
	stride, known := strides[step]
	if !known || form != CompactLabels {
		return 0, Refuse(Malformed, "step=%.40q; use 0.125, 0.25, 0.5 or 1, and only with labels=compact", step)
	}
	return stride, nil
}

// CoarsenBytes is the memory that Coarsen needs: the values, a centred copy of them, and their packed form.
func CoarsenBytes(shape Shape, stride int) int {
	if stride == 1 {
		return 0
	}
	return 3 * shape.Values()
}

// Coarsen gives the version with its compact labels rounded to multiples of stride, which pack into fewer bits.
// It leaves v as it is, since other readers share its labels.
func (v *Version) Coarsen(stride int) *Version {
	if stride == 1 {
		return v
	}
	values := make([]byte, v.Shape.Values())
	if refusal := Unpack(values, v.Labels, v.Shape.Classes); refusal != nil {
		panic("a node cannot unpack the labels that it has packed: " + refusal.Detail)
	}
	// The values are already rounded, so a quarter of them are ties at a stride of 4. Rounding those all one way
	// would bias the labels, and sites would learn the bias and send it back.
	var rounded [256]byte
	highest := math.MaxInt8 / stride
	for value := range rounded {
		steps := int(math.RoundToEven(float64(int8(value)) / float64(stride)))
		rounded[value] = byte(min(steps, highest) * stride)
	}
	for i, value := range values {
		values[i] = rounded[value]
	}
	coarse := *v
	coarse.Labels = appendPacked(nil, values, v.Shape.Classes, stride)
	return &coarse
}

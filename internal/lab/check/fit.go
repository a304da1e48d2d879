package check

import (
	"bytes"
	"math"

	"github.com/lanternway/logitx/internal/wire"
)

// The constants of "Calibration and loss" in docs/consensus.md.
const (
	lowestScale, identityScale, highestScale = 2, 16, 32
	scalePenalty                             = 2560
	fewestCases                              = 5
)

// softplus is L, indexed by the value's byte.
var softplus = func() (l [256]int64) {
	for b := range l {
		l[b] = int64(math.Floor(65536*math.Log1p(math.Exp(float64(int8(b))/8)) + 0.5))
	}
	return l
}()

func identityMap(classes int) []byte {
	return append(bytes.Repeat([]byte{identityScale}, classes), make([]byte, classes)...)
}

// cases counts the validation items of one class for which a model gave one value.
type cases struct {
	value         int8
	all, positive int64
}

// fit gives the scales and then the offsets of a model's calibration.
func fit(predictions wire.Content, truth []byte, shape wire.Shape) []byte {
	calibration := identityMap(shape.Classes)
	for c, code := range predictions.Positives(shape.Classes) {
		labels := truth[c*shape.Items:][:shape.Items]
		positives := bytes.Count(labels, []byte{1})
		if code == 0 || positives < fewestCases || shape.Items-positives < fewestCases {
			continue
		}
		scale, offset := fitClass(histogram(predictions.Values(shape.Classes)[c*shape.Items:], labels))
		calibration[c] = byte(scale)
		calibration[shape.Classes+c] = byte(offset)
	}
	return calibration
}

func histogram(values, labels []byte) (used []cases) {
	var byValue [256]cases
	for i, label := range labels {
		byValue[values[i]].all++
		byValue[values[i]].positive += int64(label)
	}
	for value, n := range byValue {
		if n.all > 0 {
			n.value = int8(value)
			used = append(used, n)
		}
	}
	return used
}

// fitClass tries every pair, in the order that settles ties as documented.
func fitClass(histogram []cases) (bestScale, bestOffset int) {
	least := int64(math.MaxInt64)
	for scale := lowestScale; scale <= highestScale; scale++ {
		for offset := math.MinInt8; offset <= math.MaxInt8; offset++ {
			cost := int64(scalePenalty * (scale - identityScale) * (scale - identityScale))
			for _, n := range histogram {
				y := calibrate(n.value, scale, offset)
				cost += n.all*softplus[byte(y)] - 8192*int64(y)*n.positive
			}
			if cost < least {
				least = cost
				bestScale, bestOffset = scale, offset
			}
		}
	}
	return bestScale, bestOffset
}

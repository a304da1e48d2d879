package prediction

import "math"

// extremesPlainly gives the lowest and the highest of some signed bytes.
func extremesPlainly(values []byte) (lowest, highest int8) {
	lowest, highest = math.MaxInt8, math.MinInt8
	for _, value := range values {
		lowest, highest = min(lowest, int8(value)), max(highest, int8(value))
	}
	return lowest, highest
}

package rule

import (
	"slices"
	"testing"
)

func TestTheWorkedExample(t *testing.T) {
	receipt := func(pool, group int, positivesCode, quality, scale byte, offset, first, second int8) Receipt {
		return Receipt{Pool: pool, Group: group, Positives: []byte{positivesCode}, Quality: []byte{quality},
			Calibration: Calibration{scale, byte(offset)}, Values: []byte{byte(first), byte(second)}}
	}
	list := []Receipt{
		receipt(0, 0, 5, 32, 16, 0, -16, 8),
		receipt(0, 1, 7, 64, 8, -20, 0, 63),
		receipt(0, 2, 7, 8, 16, 0, 40, -40),
		receipt(1, 0, 4, 16, 16, 0, -8, 0),
		receipt(1, 0, 3, 0, 16, 0, -24, 16),
	}
	if got := Labels(list, 1, 2, 0)[0]; !slices.Equal(got, []int{5918, 51690}) {
		t.Errorf("the labels are %v", got)
	}
}

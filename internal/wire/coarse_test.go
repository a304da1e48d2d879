package wire

import (
	"math/rand/v2"
	"testing"
)

func TestCoarseLabelsAreCloseUnbiasedAndTwoBitsSmaller(t *testing.T) {
	shape, random := Shape{Classes: 14, Items: 500}, rand.New(rand.NewPCG(1, 2))
	values := make([]byte, shape.Values())
	for i := range values {
		values[i] = byte(int8(random.NormFloat64()*10 - float64(3*(i/shape.Items))))
	}
	values[0], values[1] = 127, 128 // the highest and the lowest
	fine := &Version{Shape: shape, Form: CompactLabels, Labels: AppendPacked(nil, values, shape.Classes)}
	coarse := fine.Coarsen(4)
	rounded := make([]byte, len(values))
	if refusal := Unpack(rounded, coarse.Labels, shape.Classes); refusal != nil {
		t.Fatal(refusal)
	}
	if rounded[0] != 124 || rounded[1] != 128 {
		t.Errorf("the extremes became %d and %d", int8(rounded[0]), int8(rounded[1]))
	}
	bias := 0
	for i := 2; i < len(values); i++ {
		moved := int(int8(rounded[i])) - int(int8(values[i]))
		if rounded[i]%4 != 0 || moved < -2 || moved > 2 {
			t.Fatalf("%d became %d", int8(values[i]), int8(rounded[i]))
		}
		bias += moved
	}
	if limit := len(values) / 20; bias < -limit || bias > limit {
		t.Errorf("%d values moved by %d in all", len(values), bias)
	}
	if saved := 8 * float64(len(fine.Labels)-len(coarse.Labels)) / float64(len(values)); saved < 1.9 {
		t.Errorf("the coarse step saved %.2f bits a value", saved)
	}
}

package blend

import (
	"math"
	"slices"
	"testing"
)

// The other tests run the fastest kernels that this processor has. This one runs those of older processors.
func TestKernelsOfOlderProcessors(t *testing.T) {
	hadAVX512 := hasAVX512
	hadAVX2 := hasAVX2
	t.Cleanup(func() {
		hasAVX512 = hadAVX512
		hasAVX2 = hadAVX2
	})
	hasAVX512 = false
	for name, useAVX2 := range map[string]bool{"AVX2": hadAVX2, "portable": false} {
		hasAVX2 = useAVX2
		t.Run(name, func(t *testing.T) {
			TestKernelsAgreeWithTheirPortableTwins(t)
			TestDivisionIsExactAtEveryBoundary(t)
			TestCalibrateFollowsItsFormula(t)
			TestCompactIsTheNearestValue(t)
			TestVoteAgreesWithTheNumPyPrototype(t)
		})
	}
}

// The AVX2 kernel has only part of the table, and works out the rest. So every value is tried, in every place of a register.
func TestAccumulatingWithAVX2IsExactForEveryValue(t *testing.T) {
	if !hasAVX2 {
		t.Skip("this processor has no AVX2")
	}
	values := make([]byte, 256)
	for first := range values {
		for i := range values {
			values[i] = byte(first + i)
		}
		for _, weight := range []uint64{1, math.MaxUint32, 1 << 32, 1<<48 - 1, 0x0123_4567_89ab_cdef, math.MaxUint64} {
			got := slices.Repeat([]uint64{math.MaxUint64 / 3}, len(values))
			want := slices.Clone(got)
			accumulateAVX2(got, values, weight, &lowerSigmoid)
			accumulatePortably(want, values, weight)
			if !slices.Equal(got, want) {
				t.Fatalf("with the weight %d and the values from %d on, the totals are %v, want %v", weight, first, got, want)
			}
		}
	}
}

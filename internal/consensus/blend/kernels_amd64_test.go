package blend

import (
	"math"
	"slices"
	"testing"
)

var olderProcessors = []string{"Skylake", "AVX2", "portable"}

// useKernelsOf takes away the instructions that an older processor lacks, until the test ends.
func useKernelsOf(t testing.TB, processor string) {
	hadIFMA, hadAVX512, hadAVX2 := hasIFMA, hasAVX512, hasAVX2
	t.Cleanup(func() { hasIFMA, hasAVX512, hasAVX2 = hadIFMA, hadAVX512, hadAVX2 })
	hasIFMA = false
	hasAVX512 = hasAVX512 && processor == "Skylake"
	hasAVX2 = hasAVX2 && processor != "portable"
}

// The other tests run the fastest kernels that this processor has. This one runs those of older processors.
func TestKernelsOfOlderProcessors(t *testing.T) {
	for _, processor := range olderProcessors {
		t.Run(processor, func(t *testing.T) {
			useKernelsOf(t, processor)
			TestNoBitThatFlipsInKeptTotalsGivesWrongLabelsInLaterVersions(t)
			TestKernelsAgreeWithTheirPortableTwins(t)
			TestAddingManyTermsAgreesWithThePortableKernels(t)
			TestDivisionIsExactAtEveryBoundary(t)
			TestCalibrateFollowsItsFormula(t)
			TestCompactIsTheNearestValue(t)
			TestVoteAgreesWithTheNumPyPrototype(t)
		})
	}
}

func BenchmarkReadWithAVX2(b *testing.B) {
	useKernelsOf(b, "AVX2")
	BenchmarkRead(b)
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

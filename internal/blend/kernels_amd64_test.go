package blend

import "testing"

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

package multisha

import "testing"

func TestSumsAlsoMatchWithOnlyOneKindOfLanes(t *testing.T) {
	for _, has := range []*bool{&hasLanes, &hasPairs} {
		had := *has
		*has = false
		TestMixedLengthsMatchTheStandardLibrary(t)
		*has = had
	}
}

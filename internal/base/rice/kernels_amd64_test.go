package rice

import "testing"

func TestDecodingAlsoAgreesWithoutAVX512(t *testing.T) {
	defer func(had bool) { hasVBMI2 = had }(hasVBMI2)
	hasVBMI2 = false
	TestRowsOfEveryKindComeBack(t)
	TestExactlyTheCanonicalRowsAreTaken(t)
}

package wire

import "testing"

func TestUnpackingWithoutTheKernels(t *testing.T) {
	defer func(had bool) { hasKernels = had }(hasKernels)
	hasKernels = false
	t.Run("lanes", TestDecodersAgreeOnStreamsThatAreLongEnoughForLanes)
	t.Run("clients", TestWhatClientsSendIsReadTheQuickWay)
}

package quality

import (
	"testing"

	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/test/knownbug"
)

func TestAnHonestShiftedModelIsNotMutedBeforeItsFirstScore(t *testing.T) {
	if knownbug.Expect(t, "L-14", "[h-unscored/class0 h-unscored/class1 h-unscored/class2] are muted") {
		return
	}
	n := auditedNetwork(t)
	shifted := qualitytest.Shifted(n.Honest(9, 0.6), 3)
	n.publish("h-scored", shifted)
	n.inherit("h-unscored", shifted)
	n.wantMuted()
}

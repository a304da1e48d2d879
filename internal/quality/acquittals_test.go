package quality

import (
	"fmt"
	"testing"

	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/knownbug"
	"github.com/lanternway/logitx/internal/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

func TestAWarningStaysWhenTheSameFaultyValuesAreSentAgain(t *testing.T) {
	if knownbug.Expect(t, "LIAR-2", "the warning has gone") {
		return
	}
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	lie := qualitytest.OnShards(honest, n.InFirstClass(n.Shuffled(honest), honest))
	n.publish("hospital", lie)
	n.want(warnings{"hospital": disagrees})
	n.publish("hospital", lie) // the same bytes, as revision 2
	n.score("hospital", lie)   // before the next look
	n.wait(idleInterval + promised)
	if got := n.warnings(); len(got["hospital"]) == 0 {
		t.Errorf("the warning has gone, with every faulty value live: %v", got)
	}
}

func TestALateScoreDoesNotClearUploadsThatKeepAnInheritedWeight(t *testing.T) {
	n := newNetwork(t, usualTask())
	n.publishHonest(5, 0)
	honest := n.Honest(50, 0.6)
	lie := n.InFirstClass(qualitytest.Inverted(honest), honest)
	n.score("hospital", honest)
	n.inherit("hospital", lie)
	n.wait(promised)
	earned := n.warnings()["hospital"]
	if len(earned) == 0 {
		t.Fatal("the set-up is wrong: the liar was never named")
	}
	n.revisions["hospital"]--
	n.score("hospital", lie)
	n.wait(idleInterval)
	if len(n.warnings()["hospital"]) == 0 {
		t.Errorf("%v has gone, and the inverted uploads keep the weights of the honest score", earned)
	}
}

func TestAnHonestHospitalIsClearedWhenThePeersAtFaultAreWithdrawn(t *testing.T) {
	for _, models := range []int{1, 2} {
		t.Run(fmt.Sprint(models, " models"), func(t *testing.T) {
			n := newNetwork(t, withoutValidation())
			n.publishHonest(1, 8)
			for i := range uint64(2) {
				n.publish(fmt.Sprint("h-shifted", i), qualitytest.Shifted(n.Honest(20+i, 0.6), 3))
			}
			for range models {
				n.publish("h0", n.Honest(0, 0.5))
				n.wait(promised)
			}
			if len(n.warnings()["h0"]) == 0 {
				t.Fatal("the set-up is wrong: ", n.warnings())
			}
			for i := range 2 {
				n.administer(exchange.Act{Amend: &exchange.Amend{Role: wire.RoleSite, Name: fmt.Sprint("h-shifted", i), Amendment: wire.Amendment{Withdraw: new(true)}}})
			}
			n.wait(2 * idleInterval)
			n.want(warnings{})
		})
	}
}

package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/ledger/replica"
)

// The leader that the node hears at its start has lost its majority, and can let nobody in.
func TestANodeThatWillNeedAVouchNeverSaysThatItNeedsNone(t *testing.T) {
	eachSeed(t, 3, ms, func(w *world, _ *node, followers []*node) {
		waiting, dead := followers[0], followers[1]
		dead.powerCut()
		w.rebootAll([]*node{waiting})
		var answer error
		w.runUntil(10*time.Second, func() bool {
			if waiting.process == nil {
				return false
			}
			_, _, answer = waiting.process.replica.PlanVouch()
			return !errors.Is(answer, replica.ErrTooEarly)
		})
		if answer != nil {
			w.stuck("an operator who asks at once is told: " + answer.Error())
		}
	})
}

package simulation

import (
	"testing"
	"time"
)

func TestAnswersResumeInTimeAfterARebootWithAQuickReplay(t *testing.T) {
	rebootBesideADeadNode(t, 0)
}

func TestAnswersResumeInTimeAfterARebootWithASlowReplay(t *testing.T) {
	if testing.Short() {
		t.Skip("slow")
	}
	rebootBesideADeadNode(t, 200*ms)
}

func rebootBesideADeadNode(t *testing.T, replayTime time.Duration) {
	eachSeed(t, 3, ms, func(w *world, healthy *node, others []*node) {
		rebooting := others[0]
		others[1].kill()
		w.run(5 * time.Second)
		rebooting.replayTime = replayTime
		w.rebootCleanly(0, rebooting)
		w.awaitAnswers(3*time.Second, healthy, rebooting)
	})
}

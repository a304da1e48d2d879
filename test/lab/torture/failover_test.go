package torture

import (
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// leaderFaults are the plain ways to lose a leader. After each, every site must have receipts again within gapLimit.
var leaderFaults = []cluster.Kind{cluster.Kill, cluster.Pause, cluster.Isolate}

// leaderIsLost keeps the leader away for twice the limit, so that only an election can end the wait in time.
func leaderIsLost(nodes int, how cluster.Kind) Schedule {
	s := threeNodes(cluster.Fault{At: 2 * time.Second, For: 2 * gapLimit, Do: how, Target: cluster.Leader})
	s.Workload.Cluster.Nodes = nodes
	return s
}

func TestVirtualReceiptsResumeWithoutTheLeader(t *testing.T) {
	t.Parallel()
	for _, how := range leaderFaults {
		t.Run(string(how), func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, func(t *testing.T) { playInTime(t, leaderIsLost(3, how), noSymptom) })
		})
	}
}

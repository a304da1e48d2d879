package torture

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/virtual"
)

// leaderFaults are the plain ways to lose a leader. After each, every site must have receipts again within gapLimit.
var leaderFaults = []cluster.Kind{cluster.Kill, cluster.Pause, cluster.Isolate}

// briefly has the sites and readers of threeNodes, at their rates, on a small exchange and for only so long.
// That takes a fraction of the processor time.
func briefly(duration time.Duration, faults ...cluster.Fault) Schedule {
	s := threeNodes(faults...)
	s.Workload.Duration = duration
	s.Workload.Events = nil
	x := &s.Workload.Exchange
	x.Shards = 60
	x.ItemsPerShard = 100
	x.Prefill = 2
	x.ValidationItems = 0
	return s
}

// loseTheLeader keeps the leader away for longer than the limit, so that only an election can end the wait in time.
func loseTheLeader(t *testing.T, nodes int, how cluster.Kind) {
	s := briefly(7*time.Second, cluster.Fault{At: time.Second, For: 5 * time.Second, Do: how, Target: cluster.Leader})
	s.Workload.Cluster.Nodes = nodes
	playInTime(t, s, noSymptom)
}

func TestVirtualReceiptsResumeWithoutTheLeader(t *testing.T) {
	t.Parallel()
	for _, how := range leaderFaults {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s-of-%d", how, nodes), func(t *testing.T) {
				t.Parallel()
				virtual.Test(t, func(t *testing.T) { loseTheLeader(t, nodes, how) })
			})
		}
	}
}

func TestReceiptsResumeWithoutTheLeadersProcess(t *testing.T) {
	t.Parallel()
	for _, how := range leaderFaults {
		t.Run(string(how), func(t *testing.T) { loseTheLeader(t, 3, how) })
	}
}

package torture

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/test/lab/cluster"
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

// lossOfTheLeader keeps the leader away for longer than the limit, so that only an election can end the wait in time.
func lossOfTheLeader(nodes int, how cluster.Kind) Schedule {
	s := briefly(7*time.Second, cluster.Fault{At: time.Second, For: 5 * time.Second, Do: how, Target: cluster.Leader})
	s.Workload.Cluster.Nodes = nodes
	return s
}

func TestVirtualReceiptsResumeWithoutTheLeader(t *testing.T) {
	t.Parallel()
	for _, how := range leaderFaults {
		for _, nodes := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s-of-%d", how, nodes), func(t *testing.T) {
				playVirtually(t, lossOfTheLeader(nodes, how))
			})
		}
	}
}

func TestReceiptsResumeWithoutTheLeadersProcess(t *testing.T) {
	t.Parallel()
	for _, how := range leaderFaults {
		t.Run(string(how), func(t *testing.T) { playInTime(t, lossOfTheLeader(3, how), noSymptom) })
	}
}

func TestVirtualReceiptsGoOnWhileEachLeaderIsPausedAgainAndAgain(t *testing.T) {
	var pauses []cluster.Fault
	for at, i := time.Second, 0; at < 13*time.Second; i++ {
		pause := 400*time.Millisecond + time.Duration(i%5)*100*time.Millisecond
		pauses = append(pauses, cluster.Fault{At: at, For: pause, Do: cluster.Pause, Target: cluster.Leader})
		at += pause + 20*time.Millisecond
	}
	playVirtually(t, threeNodes(pauses...))
}

// These pauses are all too short for an election.
func TestVirtualReceiptsGoOnWhileTheLeaderStutters(t *testing.T) {
	var pauses []time.Duration
	for i := range 20 {
		pauses = append(pauses, 400*time.Millisecond+time.Duration(i%5)*60*time.Millisecond)
	}
	s := threeNodes()
	s.script = stutter(pauses)
	playVirtually(t, s)
}

// stutter pauses the first leader again and again, whether or not it keeps the lead.
func stutter(pauses []time.Duration) (script func(*stage)) {
	return func(s *stage) {
		pace.Sleep(s.ctx, time.Second)
		target := cluster.Leader
		for _, pause := range pauses {
			end := s.begin(cluster.Fault{Do: cluster.Pause, Target: target})
			pace.Sleep(s.ctx, pause)
			end()
			if len(s.spans) == 0 {
				return // the pause has failed, which the stage reports
			}
			target = strconv.Itoa(s.spans[0].Nodes[0])
			pace.Sleep(s.ctx, 20*time.Millisecond)
		}
	}
}

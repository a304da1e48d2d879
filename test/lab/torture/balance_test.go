package torture

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/history"
	"github.com/lanternway/logitx/test/lab/workload"
)

// lightlyForLong has four nodes, of which node1 and node4 share a zone. Its load is light, since a move comes only after a minute.
func lightlyForLong(duration time.Duration, script func(*stage)) Schedule {
	s := briefly(duration)
	s.script = script
	s.KeepLogBytes = 0
	s.Workload.Cluster = workload.Cluster{Nodes: 4, Zones: zoneCount}
	x := &s.Workload.Exchange
	x.Generation, x.StalenessBound, x.Horizon = time.Minute, 16, 0 // so that what was uploaded first is still needed in the end
	uniform := workload.Pick{Order: workload.Uniform}
	s.Workload.Sites = []workload.Sites{{Name: "steady", Count: 5, Rate: 2, Pick: uniform, Resend: 0.1}}
	s.Workload.Readers = []workload.Readers{{Count: 1, Rate: 5, Pick: uniform}}
	return s
}

// expectOfNode1 leaves the leader its minute, and then waits for a status.
func (s *stage) expectOfNode1(what string, want func(wire.Status, wire.NodeStatus) bool) {
	time.Sleep(55 * time.Second)
	s.expect(what, func(ctx context.Context) error {
		return s.awaitStatus(func(status wire.Status) bool {
			at := slices.IndexFunc(status.Nodes, func(n wire.NodeStatus) bool { return n.Name == "node1" })
			if at >= 0 && want(status, status.Nodes[at]) {
				return true
			}
			time.Sleep(time.Second)
			return false
		})(ctx)
	})
}

func TestVirtualZoneMakesUpForADeadVoterAndTakesItBack(t *testing.T) {
	playVirtually(t, lightlyForLong(170*time.Second, func(s *stage) {
		time.Sleep(2 * time.Second)
		began := time.Now()
		restart := s.begin(cluster.Fault{Do: cluster.PowerCut}, 1)
		s.expectOfNode1("the zone makes up for node1", func(status wire.Status, node1 wire.NodeStatus) bool {
			return status.Survives == 1 && node1.Share == 0 && !node1.Voter
		})
		if waited := time.Since(began); waited < time.Minute {
			s.fail(fmt.Errorf("the zone gave node1 only %v to restart", waited))
		}
		s.note(history.Membership, time.Now(), 4) // the record does not show that its vote counts from now on
		s.wipeZone(1)                             // node2 is readmitted only if node4 votes
		restart()
		s.expectOfNode1("node1 gets its share back", func(status wire.Status, node1 wire.NodeStatus) bool {
			return status.Healthy && node1.Share == 0.5
		})
	}))
}

// Until a partition has been taken over, its old owner has the zone's copy. So a move must not make the cluster look exposed.
func TestVirtualClusterSaysThatItSurvivesAZoneWhilePartitionsAreBeingCopied(t *testing.T) {
	s := lightlyForLong(15*time.Second, func(s *stage) {
		s.change(4, func(ctx context.Context, admin *client.Client) error { return admin.RemoveNode(ctx, "node4") })
		time.Sleep(noticeTime) // by which a missing payload is overdue
		s.expect("status claims a zone while node1 copies", s.awaitStatus(func(status wire.Status) bool {
			return status.Survives == 1 && status.Nodes[0].MissingPayloads > 100
		}))
		s.mustClaim(stops, []int{1, 2, 0})
		s.remove(4)
	})
	s.Workload.Cluster.Link = workload.Link{Kbit: 8000}
	x := &s.Workload.Exchange
	x.Shards, x.ItemsPerShard, x.Prefill = 240, 500, 20
	playVirtually(t, s)
}

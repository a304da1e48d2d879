package torture

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/lab/bench"
	"github.com/lanternway/logitx/internal/lab/cluster"
	"github.com/lanternway/logitx/internal/pace"
	"github.com/lanternway/logitx/internal/wire"
)

func TestReceiptsGoOnThroughARebootBesideANarrowLink(t *testing.T) {
	t.Parallel()
	playInTime(t, threeNodes(
		cluster.Fault{At: time.Second, For: 12 * time.Second, Do: cluster.Throttle, Target: "3", Kbit: 1000},
		cluster.Fault{At: 5 * time.Second, For: 200 * time.Millisecond, Do: cluster.CleanReboot, Target: "1"},
	))
}

// Beside a dead node, one that has rebooted is sound again within about a second.
func TestANodeReturnsInTimeBesideANarrowLink(t *testing.T) {
	t.Parallel()
	w := threeNodes().Workload
	w.Cluster.Nodes = 5
	var took time.Duration
	faults := func(ctx context.Context, c *cluster.Cluster, _ time.Time) ([]cluster.Span, error) {
		narrow, err := c.Begin(ctx, cluster.Fault{Do: cluster.Throttle, Target: "5", Kbit: 1000})
		if err != nil {
			return nil, err
		}
		pace.Sleep(ctx, 5*time.Second)
		reboot, err := c.Begin(ctx, cluster.Fault{Do: cluster.CleanReboot, Target: "4"})
		if err != nil {
			return nil, err
		}
		err = reboot.End()
		began := time.Now()
		err = errors.Join(err, c.WaitNode(ctx, 4, func(n wire.NodeStatus) bool { return n.State == wire.NodeSound }))
		took = time.Since(began)
		return nil, errors.Join(err, narrow.End())
	}
	r, err := bench.Run(t.Context(), w, bench.Options{Faults: faults, Configure: func(o *cluster.Options) { o.AllFaults = true }})
	if err != nil {
		t.Fatal(err)
	}
	judgeLimits(t, r.Violations)
	if took > gapLimit {
		t.Fatalf("%s: the node was sound after %v", missedLimit, took)
	}
}

package torture

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/bench"
	"github.com/lanternway/logitx/test/lab/cluster"
	"github.com/lanternway/logitx/test/lab/virtual"
)

func TestVirtualReceiptsGoOnThroughARebootBesideANarrowLink(t *testing.T) {
	playVirtually(t, threeNodes(
		cluster.Fault{At: time.Second, For: 12 * time.Second, Do: cluster.Throttle, Target: "3", Kbit: 1000},
		cluster.Fault{At: 5 * time.Second, For: 200 * time.Millisecond, Do: cluster.CleanReboot, Target: "1"},
	))
}

// Beside a dead node, one that has rebooted is healthy again within about a second.
func TestVirtualNodeReturnsInTimeBesideANarrowLink(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		returnsInTime(t, 5, cluster.Fault{Do: cluster.Throttle, Target: "5", Kbit: 1000})
	})
}

func TestVirtualNodeCatchesUpInTimeOnceItsNarrowLinkHasHealed(t *testing.T) {
	t.Parallel()
	virtual.Test(t, func(t *testing.T) {
		healthyInTime(t, 3, func(ctx context.Context, c *cluster.Cluster) (node int, end func() error, err error) {
			narrow, err := c.Begin(ctx, cluster.Fault{Do: cluster.Throttle, Target: "3", Kbit: 1000})
			if err != nil {
				return 0, nil, err
			}
			pace.Sleep(ctx, 10*time.Second)
			return 3, func() error { return nil }, narrow.End()
		})
	})
}

func TestANodeReturnsInTimeBesideAStarvedOne(t *testing.T) {
	returnsInTime(t, 3, cluster.Fault{Do: cluster.Starve, Target: "3", Cores: 0.03})
}

// returnsInTime reboots the last node but one, while a fault slows the last.
func returnsInTime(t *testing.T, nodes int, slowing cluster.Fault) {
	healthyInTime(t, nodes, func(ctx context.Context, c *cluster.Cluster) (node int, end func() error, err error) {
		slow, err := c.Begin(ctx, slowing)
		if err != nil {
			return 0, nil, err
		}
		pace.Sleep(ctx, 5*time.Second)
		reboot, err := c.Begin(ctx, cluster.Fault{Do: cluster.CleanReboot, Target: strconv.Itoa(nodes - 1)})
		if err != nil {
			return 0, nil, err
		}
		return nodes - 1, slow.End, reboot.End()
	})
}

// healthyInTime times how long a node needs to be healthy once setBack has returned, and then calls end.
func healthyInTime(t *testing.T, nodes int, setBack func(context.Context, *cluster.Cluster) (node int, end func() error, err error)) {
	skipIfShort(t)
	w := threeNodes().Workload
	w.Cluster.Nodes = nodes
	var took time.Duration
	faults := func(ctx context.Context, c *cluster.Cluster, _ time.Time) ([]cluster.Span, error) {
		node, end, err := setBack(ctx, c)
		if err != nil {
			return nil, err
		}
		began := time.Now()
		err = c.WaitNode(ctx, node, func(n wire.NodeStatus) bool { return n.State == wire.NodeHealthy })
		took = time.Since(began)
		return nil, errors.Join(err, end())
	}
	var o Outcome
	r, err := bench.Run(t.Context(), w, bench.Options{
		Faults: faults, Configure: func(o *cluster.Options) { o.AllFaults = true },
		Finally: func(c *cluster.Cluster, _ *bench.Result) {
			for node := range nodes {
				o.requirePayloads(t.Context(), c, node+1)
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	o.takeVerdict(r)
	judgeOutcome(t, o, noSymptom)
	t.Logf("the node was sound after %v", took)
	if took > gapLimit {
		t.Errorf("that is more than %v", gapLimit)
	}
}

package health_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

func TestMain(m *testing.M) {
	cluster.RunIfNode()
	m.Run()
}

// The cluster is idle, so only the probes can find these faults. Each lasts until the test has seen its effects.
func TestASlowLeaderIsReplacedAndNamedAndThenTrustedAgain(t *testing.T) {
	for name, fault := range map[string]cluster.Fault{
		"its large packets are lost":   {Do: cluster.BlackHole},
		"large packets to it are lost": {Do: cluster.BlackHole, Peer: cluster.All},
		"its link has 1 Mbit/s":        {Do: cluster.Throttle, Kbit: 1000},
		"its syncs take 1.5 s":         {Do: cluster.Slow, By: 1500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.StartTest(t, cluster.Options{Nodes: 3, AllFaults: true})
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			fault.Target = cluster.Leader
			active, err := c.Begin(ctx, fault)
			must(t, err)
			slow := active.Nodes[0]
			slowName, other := fmt.Sprint("node", slow), slow%3+1

			awaitStatus(ctx, t, c, other, "another leader, and no trust in "+slowName, func(s wire.Status) bool {
				named := slices.ContainsFunc(s.Summary, func(line string) bool { return strings.HasPrefix(line, slowName+" is ") })
				return s.Serving && s.Leader != slowName && s.Tolerates.Stops == 0 && named
			})
			must(t, active.End())
			awaitStatus(ctx, t, c, other, "a healthy cluster", func(s wire.Status) bool { return s.Healthy && s.Tolerates.Stops == 1 })
		})
	}
}

// Neither end is slow, since each has the third node. But the two could not carry on without it.
func TestStatusNamesOneLinkThatLosesLargePackets(t *testing.T) {
	t.Parallel()
	c := cluster.StartTest(t, cluster.Options{Nodes: 3, AllFaults: true})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err := c.Begin(ctx, cluster.Fault{Do: cluster.BlackHole, Target: "2", Peer: "3"})
	must(t, err)
	awaitStatus(ctx, t, c, 1, "the link to be named", func(s wire.Status) bool {
		return s.Serving && s.Tolerates.Stops == 0 && strings.Contains(strings.Join(s.Summary, " "), "Large messages between node2 and node3")
	})
}

func awaitStatus(ctx context.Context, t *testing.T, c *cluster.Cluster, node int, what string, want func(wire.Status) bool) {
	t.Helper()
	admin, err := client.New(c.Admin(), client.Options{})
	must(t, err)
	defer admin.Close()
	var last []string
	for pace.Sleep(ctx, 50*time.Millisecond) {
		status, err := admin.StatusAt(ctx, node-1)
		if err != nil {
			continue
		}
		if want(status) {
			return
		}
		last = status.Summary
	}
	t.Fatalf("gave up waiting for %s; status says %q", what, last)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/config"
	"github.com/lanternway/logitx/internal/server"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// statusAt is what one node says, counting from 1, and its summary as one text.
func statusAt(t *testing.T, admin *client.Client, node int) (wire.Status, string) {
	ctx, cancel := context.WithTimeout(t.Context(), statusWait)
	defer cancel()
	status, _ := admin.StatusAt(ctx, node-1) // no answer satisfies no test
	return status, strings.Join(status.Summary, "\n")
}

func adminOf(t *testing.T, c *cluster.Cluster) *client.Client {
	admin := must(c.Operator())
	t.Cleanup(admin.Close)
	return admin
}

func awaitHealthy(t *testing.T, admin *client.Client, survives int) {
	t.Helper()
	await(t, "a healthy cluster", func() bool {
		status, _ := admin.Status(t.Context())
		return status.Healthy && status.Survives == survives
	})
}

func TestEveryNodeNamesAHungDiskOfAQuietCluster(t *testing.T) {
	t.Parallel()
	c := cluster.StartTest(t, cluster.Options{Nodes: 3, AllFaults: true})
	admin := adminOf(t, c)
	awaitHealthy(t, admin, 1)

	hang := must(c.Begin(t.Context(), cluster.Fault{Do: cluster.Hang, Target: "2"}))
	want := "node2 is stalled: the disk of " + filepath.Join(c.Dir(), "node2")
	for node := 1; node <= 3; node++ {
		await(t, fmt.Sprintf("node %d to say %q", node, want), func() bool {
			status, words := statusAt(t, admin, node)
			return status.Serving && !status.Healthy && status.Tolerates == wire.Tolerance{} && strings.Contains(words, want)
		})
	}
	ensure(hang.End())
	awaitHealthy(t, admin, 1)
}

func TestStatusNamesFollowersThatCannotHearEachOther(t *testing.T) {
	t.Parallel()
	c := cluster.StartTest(t, cluster.Options{Nodes: 3, AllFaults: true})
	admin := adminOf(t, c)
	leader := must(c.Leader(t.Context()))
	deaf, unheard := leader%3+1, (leader+1)%3+1

	cut := must(c.Begin(t.Context(), cluster.Fault{Do: cluster.Cut, Target: fmt.Sprint(deaf), Peer: fmt.Sprint(unheard)}))
	want := fmt.Sprintf("node%d does not hear from node%d", deaf, unheard)
	await(t, want, func() bool {
		status, words := statusAt(t, admin, leader)
		return status.Serving && status.Survives == 0 && strings.Contains(words, want)
	})
	ensure(cut.End())
	awaitHealthy(t, admin, 1)
}

func TestANodeWhoseFilesAreDeletedStopsAndRecovers(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	d.run("exchange create xray --classes a,b,c --shards 10 --items-per-shard 50")
	d.run("site add site --exchange xray --out site.json")
	d.upload(d.client("site.json"), 2, 0, 1)
	await(t, "node3 to store the payload", func() bool {
		status, _ := statusAt(t, d.client("admin.json"), 3)
		return status.Healthy && status.Nodes[2].PayloadBytes > 0
	})

	pid := d.pid(3)
	ensure(os.RemoveAll(d.file("node3/%s", server.PayloadDir)))
	await(t, "node3 to stop", func() bool { return gone(pid) })
	d.contains("the log", d.read("node3.log"), "has been deleted while the node was using it")
	d.run("status", "cannot survive the loss")
	d.serve(3)
	d.survives(1)
}

func TestAWipedNodeWhoseFileNamesNoOtherMemberRejoins(t *testing.T) {
	t.Parallel()
	c := cluster.StartTest(t, cluster.Options{Nodes: 1})
	founders := config.NodeFile(c.Dir(), "node1")
	firstFile := must(os.ReadFile(founders))
	for range 2 {
		node, address, err := c.AddNode()
		ensure(err)
		ensure(adminOf(t, c).PlaceNode(t.Context(), address.Name, wire.Placement{Peer: address.Peer, Public: address.Public}))
		ensure(c.WaitNode(t.Context(), node, func(n wire.NodeStatus) bool { return n.Voter }))
	}
	admin := adminOf(t, c)
	awaitHealthy(t, admin, 1)

	ensure(os.WriteFile(founders, firstFile, 0o600))

	// While the others are paused, the founder can know nothing, and must say so.
	wipe := must(c.Begin(t.Context(), cluster.Fault{Do: cluster.Wipe, Target: "1", Reboot: true}))
	pause := must(c.Begin(t.Context(), cluster.Fault{Do: cluster.Pause, Target: "2,3"}))
	ensure(wipe.End())
	await(t, "the founder to say that it cannot tell", func() bool {
		_, words := statusAt(t, admin, 1)
		return strings.Contains(words, "cannot tell how the cluster is")
	})
	ensure(pause.End())
	awaitHealthy(t, admin, 1)
}

func TestNodesStoppedByAMistakenOverrideDoNotPromiseToResume(t *testing.T) {
	d := newDesk(t)
	d.dev("--nodes 3")
	d.kill(d.pid(1))
	// node1 never hears of these. Writing the second makes the others note on disk that the first is committed.
	d.run("exchange create first --classes a --shards 1 --items-per-shard 1")
	d.run("exchange create second --classes a --shards 1 --items-per-shard 1")
	d.kill(d.pid(2), d.pid(3))
	d.serve(1)
	await(t, "the override", func() bool {
		_, _, err := d.try("node override node1 --confirm")
		return err == nil
	})
	d.serve(2)
	d.serve(3)

	admin := d.client("admin.json")
	await(t, "node2 to ask for an operator", func() bool {
		_, words := statusAt(t, admin, 2)
		return strings.Contains(words, "will not resume until an operator acts") && !strings.Contains(words, "by itself")
	})
}

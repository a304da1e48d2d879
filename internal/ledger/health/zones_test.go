package health_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/lanternway/logitx/internal/base/pace"
	"github.com/lanternway/logitx/internal/cli/client"
	"github.com/lanternway/logitx/internal/wire"
	"github.com/lanternway/logitx/test/lab/cluster"
)

// The way into the leader's zone begins to lose large packets while the cluster is idle. The other two zones are a
// majority, and reach each other well, however many machines the first has.
func TestTwoWellZonesGoOnBesideAHalfDeafOneOfAnySize(t *testing.T) {
	const shards = 200 // their record is larger than a packet
	for nodes, firstZone := range map[int]string{3: "1", 4: "1,4", 5: "1,4,7"} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := cluster.StartTest(t, cluster.Options{Nodes: min(nodes, 4), Zones: 3, AllFaults: true})
			ctx, cancel := context.WithTimeout(t.Context(), 70*time.Second)
			defer cancel()
			site := enrolOneSite(ctx, t, c, shards)
			if nodes == 5 {
				addToFirstZone(ctx, t, c)
			}
			moveLeadToFirstNode(ctx, t, c)
			_, err := c.Begin(ctx, cluster.Fault{Do: cluster.BlackHole, Target: firstZone})
			must(t, err)
			pace.Sleep(ctx, 8*time.Second) // every node has reached its verdict by then

			// This is far more than the 3 s that are promised, so that a busy machine cannot fail the test.
			const waitTimeout = 20 * time.Second
			uploading, stop := context.WithTimeout(ctx, waitTimeout)
			defer stop()
			receipts := 0
			for try := 0; receipts < shards && pace.Sleep(uploading, 100*time.Millisecond); try++ {
				receipts = max(receipts, uploadEveryShard(uploading, site, 1+try%2, shards))
			}
			awaitStatus(ctx, t, c, 2, "any answer", func(s wire.Status) bool {
				if receipts < shards {
					t.Errorf("node2 and node3 gave %d of %d receipts in %v; the leader is %q, and status says %q", receipts, shards, waitTimeout, s.Leader, s.Summary)
				}
				if slices.ContainsFunc(s.Nodes[1:3], func(n wire.NodeStatus) bool { return n.Slow != "" }) {
					t.Error("a node of a well zone is called slow")
				}
				return true
			})
		})
	}
}

func enrolOneSite(ctx context.Context, t *testing.T, c *cluster.Cluster, shards uint32) *client.Client {
	admin, err := client.New(c.Admin(), client.Options{})
	must(t, err)
	defer admin.Close()
	x, err := admin.CreateExchange(ctx, wire.NewExchange{Settings: wire.Settings{Name: "xray", Classes: []string{"a"}, Shards: shards, ItemsPerShard: 1}})
	must(t, err)
	credentials := admin.NewCredentials(wire.RoleSite, "clinic", x)
	_, err = admin.EnrolSites(ctx, x.Name, []wire.Enrolment{{Name: credentials.Name, TokenHash: wire.HashToken(credentials.Token)}})
	must(t, err)
	site, err := client.New(credentials, client.Options{})
	must(t, err)
	t.Cleanup(site.Close)
	return site
}

// addToFirstZone adds node7 to a cluster of four. The lab deals nodes into zones in turn, so node5 and node6 are left outside.
func addToFirstZone(ctx context.Context, t *testing.T, c *cluster.Cluster) {
	admin, err := c.Operator()
	must(t, err)
	defer admin.Close()
	for range 2 {
		_, _, err := c.AddNode()
		must(t, err)
	}
	_, address, err := c.AddNode()
	must(t, err)
	must(t, admin.PlaceNode(ctx, "node7", wire.Placement{Peer: address.Peer, Public: address.Public, Zone: address.Zone}))
	awaitStatus(ctx, t, c, 1, "node7 to have its share", func(s wire.Status) bool { return s.Healthy && len(s.Nodes) == 5 })
}

// moveLeadToFirstNode cuts off any other leader until it has been replaced.
func moveLeadToFirstNode(ctx context.Context, t *testing.T, c *cluster.Cluster) {
	for {
		var leader string
		awaitStatus(ctx, t, c, 1, "a healthy cluster", func(s wire.Status) bool {
			leader = s.Leader
			return s.Healthy
		})
		if leader == "node1" {
			return
		}
		active, err := c.Begin(ctx, cluster.Fault{Do: cluster.Isolate, Target: cluster.Leader})
		must(t, err)
		awaitStatus(ctx, t, c, 1, "another leader", func(s wire.Status) bool { return s.Serving && s.Leader != leader })
		must(t, active.End())
	}
}

// uploadEveryShard makes one request of a node, numbered from 0, and counts the receipts.
func uploadEveryShard(ctx context.Context, site *client.Client, node int, shards uint32) (receipts int) {
	var frames []byte
	for shard := range shards {
		frames = wire.AppendFrame(frames, wire.Frame{Shard: shard, Revision: 1, Content: wire.NewContent(1, []byte{1}, []byte{byte(shard)})}, 1, wire.Plain)
	}
	request, err := site.NewRequest(ctx, node, http.MethodPost, client.ExchangePath("xray")+"/uploads", bytes.NewReader(frames))
	if err != nil {
		return 0
	}
	request.Header.Set("Content-Type", wire.MediaUploads)
	response, err := site.Send(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	for answers := json.NewDecoder(response.Body); ; {
		var answer wire.Answer
		if answers.Decode(&answer) != nil {
			return receipts
		}
		if answer.Receipt != nil {
			receipts++
		}
	}
}
